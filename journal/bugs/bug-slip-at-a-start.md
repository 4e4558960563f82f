# The true step beside a small slip was rejected

**Found by** a tester of the fixes, a model. It came with the fix for [skids](bug-skid-before-a-stop.md), and was never released.

**How it showed.** A robot set off, and its third step was 6 cm too long. The second was rejected, in 6 draws of 8.

**Cause.** A step's jump is its distance from its neighbours, less their own spread. That was squared, so a large spread counted as a jump.

**Fix.** Only a positive excess counts for rejecting a step. For doubting one before a stop either sign still does, as it always has.

**Since.** That slip was then kept, as on 0.4.1, because the steps before it differ by more than it does. A median of three finds it now (see [false odometry](../false-odometry.md)). Neither of the tester's two inputs loses a true step now.

**Tests.** `tests/engines/clustered/fleet/test_slips_at_a_start.py`.
