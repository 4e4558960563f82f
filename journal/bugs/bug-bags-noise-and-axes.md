# A bag's steps all had one noise, and z was always up

**Found by** a tester, a model, with made-up bags.

**How it showed.** A robot that mostly stood gave its driving steps a sigma of 0.003 mm for 3.16. A north-east-down robot's drive was mirrored, and an optical one's flattened along the wrong axis. In 3D the note left out four assumed figures.

**Cause.** The drift was the median over the bag, and 2D always dropped z.

**Fix.** Each step has the largest drift of its own messages. For 2D, frames are turned by the words in their names, and a drive along z is refused.

**Tests.** `test_each_step_has_the_noise_that_its_own_messages_state`, `test_every_assumed_drift_is_in_a_note` and `test_a_flat_map_is_seen_from_above_whichever_way_z_points`.
