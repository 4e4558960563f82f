# A slip with one tag in view was kept, and the tag blamed

**Found by** an earlier tester, a model, as a lead; traced in mines with tags 25 m apart.

**How it showed.** A step of 1.4 m among steps of 0.4 m was kept. The tag in view was disputed, a true survey was rejected, and the path was 50 sigma
from the truth, in one case with no conflict listed.

**Causes.** With one tag in view, a slip and a move of that tag fit equally, so the step went to the judge, which lets a step in first. And there a precise
step cost a χ² of 100 to leave out, against 28 for a survey, so the two never counted as even. The vote that would have caught it was not held, since a hinge
that tests nothing also touched the far side.

**Fix.** `sensors/screening/slips.py` puts the mean of its neighbours in place of a leap. If all is then quiet, and was not before, the step is rejected. In the judge, a step that is
in doubt costs its plain limit.

**K11, since covered** (see [false odometry](../false-odometry.md)). A leap with no tag in view, and nothing beyond it to contradict it, is believed: 4 of 24 such mines had a pose or tag over 30 sigma off.
A log with dropped frames has the same steps, and they are true. Rejecting it would cut the rest of the path from the mine's frame, and
covering it would widen true error bars by a metre. The times of the two poses would tell a dropped frame from a slip, but a chain has no times, and that was not tried.

**Cost.** Two fits for each leap, only where a fit is not quiet.

**Tests.** `tests/engines/clustered/fleet/test_sparse_slips.py` and `tests/outliers/test_doubtful_steps.py`.
