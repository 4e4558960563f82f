# Late tilts hide all of an old disk's raw poses

**Found by** a tester, a model, on real processes. It came with the [fix for lost late sightings](bug-old-disk-misses-late-sightings.md).

**How it showed.** A 3D vehicle drove an untagged tunnel with a position fix every 5 m, and its tilts came 0.15 s late. It got an old disk, and was not fed again.
It said "settled", and gave none of its log's 400 poses. Before that fix it gave all of them, within 0.1 mm of the batch solution.

**Cause.** With any lateness, `Poses._last_sure` let no pin stop the sway. Without tags the sway never faded.

**Fix.** A pin of raw path stops the sway again. The robot now gives 350 poses.

**Test.** `test_late_tilts_hide_no_pose_before_an_old_disks_last_fix`.
