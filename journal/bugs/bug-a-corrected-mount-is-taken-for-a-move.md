# Drift makes a corrected mount pass for a moved camera

**Found by** a tester, a model, with the unchanged programs.

**How it showed.** The stated mount of a camera is 0.1 rad wrong. It is put right on `/tf_static` during the first lap of a ring, with no tag in view, and the odometry drifts by 0.1 degrees a second. `convert` keeps the wrong mount for the first lap and gives no note, so 53 of 109 sightings are up to 0.72 m off. All were right when the last mount held for the whole bag.

**Cause.** `_steadier` in `formats/bags/drive.py` takes the reading in which tags jump least in the frame of the odometry. A jump across a whole lap counts as much as one between two pictures, so the sign of the drift decides.

**Fix.** Only jumps across the change, between sightings within 10 s, decide. With none, the bag is refused as ambiguous.

**Test.** `tests/formats/test_sound_bags_with_busy_trees.py::test_a_corrected_mount_is_no_move_though_odometry_drifts`.
