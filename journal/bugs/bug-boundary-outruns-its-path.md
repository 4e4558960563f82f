# A boundary that has grown takes its old terms out of the belief

**Found by** reading, when separator sums were designed, and later by a tester, a model, whose peer lost 76 steps. In a test here, a robot that caught up lost 24 closures and steps.

**Cause.** A boundary side is believed whole. If its newest increment came before the sum with the path that this needs, all its earlier joints and closures were out until that sum came, and for good if the contact ended.

**Fix.** A holder keeps the last version of the boundary that it believed, a *former*, and uses it meanwhile (`sums/old_boundaries.py`). It is in the notes, so it outlasts a restart.
A robot at rest floods it if no neighbour has the missing path, so that its group agrees (`recovery/kept_boundaries.py`). See [the design](../nothing-leaves-the-belief.md).

**Limits.** A robot that is killed between an increment and its engine's next step has not noted the former. A boundary from which receipts have lifted terms gets none.

**Tests.** `test_old_boundaries.py`, and `test_but_not_while_a_robot_is_away_with_its_records`, which failed without the fix.
