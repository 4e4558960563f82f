# Clearance takes the side of a ramp for room

**Found by** a tester, a model, with the unchanged programs.

**How it showed.** A 1:7 ramp leaves a level drive at 20°. Where its floor is 1.2 m up, a vehicle of radius 1 m in the drive gets +1.98 m. The point 0.7 m to its side is under the ramp's floor, and gets minus infinity.

**Cause.** A `Level` in `world/walls.py` unites overlapping floors that are up to 2 m apart, and has no wall between them. A route may be only 1 m under a floor.

**Fix.** `world/ledges.py` carries a floor's edge on as a wall where the next floor is over 1 m higher. It stops only what is 1 m under its top, so the ramp stays open. Looking for low floor within the level alone made a false ledge in a spiral.

**Test.** `tests/clearance/test_doors_and_ledges.py`.
