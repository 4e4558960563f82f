# Detections that a timer sent again counted each time

**Found by** a model, as a lead that a fixer then reproduced.

**How it showed.** Sightings were up to 9 m off.

**Cause.** A copy with a new stamp passed for a picture.

**Fix.** A detection with the very digits of the last is left out.

**Test.** `tests/formats/test_bag_noise_and_detectors.py`.
