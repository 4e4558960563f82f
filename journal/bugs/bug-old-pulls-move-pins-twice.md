# In 3D, an upgrade with a robot gone ended up to 35 mm off

**Found by** the tests of the upgrade, when the fixes to 3D and to the upgrade first ran together.

**Cause.** 3D path had just become raw. On raw path an owner shifts its pins by the forces of closures, since no record
says so. But a pull of 0.2.0 pushes the pins that it names by itself, so those moved twice. Summed path had had the same mistake,
and only there had it been mended.

**Fix.** Each pull's shift is taken given the pins that it pushes (`answers/raw_forces.py`). Leaving such pulls out would have
missed the ends of the new pieces, which no old record names. The worst pose is 1.2 mm off.

**Cost.** One small fit for each kept pull, in a query.

**Test.** The 3D cases of `test_robots_that_never_return_stay_in_the_map_with_their_closures`.
