# A sensor's calibration is an unknown, not a fault

**The problem.** With wheels 1% off, or a gyro biased by 0.1°/s, 95% ellipses held 89 to 91% of the truth, and with both 79%. Nothing widened until a survey failed, and then every error bar did, by one
factor. A sum could not be corrected at all: at 0.2°/s, four robots among tags rejected two true measurements and covered 28%. Path with wheels 4% off was kept raw for that reason.
The interface fixes the means as the plain batch's, so the errors can't simply be solved for.

## Options, in a central study

Eight robots each draw 1% and 0.1°/s (20 and 10 seeds). Each cell is the coverage, and the sigma over the batch's.

| method | tags 8 m apart | 25 m apart | why not |
| --- | --- | --- | --- |
| nothing | 85.7%, 1 | 47.4%, 1 | |
| every sigma a quarter wider | 93.6%, 1.25 | 57.1%, 1.25 | the error has a direction |
| Schmidt's, with a fixed prior | 95.9%, 1.25 | 96.0%, 2.42 | sound fleets pay as much |
| the client corrects its steps | 95.1%, 1 | 67.2%, 1 | it learns too late |
| unknowns in the batch | 96.8%, 1 | 97.3%, 1.05 | errors fall 2 to 4 times, but means leave the batch's by up to 12 m |
| **add d·dᵀ, where d is how far they would move the answer** | 96.4%, 1.12 | 97.0%, 1.63 | chosen |

## What was built

- **The owner** fits 400 steps at a time, and pools the last eight such spans that have tags. That gives its wheels' scale, its gyro's bias, its camera's lag and its steps' variance, as a function of its log.
- **A term** states the part of η that is due to them. It adds up like η, so a sum has three more numbers in each row however many robots have passed, and a receipt takes them out again. A column for each robot would grow with the shift.
- **A raw piece** states a column for each error, and the belief applies its owner's best informed estimate to all of them. So its first pieces gain from what it learns later. A conditional states its pin's shift.
- **The belief** adds a stretch, a wheel scale and a gyro bias for the fleet and for up to 32 robots with raw path, since an owner can't see what wheels and camera share, nor anything without tags.
  It covers their covariance too: if one of two robots is 1% long, the likeliest move is nil, and the truth is half a percent to one side.
- **The judge** selects again on corrected claims if it has found a fault that the move could explain. That replaced `hypotheses/bias.py`, half of `drift.py`, and the rule that kept biased path raw.
- **The audit** estimates the same from the logs, in both its solvers, and only once an answer looks wide. It allows nothing unless its own marginal likelihood shows an error.

## What each step gained

Coverage in 2D, with 3 robots for 90 s and 20 seeds. *Drawn* is for each robot, and *fleet* is the same errors for all. Other seeds differ by up to 3 points, so only the first two rows compare exactly.

| step | seeds from | 8 m, drawn | 8 m, fleet | 25 m, drawn | 25 m, fleet |
| --- | --- | --- | --- | --- | --- |
| an owner states an error only if it is sure | 100 | 97.7 | 94.6 | 91.1 | 93.9 |
| it always states it, and it counts if a tenth of the path is sure | 100 | 98.0 | 95.1 | 96.8 | 97.8 |
| being sure takes ten times the odds | 200 | 94.6 | 94.8 | 95.0 | 96.1 |
| Σ is a tenth wider where errors are common, for the estimates' own errors | 300 | 97.4 | 97.3 | 97.2 | 98.7 |

One span shows such errors by about 3 to 4 sigmas. At prior odds of 0.1, 1 to 3% of sound robots were sure after their first span, which widened drives that had to be exact. Yet 15 to 32% of
biased ones were still unsure after a minute. No threshold serves both. The fleet does, since among a few biased robots one is nearly always sure. The tenth is measured, and not derived.

`python benchmarks/calibration.py --first 300` gives these, with `--duration 60` in 3D. The seeds were not tuned on.

| mine | sensors | covered | worst seed | sigma over the batch's | over what the audit needs, at most |
| --- | --- | --- | --- | --- | --- |
| 2D, tags 8 m apart | drawn | 97.4% | 87% | 1.24 | 1.24 |
| 2D, tags 8 m apart | fleet | 97.3% | 81% | 1.23 | 1.24 |
| 2D, tags 25 m apart | drawn | 97.2% | 78% | 1.44 | 1.25 |
| 2D, tags 25 m apart | fleet | 98.7% | 94% | 1.69 | 1.31 |
| 3D, tags 25 m apart | drawn | 99.0% | 96% | 1.23 | 1.36 |
| 3D, tags 25 m apart | fleet | 99.4% | 97% | 1.30 | 1.26 |
| 3D, tags 8 m apart | drawn | 97.1% | 78% | 1.18 | 1.25 |
| 3D, tags 8 m apart | fleet | 98.3% | 86% | 1.21 | 1.25 |

With sound sensors the sigma was 1.05 times the batch's in all four mines (6 seeds of 60 s each). Three vehicles of `deep` covered 98.9% (9 seeds of 100 s).

With the old widening still in place, answers were up to 2.8 times what the audit needs. With wheels 4% off, four robots kept 197 raw pieces and were 2.6 times the batch's sigma. In a smaller mine six now keep none, at 1.5.

## The cost

| | |
| --- | --- |
| bytes on the air, 12 robots of `underfold` for 120 s | 1,338 kB for 1,334, in one run each. Runs differ by about 3% |
| the owner's fits and terms, in that run | 1.3 ms a robot-second, or 8% |
| a belief with 7,500 tags | about 30 ms of 170. Keeping the robots' unknowns out of the tables' rows gained nothing that we could measure |

## Noise and lag

This is how things stood at first. [What came next](cameras-and-jitter.md) mended most of it.

**Understated odometry** hardly shows in the residuals, which are the sightings'. So the owner compares marginal likelihoods at 1, 3, 9 and more times the variance, and the belief adds 32 samples of what the excess moves.
A sum can't tell steps from sightings, so it widens both. That was up to 2.5 times the exact need, and the audit allows the same for such a robot.
Of 16 drives that state a tenth or a quarter of their sigma, 12 are within 3.7 sigma. The other four are 70 m long and 6 to 13 sigma off: their likelihoods gain only 2 to 6, which sound drives reach too.

**Three closures** against such odometry were priced as one false run. If no one motion mends them they are now two mistakes, and the noise costs what a moved tag does. Three that agree still lose, and are covered.

**A late camera** is found at a stop or a turn (0.75 to 0.94 of a pose, for 1), and covered from then on. At a steady speed its own data are those of a robot one step behind.
Only its closures and its prior show that, and they are rejected or reach the map as bare forces. It stays 8 to 90 sigma off, for steps of 5 to 50 cm.

**One robot's tag size** is covered on raw path. In a sum it is not, since nothing is left to say who disagreed with whom. A second vector, for the camera's blame, would be diluted by the other robots' wheels.
The owner could compare its spans with the map and publish its stretch, which beliefs would weigh by its share of each sum. That is not built, so `off_scale.py` stays.

## A tunnel before the first tag

Only raw pieces stated a calibration, so [an error that was learnt after the last of them](cost-of-deep.md#an-error-that-is-learnt-after-the-raw-path) never reached them.
These are straight drives with a prior, an untagged tunnel and then 40 m of tags. Each figure is the worst pose's distance from the truth, in sigmas.

| tunnel | error | before | with one piece issued again |
| --- | --- | --- | --- |
| 40 m, two seeds | wheels 2% long | 12.0, 11.8 | 3.2, 1.3 |
| 80 m | wheels 2% short | 17.4 | 1.4 |
| 40 m | a gyro's bias of 0.2°/s | 6.9 | 0.7 |

The audit can call that width inflated. A lone robot's wheels and camera explain its log equally well, within 0.01 in χ², and the audit allows only for the one that wins.
A camera's error moves nothing in the tunnel. It blamed the camera in 3 of 5 drives with 80 m of tunnel, and failed just those. With 40 m it blamed the camera as often, and failed none.
It should allow for either of two explanations that tie, which is not built (`test_the_audit_allows_the_width_that_this_takes`).

## What failed

- **Slopes from measured values.** A measured range shares its noise with its residual, so sound ranges showed a stretch, and one tag's variance was 5 m² for under 0.01. Slopes are now from fitted values.
- **Even those,** where odometry overstates its noise: a steady drive showed a lag of −2 poses. A lag now needs steps that differ by 8 sigmas.
- **The mean over all cases.** With next to no evidence on a lag it is never nil, and it widened a sound pose by 14%.
- **Believing what the belief infers.** One false prior passed for a stretch of 2%, and ended its conflict, 19 sigma off. Four stuck steps passed for a gyro's bias. It now has to save two claims, and false stretches stay its rivals.
- **Noise that both halves of a fit must show,** to tell it from a moved tag. It missed most true cases, and once it was eased a move passed for 243 times the variance. The move is now tried as a rival.
- **Solving the corrected sums.** The last solve kept the judge's tables, and the map was 34 cm from the batch. No test had both biased sums and a failed survey.

A gyro's bias is taken for each step, in its stated sigmas, since steps have no times. Uneven steps fit that less well.
Real logs stay a limit: in the study MRCLAM's poses were 26% covered, 25% with wheel unknowns, 53% with an error for each track, and 72% by a sandwich of residuals.
