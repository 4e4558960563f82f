# A prior with a sigma over 1 km was rejected

**Found by** a tester of real use, a model.

**How it showed.** A lone prior with a sigma of 10 km was listed as rejected. So were a compass, a fix with no heading, and a prior that says "anywhere".

**Cause.** An axis with such a sigma counts as unmeasured, so the prior joins no frames. Whatever lay between two frames and was no hinge counted as rejected.

**Fix.** The local frame gets a pose that stands for the mine's frame, as for [surveys in a line](bug-hinges-in-a-line.md), and such priors are measured from there
(`outliers/axles.py`). They are tested against each other, and shape the path: a compass straightens it.

**Not chosen.** Calling the frame `"mine"`. A weight of 10⁻⁸ beside one of 10⁶ leaves the factorisation two digits, and a planner would lose millimetres in a local frame for kilometres.

**Left.** The frame stays local. The audit takes any prior for a tie, and so calls the frame unclaimed if the prior's heading is sharp.

**Cost.** A second selection while a local frame has such a prior.

**Tests.** The last two in `tests/engines/clustered/fleet/test_linkages.py`.
