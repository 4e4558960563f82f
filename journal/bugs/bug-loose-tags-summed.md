# W22: a tag that was summed while it was loose ended 42 mm off

**Found by** the maps' tester, a model.

**How it showed.** Two cameras with sharp bearings and rough ranges each glimpsed a tag for 5 frames. It ended 42 mm from the
batch, which was 4 of its sigmas. Another tag had 0.976 of the batch's sigma.

**Cause.** A table states lengths and angles. A tag that later moves by d along the ray is about d² / 2 lengths aside, and
the sharp bearing keeps it there. A piece was summed with a tag's sigma up to 0.5 m.

**Fix.** `summing.is_pinned_down` asks how well the point of linearisation is known, by the piece, the path on both sides and
the sums. Each tag must be within 8 cm and 1.5% of its range, or the piece stays raw. The case ends 0.1 mm off.

**A second cause.** The tester's other script still gave 0.999. A piece is linearised with the path beyond it, but a peer holds its term first, and the batch
over that evidence had a tag 30 cm further along its ray. A sigma across the ray goes with the range. So `summing.stays_put` also wants each range
by the piece alone within 1.5% of the one linearised at. Of 364 such tests in `underfold`, `demo` and `portal-only`, none failed.

**What lost.** Lowering the limit on the piece's own sigmas. A tag that comes into view at the cut is loose in every ordinary
piece, though the next 30 poses have placed it.

**Cost.** None on three seeds of `underfold`, which sent the same bytes. `portal-only` and sparse tags sent up to 4% more, with
other changes of that hour. The case itself sends 78 kB.

**Not shown.** That this was the cause of W28's loose tags. That run has no script.

**Test.** `test_tags_that_two_cameras_only_glimpse_end_where_the_batch_has_them` in `tests/engines/clustered/fleet/test_rough_sensors.py`,
and `test_rough_terms.py` beside it.
