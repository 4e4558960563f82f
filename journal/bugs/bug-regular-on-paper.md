# Matrices that are regular on paper stopped robots

**Found by** the [odd logs](../odd-logs.md), in 2 of the first 580.

**How it showed.** A `LinAlgError` in a solve (seed 328), which every robot makes, or in the calibration of a robot's own path.

**Cause.** Both factorised a unit matrix plus a semidefinite one. With a sigma of 10⁻⁹ or a lever of 10⁸ m the second is over 10¹⁶, and the unit matrix is
rounded away. About a hundred other calls could fail in the same way.

**Options.**

| option | verdict |
| --- | --- |
| admit a narrower range of sigmas | It refuses logs that are admitted today, and levers would still do it |
| a handler at each call | Each needs its own answer, and the next call has none |
| a ridge on every matrix | It changes every sound result a little, and no one size suits metres and radians |
| **one module that gives NumPy's result, or else that of the nearest regular matrix** | Chosen. Whether a pivot comes out as 0 or as 10⁻¹⁶ is luck, and callers already got the second |

**Fix.** `gaussian/regular.py` has `solve`, `inverse` and `cholesky`, and the robot's code uses no others. Two modules use a failed factorisation as a test, and keep NumPy's.
Sound results are unchanged. The module makes such numbers harmless, and not exact: what rounding has lost stays lost.

**Tests.** `tests/gaussian/test_regular.py` and `tests/engines/clustered/fleet/test_odd_logs.py`. `tests/test_layout.py` checks that no other call is left.
