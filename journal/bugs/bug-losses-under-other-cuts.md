# Two losses that other cuts brought out

**Found by** two frozen schedules, which failed once [opening pins](bug-opening-pin.md) left more steps raw. An earlier trial had blamed a fix of relics. Both fail without that one.

**Schedule 291** lost one step for good. Raw path may be used before the summed path that it is tied to, if the pin's conditional is there. That conditional needed three terms.
The first to come made the pin a summed pose with no usable conditional, so the raw step went out, and the owner's disk was wiped before the last came.
Raw path now goes ahead only of a conditional that needs a single term (`evidence/hanging.py`).

**Schedule 8100129** lost 79 measurements of a wiped robot. One stretch of its path needed relics for their pins, and another needed rough pins. A choice did either for all of an owner's path, and never both.
It is now made again without the live path that those relics have replaced (`with_relics_cuts` in `recovery/outdone.py`). The evidence of that schedule still dips during a catch-up.

**Tests.** Those schedules, in `test_search.py` and `test_lost_disks.py`.
