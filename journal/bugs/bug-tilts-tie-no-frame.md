# Ten surveyed tags and an inclinometer placed nothing

**Found by** a model that used the program as a robot builder would.

**How it showed.** A vehicle in 3D, with tilts and no prior, drove past ten surveyed tags along one wall. It stayed in a local frame for good, and `run` called promise 4 broken, since the audit found that frame firmly tied to the mine.
Tags along one wall are the cheapest way to mark a tunnel.

**Cause.** Two frames became one only by three shared points that are not in a line. Gravity fixes the roll about a line, and the solve knew that: it had the mine's axes as a made-up pose of the local frame. Only the rule for naming frames left tilts out.

| option | verdict |
| --- | --- |
| rename the local frame afterwards, if its made-up pose is sharp | Not built. Every covariance would have to be carried across, path would stay raw, and two vehicles that share a wall would stay apart |
| project the points onto the plan, and use the rule of 2D | Not built. It needs a second fit and a second test of firmness |
| **up is one more shared point, as far overhead as the others are apart** | Chosen. The tests of width and firmness and the fit are those that there were. Two tags one above the other are in line with that point, and so tie nothing |

A frame is *upright* if it is the mine's or has tilts in use. The point overhead is tried only between two such frames, and only after the real points have failed. So a flat mine, or one with tags on both walls, runs no new code.

**A wrong guess** was that drawing the point overhead with the plumb's errors would also refuse an inclinometer that gives only the pitch. A triangle's height stops growing once its corner is far away, so it looked firm with a roll of 14 rad. The plumb's own sigma must now be under a third of a radian.

**The audit** already knew which motions of its hinges would tip a part with tilts, and used that only to choose its gauge. It now decides by the rest what is rigid, and demands the frame from two tags on. Without that it would have faulted every vehicle between its second tag and its third.

**Cost.** Nothing is flooded or kept.

**Left.** Tilts that their owner doubts are judged after the frames are found, so they tie none. Path along one wall is still raw.

**Tests.** `tests/verdicts/test_frames_by_tilts.py`, on eight seeds: two and six surveyed tags, a peer's tags, position fixes, a false survey on the wall, and three cases that must stay local.
