# An export takes its tags and its paths from different maps

**Found by** a tester, a model, on real processes. Robot 0 has a prior that is 3 m off. Robot 1 goes out of range and posts three surveys that refute it, while robot 0 drives five more steps. The fleet is stopped and exported.
Robot 1's path is right, but a tag that it surveyed is 3 m off with a sigma of 2.5 cm. Both are in `"mine"`, and no note says that they disagree. If robot 0 does not drive on, the tag is right.

**Cause.** `results_in` tells robot 1 what robot 0 knows, which makes robot 1 the best informed. But it doesn't rank the robots again, so the tags still come from robot 0.

**Fix.** Ranking again would move the tags, but leave the first robot's path behind. So if a taught robot has a tag outside the first one's error bars, every robot hears from both. Doing that always would read 400 disks again for one unshared step.

**Test.** `test_exported_tags_follow_surveys_that_only_a_stopped_robot_has`.
