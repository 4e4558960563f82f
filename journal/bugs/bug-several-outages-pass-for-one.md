# Several wheel faults in one piece passed for one long outage

**Found by** a tester, a model, on real processes.

**How it showed.** With a spin or a stand every 2.5 s, a fleet had not settled after 50 s, and a control room's poses were up to 168 s old.

**Wrong guesses.** The nested searches were blamed first, and then the drafting of pieces in each solve.

**Cause.** Each of screening's explanations has one fault of odometry. With several in view, the best was one outage from the first to the last, with up to 300 steps.
Each pose between them became a frame of its own, held by lone sightings. Halfway through the drive a belief had 9,469 claims and took 20 s. And each such pose estimated the calibration again.

**Fix.** The drift of the tags' reckoned places shows where odometry is sound between two faults, and the first fault is judged without what follows. The poses of one outage share one calibration.
The last belief has 3,832 claims, and takes 0.9 s. Real robots settled in 7, 8 and 8 s on three seeds.

**What failed.** With only the first such place tried, the edge of an earlier spin hid the next two. Without the gyro's noise in that drift, one robot of MRCLAM's set 7 had 98 sightings rejected in place of 12.
With it, two robots' counts are as before.

**Tests.** `test_the_true_steps_between_outages_are_kept` lost 46 to 144 true steps in three of its first four seeds. `test_a_slippery_floor_keeps_solves_short` counts the work.
