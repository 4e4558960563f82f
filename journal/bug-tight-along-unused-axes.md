# Error bars along posted unused axes can be 11% too tight. Open

**Found by** the audit, once [it was exact there](bug-audit-on-unused-axes.md): 4 of 14 loops in 3D, with sigmas of 10⁵ on height, roll and pitch. The worst had 0.89 of the batch's sigma,
which is hundreds of kilometres, along a mix of those three. The measured axes are right.

**Cause.** A robot factors the normal equations too, and its margin for such axes, 5% more on the diagonal, does not cover what rounding does to their correlations.

**Not tried.** The audit's doubled digits in the robots' solver. A wider margin would pass these loops, and fail at a sigma of 10⁶.

**Test.** `test_error_bars_along_posted_unused_axes_are_as_wide_as_the_batchs`, an expected failure. It is not strict, since rounding decides.
