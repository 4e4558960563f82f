# Two schedules that fail, and are not traced

**Found by** the fault search, too late to trace. Neither has had an attempt.

| seed | how it shows |
| --- | --- |
| 8220071 | Three robots, 8 s, weak closures, no fault. Robot 2's true prior is rejected. It may be no more than a gate's false alarm; its χ² has not been looked at |
| 8400061 | Four robots with no control, and all closures trusted. Robot 2 is wiped, is split off with robot 0, and is wiped again and not fed. At the end robots 0 and 2 include different measurements of robot 1. [Trusted closures are asked about](bug-promoted-pull.md) since this release, so look there first |

**Tests.** Both are expected failures of `tests/virtual/test_search.py`.
