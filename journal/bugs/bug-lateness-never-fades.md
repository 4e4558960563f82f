# One late sighting that an old disk has hides all its poses

**Found by** a tester, a model, on real processes. It came with the [fix for lost late sightings](bug-old-disk-misses-late-sightings.md).

**How it showed.** A camera's sightings came 0.15 s late, and one came 37 s late. The robot later got a backup that had that one, and was not fed again.
It said "settled", and gave none of its log's 400 poses. Before that fix it gave 341, within 0.3 mm of the batch solution.

**Cause.** `Late` paired the newest late `seq` with the greatest lateness of the whole life. So a reading that was not lost counted as if it were.

**Fix.** A state gives the last late `seq` for each power of two of lateness. The robot now gives 340 poses.

**Test.** `test_a_very_late_sighting_that_an_old_disk_has_hides_no_pose`.
