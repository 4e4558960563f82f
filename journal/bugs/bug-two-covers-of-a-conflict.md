# `/v1/joint` and `/v1/poses` cover a conflict differently

**Found by** a model, with a seeded test.

**How it showed.** Two priors are in conflict with a survey and a prior 3 m away. A pose's roll and pitch have 0.44 of the sigma in `/v1/joint` that they have in `/v1/poses`, and its position 1.34. No miss of the truth was shown.

**Cause.** `/v1/joint` covers each rival's linear move, so that what two things share cancels between them. `/v1/poses` covers the largest move nearby, on every axis.

**Fix.** In a conflict, a joint answer gains whatever each pose's own answer has beyond it. As independent errors that would make distances within a map metres wide, though the conflict moves it as one piece.
So it is added as one error that the poses share. The two covers remain, since carrying every rival to every pose of a long shift would cost too much.

**Test.** `test_every_route_agrees_with_a_full_solve`, in `tests/engines/clustered/fleet/test_every_route.py`, which no longer skips conflicts. Its seed 1 showed the fault.
