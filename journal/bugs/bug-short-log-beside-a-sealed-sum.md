# The last poses of a short log are wrong beside a later life's sealed sum

**Found by** fault schedules aimed at second lives, with long logs: 2 in about 400. Both have a wipe among strangers, and then an old disk that is not fed.

- **35.** The log ends at the first pose of summed path, before the step that would show it to be summed. So the owner issues the step into that pose raw, with no conditional to join the two. The pose is 6 mm and 1.3 mrad off, and "settled".
- **1138.** For a moment after the groups meet, the owner gives five poses that its evidence lacks. 0.4.1 does so too. Not traced.

**Not tried.** They came too late. For the first, a pose whose sightings are summed could count as summed.

**Test.** `test_the_last_poses_of_a_short_log_are_right_beside_a_sealed_sum`, an expected failure.

**Closed since:** the owner now [chooses as its neighbours do](../receipts.md#the-owner-is-not-special), and the tests pass.
