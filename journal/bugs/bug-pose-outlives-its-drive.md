# `/v1/pose` outlives a dropped drive

**Found by** a tester, a model.

**How it showed.** A robot whose second drive was cast out went on giving that drive's last pose, in the mine.

**Cause.** A solve with no pose was ignored, and the one before was kept.

**Fix.** Every fix replaces the last, and an empty one gives 404. A step that ends settled or stalled makes the next call solve.

**Test.** The two tests of an old disk in `tests/engines/clustered/fleet/test_recorded_finds.py`, whose fixes are empty too.
