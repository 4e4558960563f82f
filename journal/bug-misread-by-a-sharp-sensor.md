# With a sensor that is sharper than one step, misread ids became tags

**Found by** the fixer, a model, in a tester's worlds of garbage readings.

**How it showed.** With sightings of 2 mm and steps of 1 cm, half of the misreadings were kept. One put a tag 35 m from its place, with a sigma of 3 cm.

**Cause.** A misreading is known by being at another tag's spot, as odometry has it. The test allowed for the sightings' noise, and not for the odometry's.

**Fix.** Each spot's variance includes one typical step's. On MRCLAM, Victoria Park and DLR that flags 66, 0 and 1 sightings before, and 65, 0 and 1 after.

**Test.** `test_misreadings_by_a_sensor_that_is_sharper_than_one_step_make_no_tags`.
