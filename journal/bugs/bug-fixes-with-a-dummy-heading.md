# Position fixes counted too much if their unmeasured heading was far off

**Found by** a tester, a model, with the unchanged programs.

**How it showed.** A vehicle drives west, and posts position fixes as priors with a heading of 0 and a sigma of 100 rad. Over four seeds, 95% ellipses held 78 of 96 poses.
The sigma was as low as 28 mm, where ten fixes of 100 mm allow no less than 31.6. In 3D, drives lost 1 to 13 of their 20 true fixes, some never settled, and one `/v1/pose` was 45 sigma off.

**Two causes.**

1. A prior's residual was the logarithm of the whole pose. That scales the position's part by (a/2) / sin(a/2) for a gap of a in heading, which is up to 1.57. The batch solution had the same residual, so only the truth showed it.
2. Any prior with sigmas under 1,000 counted as a whole pose, which joins two frames by itself. So the first fix placed the path by its dummy rotation, and the others were tested from there.

**Fix.** The interface now reads a prior that gives no weight to rotation as a position. `geometry/fixes.py` says which those are, and has their residual, for both engines and the audit.
To the judge, a fix is a point that two frames share, as a surveyed tag is.

| option | 20 fixes of 0.3 m, facing half a turn off, in 2D and 3D |
| --- | --- |
| the plain difference, for a prior that is anchored in the mine's frame | It passed both marked tests. But a fix in a local frame is measured from a made-up pose, and would have kept the old residual there |
| the same with no residual for the rotation | Tried first. Where nothing else holds the heading, as under one fix, the answer would then depend on where the solve began |
| the plain difference for any anchor, and the rotation's residual kept | 45 of 48 drives were right. The other three were on a straight ramp, where the roll is all but free: two were in `"mine"` and 26 and 33 sigma off, and one rejected 19 true fixes |
| **that, and a fix joins frames only as a point** | All 72 drives were right, with sigmas of π, 100 and 10⁴ rad. The nine on straight ramps stay in a local frame, which [tilts then tie](bug-tilts-tie-no-frame.md) |

The third row showed the second cause: the same ramps were right with a sigma of 10⁴ rad, which already made a fix a point.

That broke a file of compass readings, whose reader holds the first position by one fix. So the fix of a robot that has a compass still joins by itself.

The limit is 0.99 π, so that a sigma which is posted as 3.14 counts, and so that rounding for the radio can't part a robot from the audit at a value that anyone would post.

**What it costs.** A vehicle with one fix is in a local frame until its second. Before, it was in `"mine"`, with a heading whose sigma was 100 rad. Nothing more is flooded or kept, and stored priors are read by their sigmas.

**Left.** A prior that weighs roll and pitch but not heading is still the logarithm of a whole pose, as the interface says. Such a vehicle should post a fix and a tilt.

**Tests.** `tests/verdicts/test_fixes_and_uneven_poses.py`, and the residual's in `tests/geometry/test_groups.py`.
