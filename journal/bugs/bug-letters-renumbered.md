# A data set's day that lacks a letter renumbered the other robots

**Found by** the operator's tester, a model, as a lead.

**How it showed.** After a day of robots a, b and c came one of a and c. Robot 1 was fed c's measurements, and robot 2 was
retired. So `1.tum` held two robots' paths.

**Cause.** A file's letters are numbered by rank. Tags' ids were carried from day to day, and robots' were not.

**Fix.** The record of earlier shifts keeps each letter's robot, and `DataSet.driven_by` applies it by the rule that tags use. A new
letter gets a new robot, where it used to take over the one of its rank. **Cost:** one optional field in `shifts.msgpack`.

A day with a single letter was still cut into parts, as one trajectory. In a fleet whose robots are letters it is now that letter's robot, and the file is read twice.

**Limits.** A folder of an older release knows the letters of its last day only. Robots that are told apart by their files or by interleaved ids have no names, and
are still numbered in order.

**Test:** `tests/fleet/test_lettered_days.py`.
