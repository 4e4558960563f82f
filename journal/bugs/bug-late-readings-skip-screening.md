# A late sighting or tilt on raw path was never screened

**Found by** a tester, a model, for sightings. The seeded test below then showed it for tilts.

**How it showed.** A sighting that was 12 sigma off came 17 s late, and a closure then named a pose of the same raw piece. The sighting was used at full weight, and an exact repeat beside it counted twice.

**Cause.** `Planner.restate` rebuilt a piece from all that the store had for its poses. Only one of its six callers had screened those poses first. The others cut a piece at a new pin, state a calibration or reject a step.

**The rule.** A record states only what was issued before, or what its caller has just screened.

**Fix.** `restate` takes the ranges that were screened, and leaves every other unissued reading for its own turn. Screening before each cut was the other option. It would have had to be remembered by every caller.

**Test.** `tests/engines/clustered/fleet/test_counted_once.py`. It tells every kind of measurement on time, late and twice, in 2D and 3D, on raw and summed path. Three of its first four seeds failed.
