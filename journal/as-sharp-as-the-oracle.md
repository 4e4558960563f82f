# A robot's test of its sensors is as sharp as a central one

**The problem.** Three known wrong answers looked like unlucky draws at a threshold: a gyro's bias (10 sigma off), a late camera with a narrow view (15), and noise that hardly changes (11).
In each, an *oracle* that has all the data and is told the kind of fault saw it, at one false alarm in 100,000. So we set the robot's statistic beside the oracle's over many seeds, and did not start from the failing one.

| mean, in sigmas | the oracle | the robot before | after |
| --- | --- | --- | --- |
| a bias of 0.1°/s, 150 m among tags | 4.0 to 4.1 | 3.67 | 4.03 |
| a lag of 0.1 s, a view of 0.8 rad, 90 drives | 5.04 | 4.53 | 4.66 |

## Four causes

1. **Looser steps took the error up.** Each fit tried larger variances of its steps, and measured the errors at the likeliest. But a bias makes noise likely, and at nine times the variance it shows a quarter less.
   All five of the missed gyros that we printed had been measured at three or nine times. The errors are now measured at the stated variance, unless a larger one pays its price with the errors free, or the steps jitter.
   The verdict on the noise itself is as it was.
2. **A fit was dropped for a move that nobody then believed.** A bias makes some tag seem to move, here by a χ² of 24, and a move needs 41 to be acted on. So neither was covered. A fit now gives way only to a move that passes that gate.
   With both, the robot is sure of all 111 biases of 300 that the oracle sees. Before, it missed 5 of 50.
3. **A lag had odds of one in a million,** or else needed 4.5 sigma with every other error free. Its speeds are estimated, which costs it 0.1 sigma, and the other errors 0.15, so no gate near the oracle's could match it.
   It now has the odds of an askew mount, one in 200, which makes the gate 3.6 to 3.9 sigma. Unlike a term's bias, a published lag can be taken back, and it now is once the fits are 220 times likelier without it.
   The old rule for that could never drop a lag of under 6.6 sigma. Of 154 fresh drives that the oracle sees, the robot sees 153. The last lost its fit, since the one long step of a stop was held to the typical step's residual. That is mended too.
4. **Chance was taken off a correlation as if it were near nil.** With 1,000 numbers that capped it at 0.9. It is now taken off Fisher's transformation.
   That alone took a cautious camera beside wheels that are 2% long for lasting noise, since the path's errors last too. Once the errors are out, such residuals leave a tenth of the stated variance of a mean, and lasting noise at least 1.2. The gate is a half.

| 19 drives with correlations of 0.95 to 0.999 | before | after |
| --- | --- | --- |
| a planner's tags over 5 sigma off | 7 | 0, and the worst is 2.2 |
| a sound tag is disputed | 6 | 0 |
| over 1 cm from the batch | 2, by up to 18 cm | 0 |

## What it costs sound robots

Little. Of 400 robots of `underfold` over 100 s, none is ever sure of an error and 13 have a share, before and after. Their statistics have a sigma of 0.96 to 1.05, as they had.
None of 1,200 seems late. By reckoning, about one look in 10,000 will, which floods some ten bytes and widens that robot's poses by about 2 cm along its way until later fits drop it. The fits take as long as they did.

## What was tried, and wrong guesses

- We expected the lag's loss to be in the speeds near a stop. The true speeds gain only 0.11 sigma, and the fitted steps in place of their mean gain nothing.
- Cause 1 had hidden false alarms too. We looked for that in the main job's fits, found the same sigma, and left the gate. But it acts only in the tail: a sound log of the suite then drew 3.8 sigma in its first 240 poses, and its sum was 1.2 times too wide for good.
  A robot is now sure at a chance of 0.7, where it was a half, which is about 4.0 sigma. Of 600 biased drives it is then sure of all 221 that the oracle sees, and of 52 more.
- A lag that is covered in private, by a share, would flood nothing. But peers and the quick pose go by the published one, so a robot would give two answers. It was not built.

**Tests.** `test_sums_cover_a_bias_that_the_log_shows`, `test_a_lag_that_a_narrow_view_nearly_shows`, `test_the_long_step_of_a_stop` and `tests/verdicts/test_lasting_noise.py`.
