# A robot that was left out for its wrong log had that log kept as the true one

**Found by** a tester of the operator's tools, a model, who followed the manual's advice. The audit then read the wrong log and broke promises 3 and 4. The true backup
was refused, and the wrong log was fed back to the emptied robot.

**Cause.** In the meeting before a shift, only the robots that stayed were asked whether their logs differ.

**Fix.** All are asked. A retiring robot's differing log counts as lost, and its `seq`s are those that the evidence spans. It meets the others again when it comes back.

**Test.** The case `posted_afresh` in `tests/fleet/test_swapped_disks.py`. **Cost.** None.
