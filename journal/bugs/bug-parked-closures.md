# Closures made at a stop turned the tunnel that the robot then drove

**Found by** the tester of the core under faults, a model.

**How it showed.** A robot stops beside another, has eight true closures on its last five poses, and later drives 300 m into new tunnel. The far tag was
21.7 mm from the batch, and "settled". With no stop it was 3.4 mm. Three of 27 seeds were over 1 cm.

**Cause.** A pause issues the path to its last pose, and the closures there are agreed at once. The rule for promotion weighs what the tags' shape may
still do to a pose, and at the tip that is almost nothing. It did not weigh what the robot's own next sightings would do. They move the pose, the frozen
force is then wrong, and the new tunnel hangs from that turn.

**Fix.** At a tip, all that holding the last pose would take from the closure's pose counts as still to come, and the turn that it passes on is weighed as
beside raw path. The tester's case is now 1.5 mm, with all eight promoted.

**What is left.** That is weighed only where the robot's last solve has no tag ahead. A robot that stops on known ground, within a few metres of
a side tunnel that nobody has driven, and then takes it, still has the bug. Weighing every tip would promote about 350 closures when the main job's 400 robots
stop, which we reckon at 10 s of the 30. We did not run that.

That was mended later: see [closures under a lever](bug-closures-under-a-lever.md).

**Cost.** 24 robots of `underfold` for 100 s promoted 26 closures, and 25 before.

**Wrong guesses.** Our first test had both robots drive up together, at half the speed, and was only 1.8 mm off without the fix. It takes a peer that
has seen little of the place.

**Tests.** `tests/engines/clustered/fleet/test_parked_closures.py` (5.2 and 8.7 mm without the fix). Two tests on the bench had closures at a tip with no map; they now
have one that goes on, and assert what they did.
