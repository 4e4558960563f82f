# A robot with a short log forgets raw path that it withdraws

**Found by** the fault search, in schedule 1015.

**How it showed.** Just after a restart, a robot on an old disk answered without two of its closures.

**Cause.** It withdrew raw pieces that a longer term also had. Only those pieces placed the closures' pins. Peers kept them as relics, but a robot kept none of its own, since its log makes up for them. This log ended sooner.

**Fix.** A robot keeps its own withdrawn raw records too, if they go beyond its log.

**Test.** Case 1015 of `tests/virtual/test_lost_disks.py`.
