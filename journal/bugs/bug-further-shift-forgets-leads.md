# A further shift forgets each bag's clock

**Found by** a tester, a model, on real processes.

**How it showed.** Each day's `about.json` has a lead of an hour for robot 1. After the second day, `export` dates that robot's poses of both days 3,600 s early, with no note. After the first they are right.

**Cause.** `FurtherShift` has no `leads_s`, and `Earlier` keeps one clock for each day. [An earlier fix](bug-later-bag-loses-its-clock.md) left this, but the known issues lacked it.

**Fix.** `Earlier` keeps each day's leads. A fleet that an earlier release took past such a day has lost them.

**Test.** `test_a_further_shift_keeps_each_bags_clock`.
