# Among 100 tags, screening fitted a piece again for every tag (partly mended)

**Found by** the trials of [many tags in view](../barely-seen-tags.md): one false alarm took 23 s.

**Cause.** To find a tag that has moved or is on a vehicle, screening tried a fit without each tag. One fit already costs the square of the tags.

**Fix.** It tries only the 12 tracks that fit worst. One track can hide in a fit by bending it, but not among so many. A piece with up to 12 tags is screened as before.

| 6 s of path, on a busy machine | CPU for the whole run |
| --- | --- |
| 100 tags in view, no fault, before | cut off after 49 s, four fifths of them in those fits |
| the same, after | 32 s |
| with a slip, or a tag that moves | 50 and 60 s |
| with a tag on a vehicle | cut off after 61 s |
| 160 tags, whose sightings stay single | 6 s, and it settles |

**Still open.** The number of fits no longer grows with the tags, but each takes a few tenths of a second. A robot that makes 2,000 sightings a second does not keep up.

**Test.** `tests/engines/clustered/test_crowded_screening.py`.
