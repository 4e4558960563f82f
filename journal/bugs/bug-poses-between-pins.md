# Poses between frequent pins were 11 cm off, and "settled"

**Found by** the tester of plain use, a model.

**How it showed.** One robot with a rough position fix every second, a lidar, and a second sensor that is sharp one way and rough the other. The map was
right to 0.2 mm, but `/v1/poses` had up to 109 of 600 poses over 1 cm off, at worst 115 mm and 10 mrad, with 0.95 of the batch's sigma. `/v1/joint` was right.

**Cause.** A stretch between two pins is linearised at the best fit of its own few measurements, which may put a tag metres from where the map has it. It was
fitted afresh only if its gains then moved a *pose* by 10 cm. But the tag's offset lies along the sighting's rough direction, where the gain is nil, and the
error comes from the curvature that turns it into the sharp one.

**Fix.** Each tag's offset is squared, and weighed by the whole of its gain. A stretch is fitted afresh if that can come to 1 mm or 0.1 mrad. The tester's
three cases that have a reference are within 0.3 mm.

**Cost.** More stretches are fitted afresh in each answer. After two minutes, that was 2 of 149 in `underfold` (12 robots) and 4 of 36 in `levels`, and none before.

**Test.** `tests/engines/clustered/fleet/test_poses_between_pins.py`.
