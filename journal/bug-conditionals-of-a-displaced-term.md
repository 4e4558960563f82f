# Four closures are lost after a wipe and an old disk. Open

**Found by** the fault search (seed 9500083): once in about 450 schedules. It came too late for an attempt.

**How it shows.** A robot is wiped, shares its path again among strangers, and comes back on an old disk that is not fed. When the groups meet, four closures that it had used leave the evidence.

**Cause,** as read from what it holds. The first life's sum ends at `seq` 256, and displaces the second life's term, which went on to 285. The rest is issued again, raw. But many of the second life's conditionals need 285 to be summed, and are not made again, though
the path that they were made from is all still in the evidence. Why they are not remade was not traced; the short log is the likely reason. It is of the same family as [a sum that ends inside a piece](bug-two-lives-meet.md).

**Test.** Case 9500083 of `tests/virtual/test_lost_disks.py`, an expected failure.
