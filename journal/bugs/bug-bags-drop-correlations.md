# A bag's correlations were dropped

**Found by** a model, as a lead that a fixer then reproduced.

**How it showed.** A step's variance was up to 5.8 times too small in one direction.

**Cause.** Only a covariance's diagonal was read.

**Fix.** A speed's variance grows by its correlations, and a sighting has its worst direction's.

**Test.** `tests/formats/test_bag_noise_and_detectors.py`.
