# L9: a retired robot's evidence left the map

**Found by** the operator's tester, a model. A robot that the next shift left out had not shared everything, or the whole crew was
new. Its disk was whole, none of it was in the map, and `run` exited 0.

**Cause.** Only the input's robots were started.

**Fix.** `fleet/local/muster.py`. If any robot is left out, all are first started on their disks, linked, until each that stays has
all the evidence of each that goes. That is judged from their snapshots, so it holds for any engine. With `--out` it works on the
copies. If nothing has been added for a minute the shift is refused. Robots retired earlier take part too, which mends older folders.

**What lost.** Keeping the retired robots running in the shift: the input has no links for them. Handing over in virtual time: one
core and one address space for 400 robots.

**Test.** `tests/fleet/test_next_shift.py::test_robots_that_retire_hand_over_what_they_never_shared`.

**At size.** Linking all pairs took 127 s for 120 robots on three cores, and ten links each took 102 s, so it is the latter. With 240 robots on those cores it was still going after 11 minutes, which was [a bug of its own](bug-slow-hand-over.md).

**Cost.** A small fleet with a retired robot starts some seconds later. Robots that ended the last shift apart begin this one informed.
