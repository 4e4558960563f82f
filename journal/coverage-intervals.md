# An honest interval for coverage

**Problem.** "95% ellipses hold the truth 95% of the time" needs an interval, and a sweep scores thousands of
points. But they are far from independent: linked robots hold the same map, and when the map has drifted its
landmarks miss together.

Forty seeds of `demo` with 4 robots and a 20 s shift, clustered engine, settled:

| method | coverage | 95% interval |
| --- | --- | --- |
| binomial, over 5,587 points | 95.9% | 95.4 to 96.5 |
| **resampling whole seeds** | 95.9% | 94.2 to 97.4 |

The binomial interval would have proved the promise, and the data don't. So `driftmap sweep` resamples seeds, and a single run's
coverage judges nothing. The price is that few seeds give too narrow an interval, as a rare bad run
may not be among them.

## Exact covariances are not enough

The example engine's covariances equal the batch's over its evidence to eleven digits, and we expected it to be a
control at 95%. It covers 92.4% (90.7 to 94.1). It picks the sighting with the smallest stated variance, which
depends on the measured range, so most likely it picks errors too; we did not isolate that. Either way, a sigma
ratio of 1 does not imply calibration, and the sweep reports both.
