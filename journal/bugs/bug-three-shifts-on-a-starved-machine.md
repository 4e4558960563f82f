# The test of three shifts failed once

**Found by** a run of the whole suite, beside other work. Six seconds after the second shift, robot 0 still lacked the added robot's log, and `run` exited with 3.

**Cause.** The first suspect was a change to how a newcomer joins. But the run's own report says that an engine was 7 s behind when the measurements stopped, and
that each robot had got just 1 s of CPU by the end. The machine was starved, and `run` rightly said "not checked".

**Fix.** None was made. The test allows 6 of the promised 30 s in real time, so it needs the cores that the suite is given.

**Test.** `test_three_shifts_add_up_with_robots_added_wiped_and_retired`.
