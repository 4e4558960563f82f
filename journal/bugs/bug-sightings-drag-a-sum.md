# Lone sightings dragged a tag 9 m from its place in a sum

**Found by** a sweep of 98 small mines with twin tags, in one (seed 5060).

**How it showed.** Settled robots rejected two true priors and two true surveys, disputed two good tags, and were 10 sigma from the truth.

**Cause.** Both twins were in view together, so their sightings went to the judge one by one. Only five, of the false twin, were in a sum. Where most
sightings fail, the judge has a shortcut: it lets them all in, and keeps that if they then fit. Hundreds of them outweighed the five, and fitted. What they
had bent was the sum, which states no residual, so the blame fell on whatever else held it.

**Fix.** The shortcut leaves out the sightings that fail by far at a small gate, as the one for closures did already.

**Cost.** None measured.

**Test.** `tests/engines/clustered/fleet/test_hard_mines.py`.
