# Raw path with a noisy gyro ended 12 mm off, and "settled"

**Found by** the lead, a model, in fault-free virtual mines with randomly drawn sensors.

**How it showed.** Three robots with 10 mrad of noise in each step map 2 km, with sigmas of up to 8.7 m. Nothing is summed, and one tag was 12 mm from the batch.

**Cause.** With such a gyro, pieces have 3 to 10 steps. We compared each one's gradient at the batch solution with the true one: three of 277 made the whole error, and the worst were 0.02 sigma off.

- A piece was expanded about its own best fit. It holds a few of each tag's sightings, so the map moves it by a sigma in every coordinate, and the error goes with the cube of that.
- It was tried in two random directions. Nearly all its curvature lies in one, so halving went on until a piece passed by luck.

**Fix.** A short piece is tried where its cubic is largest. If it passes, it is expanded again where a fit with 24 more poses on each side puts it. If that fit disagrees with it, as on a tag that has moved, the first expansion stays.

| seeds 613 to 616 | error at the batch, rms, in sigmas | sightings in factors |
| --- | --- | --- |
| before | 0.0022 to 0.0038 | 1,030 to 1,120 |
| the strict limit for all pieces | 0.0002 to 0.0004 | 30 to 70 |
| expanded with the path around | 0.0003 to 0.0017 | as before |
| **and tried where it bends most** | 0.0001 to 0.0004 | 1,470 to 1,690 |

Seed 613 is now 0.5 mm off.

**What failed.** The strict limit alone mends the means, but leaves the judge no tracks. In 15 small mines with two moved tags each, it lost one dispute, disputed one wrong tag, and rejected 345 true
measurements against 92. With the fix all 30 are disputed (28 before), and 75 are rejected.

**Cost.** One more fit and expansion for each short piece. Those 15 mines sent 5% more bytes, and at most 21% more, since a factor is larger than its measurements. No format changes.

**Test.** `test_raw_path_with_a_noisy_gyro_ends_within_a_centimetre`.
