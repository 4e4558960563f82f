# W16 and K25: hinges in a line (fixed for surveys), or in a ring (open)

**Found by** the files' tester, a model; the ring, by an earlier check.

**How it showed.** In 3D, position fixes along a straight road were listed as used but didn't move the path, which was 365 mm from the batch, and settled.
Three frames that are hinged in a triangle stay local.

**Cause.** Frames are joined or not, two at a time. Between frames that are not, each keeps its own copy of a shared point, so what the points say about
each frame's shape is lost.

**Fix.** `outliers/axles.py` gives such a local frame one more pose, which stands for the mine's frame, and makes each survey a sighting from there. The selection is then
made again. The surveyed tags are reported in `"mine"`, where that pose puts them. The tester's file is 0.04 mm from the batch.

**Not chosen.** Joining the frames anyway calls the path `"mine"` with a roll that noise decides, and with two fixes has no solution.

**What failed.** Holding the free roll with a sigma of 3 rad left paths 21 mm off, since the surveys' own noise holds it hardly better. At 30 rad the solve
crawled where they were exactly in line. It is 900, and 1 if that solve doesn't converge.

At first the sightings were trusted. A tester, a model, showed within twenty minutes that one false survey then tore the map, since as hinges they had never been tested. They are
now as doubtful as their surveys. One that fails is rejected, and so are all unless most pass. The same tester found that one false survey in a line had always cost all the others; now most outvote it.

**Cost.** A second selection, while a local frame in space has two surveys or more.

**Open.** Tags in a line that two paths share, and a ring of hinges, still shape nothing. Every frame is then right by its own measurements, with wider error bars than
the batch's, and may be over 1 cm from it. The same kind of pose would serve, with made-up sightings that carry the other frame's covariance; that was not tried.

**Tests.** `tests/engines/clustered/fleet/test_open_frames.py`, with an expected failure for the ring.
