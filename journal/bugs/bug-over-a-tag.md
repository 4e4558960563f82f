# After driving over a tag, a robot's poses were 5 m off, and "settled"

**Found by** the tester of plain use, a model.

**How it showed.** Tags on the floor, passed at 15 to 30 cm, with a sharp bearing and a rough range. In 2 of 14 seeds, up to 30 poses were wrong, at worst by 5.4 m and
248 mrad, with ordinary error bars. The map was right.

**Cause.** A window of the path is fitted by plain Gauss-Newton from its odometry. At 20 cm that guess can be on the wrong side of the tag, and the steps diverge. Summing
looks at whether a fit has converged, and keeps such path raw. The windows for answers, pins and closures didn't look.

**Fix.** A window whose fit has not converged, or whose χ² fails the gate, is fitted again with its bearings blurred, and the blur narrowed in five steps. The better fit is
kept. Both of the tester's seeds are then within 0.3 mm.

**Cost.** Six more fits for such a window. That includes every window of a robot that understates its noise.

**What is left.** If the second fit fails too, the first is used, and the status doesn't say so. We have seen no such case.

**Wrong guesses.** 48 drives of our own through a whole robot were all right without the fix, and so were the three whose one long window diverges, since a robot cuts its windows
elsewhere. So the test is of the window, and the whole robot was checked with the tester's script.

**Test.** `tests/engines/clustered/test_over_a_tag.py`.
