# A tag that a piece barely sees

**The problem.** An owner linearises a piece where the path on both sides puts its tags. A peer may hold the piece without that path. It then has a tag with one sighting wherever that sighting says,
a sigma or three to one side, and the stated ellipse is turned. With no fault at all, a peer had 0.96 of the batch's sigma and was 15 mm off. `stays_put` was meant to prevent that, but compared ranges alone.

The same tags were the second cause of raw records in four hours of 400 robots: 37 pieces failed `stays_put`, and with the closures that were then promoted on them they made 1,533 records. Seven of eight that were
replayed failed on one tag with 1 to 3 sightings.

| option | result |
| --- | --- |
| exempt barely seen tags from the test | All seven pieces pass. But those tags are what makes a peer too tight, so this was dropped |
| move the cut back, so that a tag which has just come into view goes with the next piece | Mends the first case, and costs no record. It does nothing for a tag that leaves just after a cut, or is glimpsed in mid-piece. **Kept** |
| test the sideways move too: the ellipse may gain 2.4%, and the tag stray 4 mm | With the moved cut, 5 of 12 drives had peers down to 0.82 of the sigma or 12 mm off before, and none after. **Kept** |
| move the cut for leaving tags too | It needs a look ahead, and two lives with different amounts of log would cut differently. Without one, every piece is 8 sightings shorter. Not built |
| sum a failing piece without its barely seen sightings, and issue those afterwards as late ones | A leaving tag then goes in a joint, which needs the piece that places it. Any other is a single and a conditional. The cuts stay the same. **Kept** |

| one robot at a time, in `underfold` with a quarter of the sightings: 24 robots, 20 minutes, 1,950 pieces | pieces that fail | raw pieces | conditionals and singles | CPU, s |
| --- | --- | --- | --- | --- |
| with the moved cut and the sideways test | 3, all by a leaving tag | 41 | 164 | 61 |
| and with late sightings | the same 3 | 11 | 158 | 57 |

That count has no closures, which multiplied a raw piece by 41 in the long shift. With all sightings, no piece of 8,088 failed that test, so only a run of that size could show the gain there.

**Short raw pieces had the same fault.** They are expanded where 24 more poses on each side put them. A peer that held one alone had 0.965 of the sigma before the margin of 5%, for a sighting 3.5 sigma off at 14 m.
Keeping the piece's own expansion would only move the error to the robots that hold the rest. So a piece that can't serve both is halved, and that sighting ends up as a single.

**A wrong guess.** I took the ellipse to turn with the ray from the robot. The fault search then found a tag that was sighted once from 23 m, passed, and was given with 0.984 of the sigma. A table states a tag
from its neighbours, so the ellipse turns about the nearest of those, here five times as fast. A drive built for it gave 0.88.

| the gain of a term where its piece alone puts the tags | that case | pieces over 2.4%, of 985 in the plane; of 489 in space |
| --- | --- | --- |
| by a second elimination, in the table's own rows | 1.074 | 1; 0 |
| **by the ellipse's shape, the move and the distance to the nearest tag** | 1.074 | 1; 0 |

The second needs no elimination, and doesn't depend on which tree the sum has. A neighbour that only other pieces see may be nearer still, which neither knows.

**Many tags in view.** A cut allowed 27 tags, however many were in view at its start. With 28, every pose was a raw record, and a robot in such a chamber neither answered nor shared.
Now those in view don't count, up to 128. With 30 tags the robot settles 2 s after its stop, and with 70 after 11 s. With 100, one false alarm in the screening took 23 s, since it fits the piece again for each tag.

**Tests.** `tests/engines/clustered/test_barely_seen_tags.py`.
