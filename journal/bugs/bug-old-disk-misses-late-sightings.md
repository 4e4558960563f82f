# An old disk gives poses that lost late sightings would move

**Found by** a tester, a model, on real processes.

**How it showed.** Most sightings were posted 10 s late. The robot then got an old disk, and was not fed again. It said "settled", with poses 46 mm from the batch solution of its evidence.

**Cause.** It left out the poses that move with the last one of its log, as if all that it had lost lay beyond that. But the lost sightings were of its last hundred poses.

**Fix.** Each life says in its state by how many poses its sightings and tilts have been late, and the last `seq` of any, for each power of two. A short log leaves out that many more. Going by the lateness in its own log would need no new field, but would miss a delay that began after the backup.

The first version gave no pose at all in two cases, which another tester found. It kept one figure for a whole life, and it let no pin of raw path stop the sway.

**Cost.** A few bytes in the states of a robot with late readings. One very late sighting that is lost hides as many poses until the log is posted again. States of earlier releases lack the field.

**Test.** `test_no_pose_is_given_that_lost_late_sightings_would_move`.
