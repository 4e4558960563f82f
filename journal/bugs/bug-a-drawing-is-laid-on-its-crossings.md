# A drawing on another datum is moved by 20 m

**Found by** a tester, a model, with the unchanged programs.

**How it showed.** Three drives cross three crosscuts, under `join_crossings`. The drawing is saved as WGS 84 with no edit. A route that ends 3 m inside the rock then has a clearance of +2.48 m. A further shift takes the same drawing, exits 0, and hangs nine tags in the rock. In a plain T whose face has advanced, and whose branch is redrawn 1 m further on, a route gets +0.67 m instead of -0.33 m. It came with the fix for [rough datum shifts](bug-clearance-trusts-a-rough-datum-shift.md).

**Cause.** `_shift_onto` in `world/datum_shifts.py` takes whichever shift lays vertices on the most marks, however long it is. A crossing is a mark but no vertex, so a shift that lays faces on crossings can beat the true one. One junction can also be three or four of the marks.

**Fix.** Each end counts once, and a shift is 10 m at most. It must fit every end that any rival fits, and no longer just the most.

**Test.** `test_a_grid_of_tunnels_on_another_datum_stays_in_place` and `test_a_redrawn_branch_on_another_datum_moves_no_walls`, in `tests/clearance/test_crossings_and_bays.py`.
