# Far sightings of a moved tag bent the poses beside it, or cost true priors

**Found by** a tester of false measurements, a model; the priors, by the test that we wrote for it.

**How it showed.** With a range sigma that grows with the range, 395 of 543 sightings of a tag's old place were used at its new one, 1 m away, and poses were 11 cm off.
In our test two true priors were rejected, and their robots left the mine's frame.

**Causes.** Lone sightings were gated one at a time. Together they could fail a prior. Without the prior they were only a hinge, and went out, and after two such
rounds the prior stayed out with nothing against it.

**Fix.** Each lone sighting of a disputed tag is compared at both places (`outliers/hypotheses/strays.py`). One that can't tell goes by the ten before and after it. Two of the 543 are left.
A prior or step that ends between two frames is taken back, and the sightings stay out (`_rejoin` in `outliers/gating/growth.py`).

**Not chosen.** Going by each sighting's own residual rejects true ones on one side only, which moves the tag. Rejecting all that fit both can leave a tag with none.

**Cost.** Two linearisations for each disputed tag that has lone sightings.

**Test.** `tests/outliers/test_strays.py`.
