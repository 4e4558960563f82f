# The audit failed a right answer by its own rounding

**Found** by a run of the suite, in which `test_a_compass_leaves_the_error_bars_within_its_frame_as_they_are[100000.0]` failed.

**How it showed.** With a prior of sigma 100 km, a pose seemed to have 0.93 of the batch's sigma. The robot's answer was the same as with 10 km or 10,000 km.

**Cause.** The audit took a covariance within a local frame as a difference of marginals. Those were 10¹⁰ m², and the difference 10⁻⁴ m², so rounding moved it by a fifth. It could as well have passed an answer that was too tight.

**Fix.** If a frame's origin is loose by over a kilometre, the audit whitens each difference first, so nothing cancels. The ratio is now 1.0494 at both 100 and 10,000 km. That costs a solve for each coordinate, so very large problems keep the old way.

**Test.** The one above.
