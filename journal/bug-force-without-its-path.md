# K19: just after a start, an answer is centimetres from the batch over its own evidence. Open

**Found by** the independent check, by a model, and traced in a search that was aimed at lost disks (2 of about 1,000 schedules).

**How it shows.** A loose tag is 23 mm off, while the robot says `catching_up`. The error bars hold.

**Cause,** as read from the one case that was traced. A closure's term is a force on the tags, made from both paths. Its owner sends it once both are shared, and it names no need after that. A robot whose archive has gone back holds the force without the peer's path, and
the tags that this path would hold give way to it.

**Not built.** If the term needed the peer's path, nearly every closure would go to a boundary side, and one absent term would take a whole side out of the belief. That needs runs of 400 robots to judge.

**Test.** Case 9000515 of `tests/virtual/test_lost_disks.py`, an expected failure.
