# W6: a further shift tied old closures to the new day's poses

**Found by** the operator's tester, a model. Old closures named poses that a dead robot never stored, and the next day's poses took those ids: 573 m off.

**Cause.** Pose ids were counted on from the robot's own log.

**Fix.** They start above all that any log names, for robots that are new too. The old closure then names [a pose that never comes](bug-poses-that-never-come.md).

**Test.** `test_new_poses_pass_every_id_that_a_closure_has_named`. **Cost.** None.
