# W25: a gyro's bias failed the audit, or cost true surveys

**Found by** the tester of real use, a model.

**How it showed.** With a bias of 0.1°/s the robots widened their error bars 3.4 times, and the audit called that inflating. In a grid mine they rejected true
surveys at the ends of dead ends, and ended 6.6 m from them.

**Causes.** The audit allowed only what the overall fit shows, which is the sightings'. The engine compared "two mistakes" with "every survey drifts alike", and
drift lost, since most surveys were on loops and fitted well.

**Fix.** The audit tests each prior and survey against the rest, in its own solve, and allows the drift that they show if honest noise can't explain it.
The engine tests for the bias itself (`outliers/hypotheses/bias.py`). A steady turn in every step acts on a piece as a steady torque on its last pose, so it is one more
unknown, and a wrong wheel radius another. If the rest of the evidence shows a bias, a survey that passes without it is kept.

**Not chosen.** Bearing ten sigmas for every survey would keep wrong ones. A drift that grows with each gate's width won by too little, on paper.

**What failed.** The first test excused nothing 15 m out, since a tunnel that swings so far also falls short by a metre.

A scale error of 3% needed [more](bug-wrong-wheels.md).

**Settled 16 mm off, at 0.17°/s.** We blamed the raw pieces' expansions, but trying them at eight times the bias changed 1 mm, and with nothing summed it was
0.5 mm. Pieces in which odometry alone leads from tag to tag had been summed, and the bias bends each by 35 mrad. Such path now stays raw (`between_tags` in
`path/summing.py`). That sent 5% fewer bytes in this shift of 150 s, but raw path grows with a long one.

**Cost.** Two solves for each belief in which a prior or survey fails.

**Tests.** `tests/audit/test_drift.py`, `tests/engines/clustered/fleet/test_hard_mines.py` and `tests/outliers/test_biased_odometry.py`.

**Since then.** [The calibration](../calibration.md) has replaced this detector, and widens only along the move.
