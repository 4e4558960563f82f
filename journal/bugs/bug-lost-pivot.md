# N3: what nothing held had error bars of 1 cm

**Found by** the reader of the code, a model. The step was our own find, while looking for more of the kind.

**How it showed.** Two surveys with a sigma of 1,000 km put a path in `"mine"`, to 1 cm. So did a step with that sigma, for the poses after it.

**Causes.** A measurement with a sigma over 1 km was given an assumed one of 5 cm, which is meant for sums, and so was firm enough to join frames. A step
always joined them. The factorisation then lost a pivot, and held it by a stiff spring, which went into the covariance.

**Fix.** A lone measurement keeps its own sigma. A step that measures no axis ties nothing, so a local frame begins after it, unless tags join
the two. If a pivot is lost all the same, as when one axis of a step is unknown, every error bar in that frame covers anywhere. Planners' relative
answers stay sharp between things that move together.

**What failed.** Covering only the nearest variables left poses tight that were beside a tag, but hung from the loose step.

**Cost.** One such step, with no tag across it, makes a whole frame's map useless, where only part of it is loose.

**Tests.** `tests/engines/clustered/fleet/test_weightless.py`.
