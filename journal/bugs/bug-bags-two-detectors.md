# Two detectors' lists shared tags' numbers

**Found by** a model, as a lead that a fixer then reproduced.

**How it showed.** Tags that were 3 or 8 m apart became one.

**Cause.** A list names no family.

**Fix.** The bag is refused if two topics put most shared numbers in different places. Two robots with one detector each are not compared.

**Test.** `tests/formats/test_bag_noise_and_detectors.py`.
