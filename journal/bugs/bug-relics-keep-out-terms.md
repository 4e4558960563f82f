# A first life's relics keep out a second life's longer term. Open

**Found by** the fault search (seed 13000876), on 0.4.1 too.

**How it shows.** A robot shares path raw, is wiped, floods the same path as terms among strangers, and loses its log for good. When the groups meet, a survivor loses 188 of its measurements.

**Cause,** as read from what it holds. The raw pieces end at `seq` 197 and are relics. The term goes on to 385. Relics come first while their successors seem to be here only in part, and nobody is left to finish that.
What the term lacks was not traced; a pin is likely.

**Not tried.** It came too late. The [choice between tellings](bug-shorter-sum-wins.md) could weigh relics too, but one of the two would still lose something. A pin can keep out a whole sealed sum in the same way, by the look of one aimed schedule (432, with long logs).

If the owner's log has a part of that term, its own answers lack those measurements too, and it says `stalled` (aimed schedule 1015).

**Tests.** Cases 13000876 and 1015 of `tests/virtual/test_lost_disks.py`, expected failures.
