# What 24 public sets found that the simulated mine had not

The engine was built on a simulated mine, whose noise is Gaussian and as stated, and whose pieces barely bend. We ran
every public set with real processes and one set of defaults. In the first pass, 14 of 24 were reported to hold every promise. The means
were rarely the trouble: every clean set but cubicle reached the best known cost to six digits. All times here are from
a machine with two to eight times as many busy processes as cores, so compare them only in pairs.

## The review counted metres, and the promise also counts radians

dlr stopped 5 mm but 2 to 7 mrad from the batch. Its landmarks are a metre or two from the path, so a pose can turn by
milliradians while nothing moves by millimetres, and the review saw no reason to revise.

| tried, on an instant network | worst pose | settled |
| --- | --- | --- |
| as it was | 1.9 mrad | 7.5 s |
| interior poses worked out afresh after 2 mm, not 5 cm (our first guess) | 1.9 mrad | 7.5 s |
| turns count in the review, 0.15 mrad to a robot | 0.5 mrad | 12.5 s |

## A restart was not a fixed point

On dlr and three COSMO-Bench logs a restart moved the map by 1 to 3 mm. A strained piece is revised with a shortened
stride, and judged by that stride; a restart forgets it, sees a larger change, and revises again. A looser threshold in
a new life would only have made this rarer, and would have left a robot that restarts in mid-course less accurate. The
robot now notes a digest of the records that last passed, and the same records pass again.

## Stale pieces gave error bars that were too narrow

Before revisions, Victoria Park's answers had as little as 0.54 of the batch's sigma. Pieces are cut to bend by
0.05 rad at one stated sigma, and there the map bends them by up to 0.38 rad. The means were then metres off, and the
ellipses turned. Peers can't mend another robot's piece, but they can all see how far it is bent. In one run:

| worst bend, rad | 0.03 | 0.11 | 0.20 | 0.23 | 0.38 |
| --- | --- | --- | --- | --- | --- |
| least sigma ratio seen at it | 1.03 | 1.00 | 0.91 | 0.68 | 0.80 |

So every sigma widens by 4 for each radian beyond 0.05, until the revision comes. The least ratio over the run became
1.03. Its settled answers don't change; MRCLAM's settle at 1.11, not 1.05, probably for a bent piece not worth
revising. The constant is fitted to this one set, with a margin; it is no proof.

## Rounding by sigma is not enough

parking-garage passed at 9.7 mm, with nothing to linearise. Values were rounded to 2⁻¹⁴ of their sigma, and its sigmas
are about a metre, while its data are 150 times cleaner than that.

| steps | worst | bytes |
| --- | --- | --- |
| 2⁻¹⁴ sigma | 9.7 mm | 297 kB |
| the same, and at most 2⁻¹⁸ (kept) | 1.2 mm | 313 kB |
| 2⁻²⁰ sigma, for the noise too | 0.1 mm | 375 kB |

## The audit was wrong twice

It called MIT's error bars inflated, at a median ratio of 1.50 on one robot. The widening was the curvature term, which
coverage needs (see `curvature.md`), and capping it would have traded truth for a pass. The audit now works out the
second-order error from the batch solution alone, and measures inflation over that; MIT's 1.50 becomes 1.19. This
loosened a check that we were failing, so a test shows that widening in other directions still fails. The table still
gives the plain ratio.

It also said that cubicle held "1 cm in 30 s; settled in 107.7 s", because the question had been *asked* at 30 s.
An answer that late now shows nothing.

## Judging from nothing is what limits real data

With thousands of long-tailed closures one is always near its limit, so every belief needs a cold ruling.

- **MRCLAM: 34 s a ruling, then 6.7 s.** 4,800 candidates went in a third at a time, and all over again on probation.
  We guessed that they were the sightings of robots, and wrote a rule for those, twice; not one solve changed. They were
  ties between pieces. A tie's own noise is a nominal 1 cm, so its gate never counted as small. It is now small below
  0.25 m.
- **Trying everything first** from 1,000 closures, and skipping the warm attempt when many are new, brings a clean
  10,000-pose city to 3 solves.
- **Hasty rulings lost.** While records were arriving, a contested warm ruling would go on regardless and be marked
  provisional, and one cold ruling would confirm it after 2 s of calm. The CPU after the last measurement fell from 36 to
  21 s on `kth_r3_01`, and rose from 8 to 12 s on `kth_r3_00`. On cubicle a warm growth through thousands of new closures
  took 33 exact solves where the cold one took 14 rough ones. It added a state to the judge, the graph and the
  pacing, and was not committed.

cubicle, MRCLAM and the MIT tunnels still miss. The next thing to try is to publish while a ruling runs: in cubicle's
run the links were idle from 15 s to 57 s, with pieces still to send.

## One solve for each pose

At 100,000 poses, fetching every pose took five minutes. In a dense pose graph each step is a piece, and each piece asked
the factor for its own covariance. Those poses are variables of the belief, so one selected inversion gives them all:
3.2 s became 0.01 s on sphere2500, with answers equal to 3e-14.

## Which runs the table shows

The runs of the table were made over a quarter of an hour, while the engine was still changing. With four fleets on
8 cores, city10000, sphere2500 and parking-garage took 36 to 38 s, for 7 to 18 s of CPU a robot. They were run again with
fewer fleets beside them, as were Manhattan (27 s before) and `kth_r3_01` (38 s). city10000 missed twice more, once with
an incomplete answer and once at 31 s, before the run that is shown. The table has each set's last run.

## dlr and Victoria Park need their width

At 25eb84d6 their sigmas are 12.4 and 4.2 times the batch's in the median, where 0.4.2 had 1.5 and 1.05. The audit shares no inference code with the robots, and finds the reasons in the batch's residuals.

| set | errors, alike on all five robots | χ² that they explain | the steps' variance, over the stated |
| --- | --- | --- | --- |
| dlr | the wheels' scale is 7 to 8% over the camera's | 6,950, at the data's noise | 8 to 32 |
| Victoria Park | a gyro's bias of 0.4 to 0.7 sigmas a step, and wheels 1.7% long | 2,510 | 8 to 32 |

Neither set has a truth, so that is all the evidence there is. We suspected that dlr passed the audit only through its allowance for noise that lasts. With that allowance set to nil, both runs still pass.

## Three of the logs with a truth, at f97173c0

Each was run once, with `--speed 15`. Coverage is the report's, of 72 to 82 poses. MRCLAM was not run.

| set | inside 95% ellipses | median sigma ratio | promise 4 |
| --- | --- | --- | --- |
| ntu_r3_02_d02_n04_n13_wifi | 93% | 1.60 | held |
| ntu_r3_02_d02_n04_n13_proradio | 79% | 1.54 | broken: one robot's poses are 1.93 times too wide |
| kth_r3_00_d06_d09_d10_wifi | 94%, with misses of up to 24 sigma | 3.76 | broken: two false closures are kept, one at 12 sigma |

Both break in the same way at b786befa. Neither has been traced.
