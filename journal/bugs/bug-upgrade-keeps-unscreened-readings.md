# An upgrade keeps the late readings that 0.5.0 never screened

**Found by** a tester, a model, on real processes. After an upgrade a sighting that was 12 sigma off stayed in at full weight, and a repeat counted twice.

**Cause.** The [fix for late readings](bug-late-readings-skip-screening.md) screens only what is unissued. Those were in a raw piece already.

**Fix.** The path's notes say whether its pieces are known to be screened. If they don't, the first step screens each reading in a raw piece that may have come after the piece was first cut (`upgrade/unscreened.py`).
If a verdict changes, the same step states the piece again, so it is never out of the evidence.

**Not chosen.** Withdrawing each old piece would screen it too, but could then sum it, which is [retirement](../no-retirement.md).

**Limit.** Only the owner can do this, with its log and its old notes.

**Test.** `tests/engines/clustered/release_0_5/test_unscreened_sightings.py`, on folders that 0.5.0 made.
