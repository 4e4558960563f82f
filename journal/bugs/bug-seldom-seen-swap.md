# A swapped tag that is seldom sighted is not disputed

**Found by** the last tester of 0.4.2, a model, aiming at [the fix for swaps](bug-tag-in-anothers-bracket.md). 0.4.1 disputes neither tag.

**How it shows.** With 2 to 5 looks a second, one of two swapped tags stays at its old place with a sigma of 4 cm, though 35 to 40 sightings put it 24 m away. That was 5 of 8 seeds on real processes.
In our rebuild with one robot it is 1 of 4 seeds at 2 looks a second. At one look a second neither tag is disputed.

**Cause,** by the tester's reading. `_is_a_whole_track` takes a lone sighting to be wherever its id's best track is. So the other tag's rejected sightings at its new place count as sightings at its old one, and it seems
never to have left.

**To try.** Place each lone sighting by its own value. Nothing was tried, as it was found after the release's engine was final.

**Test.** `test_both_swapped_tags_are_disputed_where_one_robot_sights_them_seldom`, expected to fail.

**Since then.** It is [mended](../weak-witnesses.md), and its test passes.
