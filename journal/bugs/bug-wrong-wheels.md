# W25: a scale error of 3% got true surveys, priors and steps rejected

**Found by** the tester of real use, a model.

**How it showed.** In a mine with tags 25 m apart, 8 of 14 posted surveys, 2 of 4 priors and 58 steps were rejected, and the map fell into dozens of frames.

**Cause.** Each step is six of its sigmas too long, and a survey forty or more from where the path puts it. The allowance for drift ends at ten, and covers only priors, surveys and associations.

**What failed.** Forcing in the surveys that the bias explains, with as much drift as they need. The bias was found to two digits, but on sparse tags the surveys didn't stay in.

A rejected step was at first reason enough to look for a bias. MRCLAM has one of 8% and loses a step now and then, and with those extra selections it didn't settle in two runs.

**Fix.** If a prior or survey is out and a bias is suspected, it is taken out of every piece and step, and those claims are judged (`sensors/debiasing.py`). The verdicts
stand if fewer are then out. The belief is the optimum of the claims as stated, with error bars as wide as the surveys show. A bias is suspected if what is in shows it,
or if three surveys that are well apart agree but for their scale. At first two failed surveys that needed the same bias were enough. A tester, a model, showed that two neighbours with
one wrong chainage then stretched an honest map by 3 m.

In three such mines no prior or survey was rejected, and one step in all. They ended 1 to 6 mm from the batch, with a `noise_scale` of 26 to 29.

**Among dense tags** the owner's screening blamed the bias on steps, and a sum can't be corrected: 63 steps and 1 of 12 priors and surveys were still out. So screening now weighs a wrong wheel radius
against each single fault. If it explains more, it is taken out before anything is blamed, and that path stays raw, where the judge can take it out too. In seven mines with errors of 1 to 5%,
one of them with slips and misread tags, nothing true was rejected. Raw records fell from 365 to 49 in one, since no step is doubted.

Looking for a bias in the judge when many steps fail brought 15 rejected steps down to only 10. Taking it out in screening, and still summing that path, saved every step but lost up to 8 priors and surveys.

**Left.** With an error of 5%, pieces are bent by 40 times their sigmas, and one map ended 15 mm from the batch.

**Cost.** Up to three more selections from nothing, for each belief that suspects a bias. Two more fits where a screening fit is not quiet.

**Tests.** `tests/outliers/test_biased_odometry.py`, and `tests/engines/clustered/fleet/test_wrong_wheels.py`.

**Since then.** The 15 mm are [mended](../weak-witnesses.md).

**Now.** [The calibration](../calibration.md) is estimated by each owner, sums carry it, and such path is summed.
