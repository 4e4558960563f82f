# An export was torn by two datum shifts, and did not say how rough they were

**Found** from public reports. From PSAD56, Arc 1950, Arc 1960 and NAD27, PROJ rates its shifts at 17, 41, 15 and 12 m, and the export said nothing. On PSAD56 a leg of 10 m across 26° S came out 14.1 m long.

**Cause.** A PROJ transformer is a list of shifts, from which it chooses anew at every point.

**Fix.** `Way` lets PROJ choose once, and keeps the operation that it used. An export chooses at the portal, so all its layers agree, and so do a mine's later exports. A drawing that is laid on another datum gets one shift too.
The operation's name and accuracy go into the GeoJSON, and beyond 1 m into a note and the CSV.

**What lost.** An area of interest only shortens PROJ's list, which it still tries point by point. Widening the ellipses would be wrong, since the shift moves the whole map, and no clearance changes.

**Test.** `test_one_datum_shift_serves_a_map_that_lies_across_two_shifts_areas`.
