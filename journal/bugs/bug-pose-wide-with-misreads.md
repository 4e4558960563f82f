# `/v1/pose` is metres wide beside misread tags

**Found by** a tester, a model.

**How it showed.** With 0.3% of tags misread, its median sigma was 15 m in one run.

**Cause.** Each sighting that contradicted the map widened the pose by its whole gap until the next solve.

**Fix.** Such a sighting now [waits for a solve](../quick-only-where-safe.md), which rejects it.

**Test.** `test_a_misread_tag_widens_nothing`, in `tests/engines/clustered/fleet/test_every_route.py`.
