# A robot with ranges alone and no prior was not joined to the map

**Found by** the fixer of [rough ranges](bug-rough-ranges.md), a model.

**How it showed.** It stayed in a local frame among a dozen mapped tags, and a tag was 3 cm from the batch.

**Cause.** Frames were joined by comparing the distances between shared points, and a range gives no point.

**Fix.** `outliers/gating/resection.py` searches for the motion between the two frames, on 40 m of path, from 64 starts. It joins them if most ranges agree, the motion is firm,
and no other fits nearly as well.

**What failed.** Starts that all put the path at the tags' centre stuck on the line of a wall's tags, which is a saddle. They are now scattered by half a range.

**Open.** From a straight path beside one wall of tags, both sides fit. The frame stays local and shapes nothing, and a tag is 10 cm from the batch. We tried closing its hinges on
the side that the search liked best. That was the other minimum, 7 cm away, with sigmas 0.88 of the batch's. So hinges that only ranges hold are left open.

**Cost.** About 50 ms for each search that fails, once in a growth.

**Tests.** `tests/engines/clustered/fleet/test_resection.py`, with an expected failure for one wall.
