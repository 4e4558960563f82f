# Jitter of the heading is not covered

**Found by** a tester, a model, with the unchanged programs.

**How it showed.** With 5 cm and 0.02 rad of jitter, 118 of 200 steps were over 5 sigma off, the worst by 23. The code before the last fix refused the bag.

**Cause.** `_drifts` raises only the noise of positions.

**Fix.** `formats/bags/jitter.py` measures positions and headings, in windows of 41 messages.

**Test.** `test_jitter_of_the_heading_is_covered`.
