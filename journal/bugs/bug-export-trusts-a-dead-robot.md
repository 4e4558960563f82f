# `export` trusts the stale disk of a robot that died in mid-drive

**Found by** a tester, a model. Robot 1's prior is 30 m wrong, and it disputes a moved tag. It takes five more steps out of range, and is killed.
Surveys on robot 0 then refute the prior, and end the dispute. The export has that tag, and robot 1's whole path, 30 m from the fleet's map, in the
mine's frame. Without the five steps it is right.

**Cause.** `is_outdated_by` in `fleet/results.py` holds only if the best robot has all of a disk's evidence. A robot that dies while it drives has
some that it never shared, so it is solved alone, and its dispute comes first.

**Fix.** A robot that is read from its disk, and lacks some of the best robot's evidence, is started again beside a copy of that robot's disk, in virtual time. The first fix, above, did so only for a strict subset. Leaving stale paths out would have been shorter, but loses a retired vehicle's whole drive. The cost is up to three starts in place of one, for each robot of a fleet that was stopped in mid-shift.

**Tests.** `test_the_path_of_a_robot_that_died_in_mid_drive_is_exported_where_the_map_is`, and `test_what_the_fleet_learns_after_a_robot_stops_moves_its_path_and_ends_its_dispute`.
