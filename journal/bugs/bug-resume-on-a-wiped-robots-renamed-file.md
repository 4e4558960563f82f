# `up` counts a wiped robot's file twice if that file is renamed

**Found by** a tester, a model, on real processes. Robot 1 of a recording is killed and wiped. The fleet is stopped, `1.jsonl` becomes `7.jsonl`, and the same `up` is given again.
It resumes, and 985 measurements count under both ids. The robots say "settled", with sigmas that are 0.82 of the batch's. Without the wipe, the command is refused.

**Cause.** `replaces_a_robot` asks only the disk of the robot that has left the input whether it was fed. The ledger and the copy of the input know better. This is what [an earlier fix](bug-resume-on-other-robots.md) left.

**Fix.** The ledger is asked too. With no ledger, an empty disk may have been wiped, and counts as fed.

**Test.** `test_a_wiped_robots_renamed_file_is_another_input`.
