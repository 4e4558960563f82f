# An old disk gives poses whose late sightings it has lost

**Found by** a tester, a model, on real processes.

**How it showed.** A robot posted four sightings in five 10 s late. It then got an old disk, and was not fed again. It said "settled", and its evidence had the whole drive.
Its poses were up to 46 mm and 7.3 mrad from the batch solution. With no late sightings they were within 0.4 mm.

**Cause.** By reading, `Poses._last_sure` leaves out only the poses that are correlated with the log's last one. A lost sighting may belong to any earlier pose, which is then worked out without it.

**Open.** `test_an_old_disk_gives_no_pose_whose_late_sightings_it_has_lost` in `tests/verdicts/test_late_and_odd_posts.py` is an expected failure.
