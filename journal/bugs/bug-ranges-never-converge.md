# Fleets with ranges alone stayed `stalled`

**Found by** a tester, a model, in small random worlds.

**How it showed.** With honest data, the solve never converged. That was 7 of 15 such fleets on 0.4.0, and about as many on 0.4.1. Each belief spent hundreds of steps on it.

**Cause.** Two kinds of tag. One is in line with a straight path, where ranges have no slope sideways: all its stiffness is the curvature that Gauss-Newton leaves out, so a step threw it by tens of metres.
The other is seen from a parked robot, and lies in a valley that is a ring. A straight step leaves that, so damping cut the steps to a centimetre.

**Fix.** Tension now includes a loaded range's f / r, and damped steps use it. One that goes uphill is followed by up to two stiffer ones, which lead back into the valley. All 15 fleets settle,
and the slowest takes a third of the time. Problems with no range in them take the same steps as before.

**What that uncovered.** One fleet now said "settled" with a tag 12 sigma off: it was on a ring, and its ellipse followed the tangent. `outliers/arcs.py` adds the arc's sag to such a tag's error bars.

**What failed.** Curvature alone mended three of five cases. Corrections by plain Gauss-Newton mended a fourth, but threw the tag that is in line.

**Left.** On a ring the batch solution isn't unique, so the audit may find such a tag metres from its own.

[A scale error](bug-ranges-and-wrong-wheels.md) still costs time, and true ranges.

**Tests.** `tests/engines/clustered/fleet/test_ranges_alone.py`.
