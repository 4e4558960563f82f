# Trying to break tilts, calibration, `supersedes` and the newest poses

The measurements were made by hand from the interface, without the generator. In virtual time the audit judged each snapshot, `/v1/pose` and `/v1/robots`
during the drive and at rest. In the first three rows it did so also with a kill, a wipe, lost notes or an isolation. Most drives were 30 m long, with one seed.

| tried | cases | wrong |
| --- | --- | --- |
| tilts, with a prior and without: ramps, roll at π and through it, two on every pose, late, with `information`, no tags, 6,000 km out with ids above 2⁵³, backward steps, sigmas from 1e-5 to 0.5 | 32 | 3, all near the vertical |
| single priors, late priors, breaks, pose graphs, tilts on some robots, a false first tilt, 150 m drives | 22 | 0; a fleet that has only a `start` lists no evidence |
| `supersedes`: three ranks, false, in conflict, back to the first value, on an unseen tag | 9 | 0 |
| `supersedes` in conflict or on a tag in two places, read again after a wipe and a restart | 6 | 0 |
| pitches from 1.4 to π/2 | 20 | 7, all at 1.53 or more |
| tilts in degrees | 4 | with a prior all are rejected. Without, one is kept, and once the audit could not solve that |
| three real processes: bad queries and measurements, a tilt first, long polls, restarts, wipes, isolation | about 50 calls | 0, read by eye |
| `stations.*` at and beyond their limits; a real control room, wiped while every vehicle is dead | 11; 1 | 0 |

## Tilts near the vertical

Up to a pitch of 1.5 rad all was right. At 1.53 a sigma was 0.97 of the batch's, at 1.55 it was 0.90, and on a drive that pitched up through the vertical it was 0.39 for a while.
Settled means were 5 to 32 cm from the batch at 1.55. At π/2 the audit often can't solve either. The likely cause is that roll's slope grows as tan(pitch), so that a
milliradian changes a tilt's weight by a tenth, and a linearisation that is kept goes stale. That was not confirmed.

## A bias that has not shown

Three robots each drew 1% and 0.1°/s, and drove for 60 s at 1.5 m/s on ground of their own, from a prior. Tags were 8 m apart, and then ended.

| tags for the first | last poses inside their 95% ellipse | worst, in sigmas |
| --- | --- | --- |
| 60 s | 59 of 60 | 3.3 |
| 40 s | 60 of 60 | 2.4 |
| 25 s | 49 of 60, and 55 of 60 on other seeds | 4.7 |
| 10 s | 40 of 60 | 14 |
| 0 s | 5 of 60 | 28 |
| 25 s, with sound sensors | 57 of 60 | 3.6 |

This is the price of not widening sound fleets ([calibration](calibration.md)): until tags show a bias, only a prior on it could cover it.
A first trial with three seeds covered 80% even among tags. Twenty other seeds did not bear that out, since the poses of one drive miss together.
A first test with 0.2°/s passed with 10 s of tags, so the test draws its errors.

The first has since been [mended](tilts.md#near-the-vertical), and the second is a [limit](limits.md).
