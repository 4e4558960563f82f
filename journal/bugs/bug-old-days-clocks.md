# Days that 0.3.0 ran lost their clocks in exports

**Found by** the operator's tester, a model, as a lead. Then repeated on a folder that 0.3.0 made.

**How it showed.** Two days with Unix times were run by 0.3.0, and a third by this release. In `0.tum` the first day began at 0.

**Cause.** 0.3.0 noted no clocks in `shifts.msgpack`, and the missing ones were taken for zero.

**Fix.** `shifts_before` reads them from the inputs under `shifts/N`, and the next shift notes them. **Cost:** until then, each
command that opens the folder's input opens those too.

The first fix missed a day that 0.3.0 had left in another folder (`--from` with `--out`), and the zeros that 0.4.0 had noted since. Now every zero of an older
release is looked up, along the folders that `--from` named. A day counts only if a log begins that shift as it does.

**Limit.** If that folder is gone, nothing holds the clock: the logs count from zero.

**Test:** `tests/fleet/test_old_clocks.py`.
