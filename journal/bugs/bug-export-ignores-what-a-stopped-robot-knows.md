# An export takes its tags and its paths from different maps

**Found by** a tester, a model, on real processes. Robot 0 has a prior that is 3 m off. Robot 1 goes out of range and posts three surveys that refute it, while robot 0 drives five more steps. The fleet is stopped and exported.
Robot 1's path is right, but a tag that it surveyed is 3 m off with a sigma of 2.5 cm. Both are in `"mine"`, and no note says that they disagree. If robot 0 does not drive on, the tag is right.

**Cause.** `results_in` tells robot 1 what robot 0 knows, which makes robot 1 the best informed. But it doesn't rank the robots again, so the tags still come from robot 0.

**Open.** `test_exported_tags_follow_surveys_that_only_a_stopped_robot_has` shows it, as an expected failure.
