# Noise that lasted from look to look was not covered

**Found by** a tester, a model, after the public logs' poor coverage.

**How it showed.** With a correlation of 0.9 between a tag's sightings, 95% ellipses held 26% of the truth in `/v1/nearby`.

**Cause.** Every sighting counted as independent, whatever the residuals showed.

**Fix.** The owner measures the correlation along each track, once the odometry's errors are out (`sensors/lasting.py`). The excess goes the way of the steps' unstated noise, through terms, pieces and windows.
The audit makes an estimate of its own, and allows that width.

| correlation | true factor in variance | from the residuals' own correlation | coverage | from successive differences, beside the stated variance | coverage |
| --- | --- | --- | --- | --- | --- |
| 0.6 | 4 | 2 | 89% | 4 | 100% |
| 0.9, two seeds | 19 | 4, 4 | 80%, 65% | 21, 20 | 100%, 99% |
| 0.98 | 99 | 2 | 22% | 91 | 100% |

The first way failed because the fit takes up most of the slow noise. It still decides whether noise lasts at all.

**What is left.** This does little for the public logs. In three robots each of DLR, Victoria Park and MRCLAM, one fit showed it. Lone sightings, closures and tracks of under 16 sightings are not covered.

**Test.** `test_error_bars_allow_for_noise_that_lasts_from_look_to_look`.

**True steps that it has cost** were not reproduced. In 52 drives with correlations of 0.9 to 0.99, at 5 to 20 Hz, with plain and sharp cameras and with tags 6 or 12 m apart, none was lost. One disputed a sound tag.

A second attempt had 96 drives, in 2D and 3D: correlations of 0.8 to 0.99, positions and bearings, tags 4 to 12 m apart, with stops and turns on the spot. None lost a step, or any other measurement, and all were within 6.3 mm of the batch. Six disputed a sound tag.
At 0.99 and 5 Hz, two were 6.5 sigma off, and 11 as seen from a pose. A track's error is then nearly constant, and the fit takes up so much of it that the owner found no lasting noise. [That is mended](../as-sharp-as-the-oracle.md).
