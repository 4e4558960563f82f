# On an old disk that is not fed again, `/v1/pose` ignores every solve

**Found by** a tester, a model.

**How it showed.** On real processes. A vehicle's folder is copied after a kill, 32 s into a drive of 60 s among tags. After the drive it is put back on that copy, and nothing more is posted.

- It starts out of reach, is asked for `/v1/pose`, and then meets two peers whose priors show that its own is 3 m wrong. It says "settled", and `/v1/poses` is within 5 cm of the truth.
  `/v1/pose` was still 3 m and over 50 sigma off 15 s later, on two seeds.
- It starts in reach, and all is true. `/v1/poses` ends at pose 302 in `"mine"`, and `/v1/pose` gives pose 319 as `[0,0,0]` in `"robot:0:319"`.
- In one random run the settled pose was 25 mm and 1.7 mrad from the batch, and 6.5 times too wide.

The first two are right if the rest of the log is posted again.

**Cause.** The belief leaves out a short log's last poses, but `Back._fix` asks for just the newest, so each fix is empty. `Reckoner.fix` drops an empty fix and keeps the one before.
If it is the first, `_from_fix` makes the pose the origin of a new frame.

**Fix.** Every fix replaces the last, and an empty one gives 404. So the call withholds the same poses as `/v1/poses`, until the log is posted again.

**Tests.** `test_the_newest_pose_on_an_old_disk_stays_in_the_mine` and `test_and_follows_the_news_that_its_prior_was_false` in `tests/engines/clustered/fleet/test_recorded_finds.py`.
