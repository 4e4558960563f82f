# Unsurveyed beacons had error bars of a kilometre

**How it showed.** A robot stands and then drives 4 m, with ranges alone to four beacons 18 to 62 m away. The audit called their error bars 23 times too wide, and the recording has no truth.
By the time we looked it was 550 times, and the poses 390 times. The marked test had hidden that, since it failed with the same words.

**Two causes.**

1. [The cover](../one-cover.md) searches every log with ranges alone. Its own fit took undamped steps along a beacon's arc, whose sigma is 100 m, and ended with a χ² of 35,000. So it blamed a sound prior, and covered a world without it.
   A tag with ranges alone is now damped in every step, as the first pose is. The worst pull is then 7, where the gate is 42.
2. A tag's other places were covered one on top of another, and one beacon had five that were nearly the same. Each also took the covariance of the nearest landmark as that of the map there, though that was another beacon on its arc.
   The cover is now the least that holds each place, and such a landmark doesn't speak for the map.

| widest sigma of each beacon, m | | | | |
| --- | --- | --- | --- | --- |
| the batch | 84 | 6.9 | 3.9 | 112 |
| before | 1,312 | 1,294 | 1,291 | 1,303 |
| without the first cause | 237 | 92 | 21 | 177 |
| without both | 132 | 25 | 21 | 177 |

What is left covers the mirror images, and the audit passes it.

**A truth for it.** We took the recording's steps as true, hung its beacons on drawn bearings, and measured again. In 30 such drives the worst beacon is 3.6 sigma off, and the worst pose 3.3.

**Another minimum.** In one of those 30 (seed 13), robot and audit ended 69 m apart, and the audit's χ² was lower by 2.3. Three beacons had to change sides together.
One of the three falls back if it is flipped alone, so it did not count as tied, and no set of tied beacons had it. Among up to five such beacons, of which two tie, every set is now tried. No set is tried twice from one start, which pays for that.
Among more beacons the search is still only over those that tie, and over rows of them.

**Far round its arc.** In seed 79, robot and audit agree, and every flip falls back to one minimum. A beacon is 33 m round its arc of 24 m radius, which is four of its sigmas along the arc, but was 19 of its ellipse's.
The arc's sag was taken from the beacon's variance with the poses held still, which gave a sigma of 4 m. But a path of 4 m bends to suit its beacons, and the sigma from a pose that sights it is 7.7 m.
The sag was also one for three sigmas, and it grows with their square. Now the arc is covered like any other rival, as far round as it ties, and by the variance from that pose.

| | seed 79, sigmas | seeds 100 to 399: the worst | over 4 sigma | in their 95% ellipses | median sigma, m |
| --- | --- | --- | --- | --- | --- |
| before | 19.0 | 4.7 | 2 | 96.9% | 19.6 |
| now | 2.9 | 3.7 | 0 | 99.3% | 24.9 |

By arithmetic, the right variance alone would have left seed 79 at nearly six sigma. The same landmarks count as loose as before, so no other answer changes. Nothing more is sent or kept.

**Left.** In seed 65 the robot has a lower minimum than the audit's first, and poses 1.84 times as wide as the batch's. It was not traced further.

**Tests.** `test_a_short_drive_among_unsurveyed_beacons_passes_the_audit` and the next.
