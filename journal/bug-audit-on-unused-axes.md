# The audit fails right error bars where unused axes are posted with sigmas of 10⁵. Open

**Found by** the model that fixed [the robots' side of it](bug-unused-axes.md). The audit put their sigmas at as little as 0.47 of its own, and a dense QR solve bore the robots out.

**Cause.** One edge's weights are 10¹⁴ apart, and the audit factors the normal equations, in which the weak ones keep two digits or none.

**Not tried.** A sparse QR in the audit. Calling such answers unchecked would be a guard, and no fix.

**Test.** `test_the_audit_passes_the_error_bars_of_posted_unused_axes`, an expected failure. It is not strict, since rounding decides.
