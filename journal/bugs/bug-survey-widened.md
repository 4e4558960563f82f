# A tag that only a survey held was given 28 m in plan, where the survey said 5 mm

**Found by** the tester of plain use, a model, with [surveys that have no height](bug-surveys-with-no-height.md).

**Cause.** Error bars are widened across each axis by the heading's variance, for a long tunnel's curvature. A landmark takes its heading from the line to a neighbour. With 20 m of
height that line could point anywhere, so the height's variance was put on the other two axes.

**Fix.** A landmark that nothing but surveys holds is on no lever, and is not widened for a turn. It costs one count in each solve.

**Test.** `test_a_station_that_nobody_has_sighted_keeps_the_sigmas_of_its_survey`.
