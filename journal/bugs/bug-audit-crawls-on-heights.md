# `run` exited with 3 on a file whose priors are heights alone

**Found by** a rerun of the files' inputs, by a model. A robot's early answer, before it had its peer's fixed pose, could not be compared.

**Cause.** Only sigmas of 1 km held that path in plan. The audit's solve either jittered round the minimum by millimetres, at a cost that was equal to 11 digits, or
needed more than its 200 steps. An unfinished solve proves nothing about error bars.

**Fix.** A solve that runs out returns its calmest state, if that costs no more than rounding. A small one that is still unfinished gets up to 2,000 more steps.
What counts as solved is unchanged.

**Test.** `tests/audit/test_loose_priors.py`. **Cost.** Seconds, for such a solve.
