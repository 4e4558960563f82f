# With a sensor that is sharper than one step, misread ids became tags

**Found by** the fixer, a model, in a tester's worlds of garbage readings.

**How it showed.** With sightings of 2 mm and steps of 1 cm, half of the misreadings were kept. One put a tag 35 m from its place, with a sigma of 3 cm.

**Cause.** A misreading is known by being at another tag's spot, as odometry has it. The test allowed for the sightings' noise, and not for the odometry's.

**Fix.** Each spot's variance includes one typical step's. On MRCLAM, Victoria Park and DLR that flags 66, 0 and 1 sightings before, and 65, 0 and 1 after.

**What the fix broke at first.** A tester, a model, stated a sigma of 1 m for height. Every spot was then too rough to compare, and up to 48 misreadings were kept. So a step now widens a spot to 10 cm at most.
The three data sets were counted before that.

**Tests.** `test_misreadings_by_a_sensor_that_is_sharper_than_one_step_make_no_tags` and `test_a_rough_axis_of_odometry_hides_no_misreading`.
