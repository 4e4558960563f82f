# Every rival is tried, and a row of steps is one rival

**The problem.** A contest stopped after 4 to 24 lost trials, and the robot said "settled" all the same. Twenty vehicles with a false survey each reach that bound.

**The first fix, and what it broke.** We deleted the bound, so that only [the allowance](giving-up.md) ends a contest, and the robot says `stalled` if it does.
That stalled an ordinary fault. With 50 poses a second and one look a second, a slip puts the 50 steps between two looks in doubt, and each was a rival of its own.

**The choice.** If nothing else touches a row of steps, leaving out any one of them leaves the same graph, with the poses between hanging from one side or the other. So the cost is the same, and one trial speaks for all.
The first and the last step are tried too, since their ties move those poses the farthest.

| drives of `tests/verdicts/slipping.py` | with the bound | no bound | **no bound, and rows** |
| --- | --- | --- | --- |
| seed 106, a spin: its search ends | yes | no, after 30,000 steps | yes |
| its widest and median sigma of a pose, m | 1.7 and 0.73 | 17 and 2.7 | 1.6 and 0.18 |
| seed 117, stuck wheels: its widest sigma, m | 1.3 | 4,079 | 0.83 |
| its trials | | over 100 | 8 |

The bound had hidden the waste: its 24 trials all went on one row, and the next row was never tried.

**A wrong guess.** We first blamed the change that leaves a lone look to the judge, which came in the same hour. Undoing it changed neither drive.

**MRCLAM's set 7** ends, and says that it gave up, with the bound and without it. These are single solves of its 41,709 claims, on one core of a busy machine.

| | CPU, s | rivals tried | won | claims rejected | left to try |
| --- | --- | --- | --- | --- | --- |
| with the bound | 686 | 308 | 103 | 563 | calibrations, passes, rivals, stretches |
| no bound | 473 | 640 | 12 | 131 | the same |
| no bound, and rows | 448 | 640 | 12 | 474 | the same |

So the bound did not even keep that log from stalling. The allowance counts steps, whatever their size, which is why it takes minutes to use up.

**What it still costs.** Drawn fleet 9410024 has stuck wheels among keyframes. It settled after 120 s of CPU at release 0.6.0, and then gave up after 151 s, within 2.7 sigma both times.
Its steps in doubt are no rows, since sightings touch their poses. But the work went on [a lag that was not there](keyframe-errors.md), and it settles again.

**Tests.** `test_a_rival_wins_however_many_have_lost_before_it`, `test_a_row_of_steps_in_doubt_is_one_rival` and `test_a_search_that_is_cut_short_is_not_settled`.
