# `peer_age_s` is too young for what a lost disk had never shared. Undecidable

**Found by** testers, models, in most recorded runs with wipes: by 2 to 10 s. One report, of 7 s, blamed an old disk.

**Cause.** In that record the peer was wiped just as the robot met it, and its only other neighbour was dead. The newest measurement in use had first been stored on the lost disk alone. It was stored again at the second post, and its age counts from then.

**Why it stays.** The first time is on no disk. The measurement's `t` can't stand in: a log that a client held back, or replays at speed, has old times too, and its age would then be too great. The audit accepts either post.

**Test.** `test_what_was_never_shared_has_an_age_between_its_two_posts`. The proof is in `../limits.md`.
