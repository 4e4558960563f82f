# Days that 0.3.0 ran lost their clocks in exports

**Found by** the operator's tester, a model, as a lead. Then repeated on a folder that 0.3.0 made.

**How it showed.** Two days with Unix times were run by 0.3.0, and a third by this release. In `0.tum` the first day began at 0.

**Cause.** 0.3.0 noted no clocks in `shifts.msgpack`, and the missing ones were taken for zero.

**Fix.** `shifts_before` reads them from the inputs under `shifts/N`, and the next shift notes them. **Cost:** until then, each
command that opens the folder's input opens those too.

**Limits.** A day that 0.3.0 left in another folder (`--from` with `--out`) has no shelf, so its clock is not in this one. If 0.4.0
has run a shift since, it noted the zeros, and they stay.

**Test:** `tests/fleet/test_old_clocks.py`.
