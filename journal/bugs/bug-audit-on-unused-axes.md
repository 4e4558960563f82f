# The audit's variances were noise where unused axes are posted with sigmas of 10⁵

**Found by** the model that fixed [the robots' side of it](bug-unused-axes.md). The audit put their sigmas at as little as 0.47 of its own.

**Cause.** One edge's weights are 10¹⁴ apart, and the audit factors the normal equations, in which the weak ones keep two digits or none.

**Fix.** If a pivot keeps under 10⁻¹¹ of its diagonal entry, the last factorisation is made again on the same pattern with pairs of floats (`audit/solving/doubled.py`). It agrees with a dense QR solve to five digits.

**Not chosen.** Givens rotations carry each spare row to the root of the elimination tree, which is quadratic on a chain. `longdouble` is a plain double on some machines.

**What failed.** At first any lost pivot brought this on. A compass leaves a frame's position free, with a variance of 10¹⁸, and once that was exact, the covariances within the frame were
differences of such numbers. A fixer, a model, met that within minutes. It is now done only where a relative measurement has such axes.

**Left.** The streamed solver has no such step, and evidence with both a compass alone and such axes gets unreliable variances.

**A wrong guess.** The audit then put the robots at 0.89 in 4 of 14 such loops, and for half an hour we blamed them. Another model compared the same two matrices in rational
arithmetic, and got 1.04. The ratios along their directions span 10⁷, so the smallest eigenvalue had no digits. It now comes from the inverse pair, where it is the largest.

**Test.** The first three in `tests/audit/test_extreme_sigmas.py`. **Cost.** One slow factorisation, for such evidence only.
