# Two changed mounts got one verdict

**Found by** a model, as a lead that a fixer then reproduced.

**How it showed.** With one mount corrected and one moved, sightings were 2.7 m off.

**Cause.** All mounts were tried together.

**Fix.** Each is judged in turn.

**Test.** `tests/formats/test_bag_noise_and_detectors.py`.
