# A leaping step in untagged path stopped its robot

**Found by** the fault search, once its robots could park and drive on.

**How it showed.** A `ValueError` in screening, with no fault, and so at every start.

**Cause.** A piece with no sightings is not cut at a step that is in doubt or measures nothing, but the chain that screens it is. The test for
leaps took the two to be of one length.

**Fix.** It goes by the chain. **Cost.** None. **Test.** `tests/engines/clustered/test_leaps.py`.
