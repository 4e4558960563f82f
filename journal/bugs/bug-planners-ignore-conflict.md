# W1, N4: planners' answers covered one side of a conflict

**Found by** the faults' tester and the maps' tester, both models, and by a model that read the code.

**How it showed.** With one prior against another, `/v1/map` gave a tag 1.7 m and `/v1/joint` 0.135 m, 24 sigmas from the truth.
Beside a wheel slip that any of ten steps could be, `/v1/relative` was 0.49 m off with a sigma of 1.9 cm. These are the calls that
planners are told to use. No fault was needed.

**Cause.** `Belief.widened` did two things: it multiplied for curvature, and added a cover in m² for conflicts. `Answers.joint` needed
only the first, as a share, and got it by widening a unit ball. So metres were read as a share, and multiplied a covariance of centimetres.

**Fix.** The two are apart (`curved` and `widened`). The belief keeps each rival as a force, so it can give the whole field of moves that the
rival would cause, and not only each node's farthest. A joint answer carries those moves through the same slopes as its covariance, poses on
summed path and the change of origin included, and adds d dᵀ / 3 for each.

- A move is a twist, so a rigid one cancels exactly in an own pose's frame. With priors 3 m or 1 rad apart, the wall ahead is still known to 2 cm.
- A finite turn moves a point by sin θ / θ of its tangent, and (1 − cos θ) / θ of that turned a quarter turn. So the positions' part is added a
  second time, turned, and is kept apart from the headings' part.

**What lost.** Adding the map's own cover to each block was ten lines. It would have been honest, but any doubt about a prior would then have put
metres on every clearance, where both sides agree to a centimetre.

**Cost.** One triangular solve for each conflict in each planner's query, and nothing where there is no conflict. Rivals' covers add, where the
map takes their greatest, so the last of ten doubtful steps has 0.8 m where `/v1/poses` has 0.3.

**A wrong guess.** The test's first failure, a χ² of 6.1, looked like a side that was missed. It was noise, but the printout showed that only eight
steps to each side of the likeliest are ever made doubtful, which is a hole of its own in screening.

**Test.** `tests/engines/clustered/fleet/test_planners.py`: rival priors in 2D and 3D, and the slip.
