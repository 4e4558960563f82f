# `/v1/joint` and `/v1/poses` cover a conflict differently

**Found by** a model, with a seeded test.

**How it showed.** Two priors are in conflict with a survey and a prior 3 m away. A pose's roll and pitch have 0.44 of the sigma in `/v1/joint` that they have in `/v1/poses`, and its position 1.34. No miss of the truth was shown.

**Cause.** `/v1/joint` covers each rival's linear move, so that what two things share cancels between them. `/v1/poses` covers the largest move nearby, on every axis.

**Fix.** None yet: it is open. Adding the second cover to joint answers would make distances within a map metres wide, though the conflict moves it as one piece.

**Test.** `test_in_a_conflict_a_joint_answer_is_no_tighter_than_the_pose_alone`, in `tests/engines/clustered/fleet/test_every_route.py`, which is expected to fail.
