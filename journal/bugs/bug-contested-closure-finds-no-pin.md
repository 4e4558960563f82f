# A closure to a contested id found no pin in a relic

**Found by** a model, in a seeded test for [another bug](bug-outcasts-pin-displaces-the-first-drives.md). A peer's closures to the first drive left the map in 14 of 42 fleets, and in 5 on the code from before the fixes to renames.

**Cause.** As the robot meets the fleet, its new life pins the same poses, and is then cast out. So the first drive's pins are left only as relics. The belief that tests contested closures has none of them,
so nothing named those pins, and it took no relic for them. On raw path it also took the oldest cut, which has the fewest pins.

**Fix.** That belief is given the closures' poses as pins. If some are still absent, it tries the newest cuts first, and keeps that choice if it brings more pins and lacks nothing.
The first part cured the 5 summed fleets, and the second the 9 raw ones.

**Test.** `test_what_an_outcast_shared_of_its_backup_costs_the_first_drive_no_closure`. **Cost.** At most one more choice for each belief, while closures are contested.
