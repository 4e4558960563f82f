# A quiet drive hid the next one's noisy steps

**Found by** `benchmarks/small_fleets.py`, as fleet 310369.

**How it showed.** A robot's odometry was sound in its first shift, and noisier than stated in its second. It looked at tags seldom, and a pose was 9.0 sigma off.
Its sightings show that noise by only 1.4 sigma, so only the steps' jitter can.

**Cause.** Fits from before a break are pooled with the new drive's if together they show an error. The jitter of the two drives was then averaged, and the mean was too low for the new one.

**Fix.** The steps' variance is the larger of two: that of the new drive's own fits, and that of the pool. So an earlier drive can still show noise, but can't vouch against it. The pose is now 3.2 sigma off.

**Test.** `test_a_drawn_fleet_that_has_missed_the_truth[noisy steps after a quiet drive]`.
