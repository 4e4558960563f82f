# Clearance reaches past the face of a short bay

**Found by** a tester, a model, with the unchanged programs.

**How it showed.** A heading of 10 m leaves a drive of 4 m at 30 degrees. Opposite it is a bay, whose face is 3 m from the junction. A route that ends 0.6 m behind that face has a clearance of +0.79 m. It had -0.56 m before the fixes for far walls, and still has that without the heading.

**Cause.** `_far_walls` in `world/slabs.py` opens the far wall along the whole reach of any arm that goes through it, however short that arm is. The corner of the heading is then floor within that strip.

**Fix.** The strip ends a metre along that arm, whose own slabs give the rest.

**Test.** `tests/clearance/test_crossings_and_bays.py::test_a_slant_heading_gives_no_room_behind_the_face_of_a_bay`.
