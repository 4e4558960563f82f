# A dead robot's raw piece is lost where it meets an earlier life's sum. Open

**Found by** the fault search (seed 8100129): once in about 2,000 schedules.

**How it shows.** A robot sums its path, loses its disk, shares the same path raw among strangers, and dies before the two groups meet. When they do, a robot that had all of it loses one piece: 79 measurements.

**Cause.** The sum comes first, so the raw pieces that it overlaps are skipped. The next piece starts from a pose that only the sum has. Only the owner could have given that pose's conditional, and without one the piece joins nothing (`bug-brief-contact-bends-map.md`).

**Thought through, and not built.** The sum can't give way, since other robots are in it. The conditional could be worked out from the skipped pieces, but from the last alone it would be up to a pose's sigma off, and a wrong map is worse. The piece could be used without its first step,
which loses one measurement and not 79, but its pose could then name a frame that is in no evidence. A conditional at the end of every term would cure it, and would be a record for each term, for good.

**Test.** Case 8100129 of `tests/virtual/test_lost_disks.py`, an expected failure.
