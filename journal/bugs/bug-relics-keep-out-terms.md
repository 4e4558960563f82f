# A first life's relics keep out a second life's longer term

**Found by** the fault search (seed 13000876), on 0.4.1 too.

**How it shows.** A robot shares path raw, is wiped, floods the same path as terms among strangers, and loses its log for good. When the groups meet, a survivor loses 188 of its measurements.

**Cause,** as read from what it holds. The raw pieces end at `seq` 197 and are relics. The term goes on to 385. Relics come first while their successors seem to be here only in part, and nobody is left to finish that.
What the term lacks was not traced; a pin is likely.

**Fix.** It did lack a pin, which now [borrows the first life's conditional](../rough-pins.md).

**Tests.** Case 1015 of `tests/virtual/test_lost_disks.py`, and `test_rough_pins.py`. Case 13000876 has lost its trigger since the cut moved.
