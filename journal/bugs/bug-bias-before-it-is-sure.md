# A gyro's bias was not covered until its robot was sure

**Found by** a tester, a model, on real processes.

**How it showed.** With 0.1°/s, a minute among tags and 90 s beyond them, the last pose was 7 sigma off.

**Cause.** The log showed the bias by 3.2 sigmas, and the robot covered nothing below about 4.

**Fix.** A share of the error is covered, which grows with its chance. The pose is within 4.5 sigma. Among tags the share doesn't count, and the bug is still open there: see [the design](../weight-of-evidence.md).

**Test.** `test_a_minute_among_tags_has_a_gyros_bias_covered`.
