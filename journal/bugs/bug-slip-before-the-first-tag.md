# K10: a slow slip before the first sighting cost the prior, with no conflict

**Found by** the fault search.

**How it showed.** The true prior was rejected, and the poses before the slip were 2 m off with sigmas of centimetres.

**Cause.** The judge sees the same claims as for a wrong prior. It [was thought](bug-even-evidence.md) that covering both would widen the whole map.

**Fix.** The map is the same either way: only the poses before the first sighting, closure or other prior differ. Their owner has the log, and knows which those are.
It widens them to cover the prior, in every answer, and lists the conflict (`answers/lead_ins.py`). The prior is still rejected, since the two can't be told apart.

**Cost.** After a prior that really is wrong, those poses are wider than they need be. Peers don't list the conflict.

**Test.** `tests/engines/clustered/fleet/test_lead_ins.py`.
