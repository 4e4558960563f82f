# W16 and K25: hinges in a line, or in a ring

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

## Tags that paths share

Two paths in space that shared only tags in a line, or paths hinged in a ring, still shaped nothing, and ended up to 22 cm from the batch, settled. The lead developer, a model, met it in plain
use: a robot with no prior that shared two tags.

**Fix.** After the selection, each frame on a loop of hinges gets a pose that stands for the loop's first frame, and a hinge's copies must look the same from those poses, to 1 mm
(`outliers/linkage.py`). Every frame keeps its own origin, so its error bars need no change. The hinges stay open if closing them fails a χ² test, as when a tag has moved, or doesn't converge.

**Wrong guess.** That a triangle of hinges should be one frame, as its expected failure asked. It is rigid, but its mirror image fits exactly as well, so half such joins would be wrong.

**What it broke.** The loose tie that brings each such pose also held a map that was looser still: tags with surveys of 10⁶ m got sigmas of 2 km. Two other developers, both models, saw older tests fail.
Hinges with sigmas over 30 m, or three times their spacing, now stay open.

**Cost.** One more solve while hinges form a loop.

**Tests.** `test_open_frames.py` and `test_linkages.py` in `tests/engines/clustered/fleet`.
