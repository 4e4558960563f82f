# W7: a wrong survey or a moved tag threw out a true prior

**Found by** the tester of real use, a model, in three scripts.

**How it showed.** A tag 4.6 m off with a sigma of 7 mm, a robot out of the mine's frame, and settled robots that disagreed.

**Cause.** The fault only sent the selection the cold way, which was wrong on clean data. It starts with each body held by its prior alone.
A closure's term has η and no Λ, and one of its rows joined two such bodies. So the prior bore a force, and had a residual of 0.005 sigma along
an axis where I − P is zero: a χ² of 3,500. The tags that the bodies shared failed in the same way, at 200,000.

**Wrong guesses.** The tester blamed the limit of two failures, but the prior failed every time that it was tried. We then blamed a gradient made
with a fresher Jacobian than Σ's. Mending that changed nothing here, though it stays, since both come from one line.

**Fix.** Every test is made at the optimum of the model without the rows that have η alone (`outliers/gating/chi_squared.py`). Means still feel them.

**Cost.** One more product with the Jacobian for each state that is tested.

**Tests.** `tests/outliers/test_bare_forces.py`.
