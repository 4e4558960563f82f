# L2: `--from` fed another mine into a fleet's disks

**Found by** the operator's tester and the tester of real use, both models. `run --from DIR` with no INPUT poured the demo into a real
map, and exited 0. A later tester, a model, found that one `up --robots N --from DIR` made even a generated fleet forget its mine.

**Cause.** Mines were compared only if both shifts had a truth, and a shift without one erased the last.

**Fix.** `fleet/folders/succession.py` keeps the true tags, the grid and the tunnels through every shift. A scenario must be shown to be the
fleet's mine. Real logs are compared by their dimension, grid, surveys, and the distances between tags seen from one pose.

We did not compare tags' places by priors: one wrong prior would then refuse a whole day.

**Left.** Two real mines with no surveys or grid, and with other ids or the same spacing of tags, can't be told apart.

**Tests.** The first three in `tests/fleet/test_succession.py`. **Cost:** one pass over the day's input before the start.
