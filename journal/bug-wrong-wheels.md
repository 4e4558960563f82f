# W25: a scale error of 3% got true surveys, priors and steps rejected

**Found by** the tester of real use, a model.

**How it showed.** In a mine with tags 25 m apart, 8 of 14 posted surveys, 2 of 4 priors and 58 steps were rejected, and the map fell into dozens of frames.

**Cause.** Each step is six of its sigmas too long, and a survey forty or more from where the path puts it. The allowance for drift ends at ten, and covers only priors, surveys and associations.

**What failed.** Forcing in the surveys that the bias explains, with as much drift as they need. The bias was found to two digits, but on sparse tags the surveys didn't stay in.

A rejected step was at first reason enough to look for a bias. MRCLAM has one of 8% and loses a step now and then, and with those extra selections it didn't settle in two runs.

**Fix.** If a prior or survey is out and a bias is suspected, it is taken out of every piece and step, and those claims are judged (`outliers/debiasing.py`). The verdicts
stand if fewer are then out. The belief is the optimum of the claims as stated, with error bars as wide as the surveys show. A bias is suspected if what is in shows it,
or if three surveys that are well apart agree but for their scale. At first two failed surveys that needed the same bias were enough. A tester, a model, showed that two neighbours with
one wrong chainage then stretched an honest map by 3 m.

In three such mines no prior or survey was rejected, and one step in all. They ended 1 to 6 mm from the batch, with a `noise_scale` of 26 to 29.

**Open.** A sum can't be corrected. With tags 8 m apart most path is summed, and 1 of 12 priors and surveys and 63 steps were still out, against 2 and 92.

**Cost.** Up to three more selections from nothing, for each belief that suspects a bias.

**Tests.** `tests/outliers/test_biased_odometry.py`, and `tests/engines/clustered/fleet/test_wrong_wheels.py` with an expected failure.
