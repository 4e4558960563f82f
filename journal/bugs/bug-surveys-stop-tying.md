# W16: two surveys stopped tying a robot to the mine

**Found by** the faults' tester, a model.

**How it showed.** A robot with no prior was in `"mine"` by two surveyed tags. It met a stranger that had seen one of them, and fell back to a local frame.

**Cause.** A survey goes to its tag's best track, which was the stranger's. So the mine seemed to share one tag with each robot. `outliers/hypotheses/hubs.py` mends
that by choosing another track, but counted only associations.

**Fix.** It counts surveys and lone sightings too.

**Cost.** One more pass of the selection in that case.

**Test.** `test_two_surveys_still_tie_a_robot_when_a_stranger_knows_one_of_the_tags_better`, in `tests/engines/clustered/fleet/test_loops_and_hinges.py`.
