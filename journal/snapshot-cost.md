# A snapshot from nothing

**Problem.** When measurements stop, 400 robots are asked for a snapshot at once on 32 cores, so each 80 ms of CPU is a second
of settle time. Nearly every sum has changed by then, and a robot no longer solves between queries. The aim was 100 ms. We missed it.

We replayed robots' disks from 15-minute runs of 400, with no earlier belief, no decoded sums and a trimmed heap. Times are CPU
milliseconds on a shared AMD EPYC, where the same call varied by a factor of 1.5. They are the least of 7 to 15 runs.

| | before | after | peak of traced memory |
| --- | --- | --- | --- |
| belief and map from the claims: `underfold` | 158 | 112 | 48 → 27 MB |
| the same: `connected`, with 3,400 raw claims | 229 | 162 | 63 → 35 MB |
| the same: `20-fragments`, with 1,070 raw claims and 216 sums | 111 | 77 | 27 → 21 MB |
| the whole snapshot, JSON included | 292 (`underfold`) | 173 (`20-fragments`) | 56 and 29 MB |

The last row compares two disks, since the format of sums changed meanwhile. Its gain includes their quicker decoding, and
fewer raw claims.

## What each change gave

For `underfold`: 124 sums, 7,455 landmarks and 2,100 raw claims. Parts were timed under a profiler.

| change | before | after |
| --- | --- | --- |
| assemble H by rows, to places that are worked out once, from one triangle of Λ | 5.3 an assembly | 2.3 |
| our own minimum degree in place of qdldl's, with the plan above | 10.3 | 6.9 |
| landmarks' coordinates in a kernel | 4.7 a linearisation | 3.4 |
| tension in a kernel | 5.9 a factor | 1.3 |
| tension from the forces that the last step aimed at | up to 6 steps and 4 factors | 2 to 4 steps, and nearly always 3 factors |
| cross-covariances of rivals only on the elimination tree's paths | 9.7, and 15 MB | 1.2 |
| starting values without SciPy's matrices | 19 | 12 |
| closing a sum's open loops, likewise | 26 | 4 |
| laying sums out with no small arrays | 22 | 7 |
| matching tables only by the landmarks that they share | about 17 | about 11 |
| holding no linearisation that has been passed | a peak of 35 MB | 30 MB |

**Tension.** A straight step that turns a tunnel also stretches it, so the forces where it lands are mostly wrong. Those of the
linear model are the ones that will remain. After the second step, the third had been 0.1 to 8 mm, and is under 0.07.

## The last belief was no help

We had assumed that a start from the last belief is the quick case. It tests each new place by itself, so it is often slower than
the guess that the claims agree, which reads nothing but the claims.

| since the last belief | from it | from the guess |
| --- | --- | --- |
| half the boundaries are new | 1 solve, 100 ms | 1 solve, 135 ms |
| 2% of the raw claims | 2 solves, 216 ms | the same |
| 30% of the sums, as after a heal | 4 solves, 365 ms | the same |

So the guess now comes first wherever sums give the map its shape, and equal claims give equal digits. One run had seen a restart
change a variance by 0.95%. We did not reproduce that: on three disks, 27 different histories agreed to 4 µm and 0.001%.

## Doubt costs solves, and not a cold selection

The cold selection lets 400 priors and 125 surveys in a few at a time, which takes 25 to 57 solves whatever is in doubt. The guess
gave way to it for any closure behind a wide gate, any rival, any test near its limit and any failing prior. The first three it
now settles with the cold selection's own last steps. A prior is refuted at once if twice as many others hold its body.

| three disks, spoilt at random | cases | cold | now | same rejections |
| --- | --- | --- | --- | --- |
| up to 30% of raw claims gone, and 3% of closures false | 42 | 1.0 to 3.5 s | 0.1 to 1.0 s | all |
| one or five priors 1 to 300 m wrong | 9 | 2.0 to 3.5 s | 0.2 to 0.6 s | all |

A failing step, a tied vote, plausible drift or a loop that is half a radian open still means a cold selection, of about 2.5 s.

## Public sets

**MRCLAM** has 20,000 lone sightings, and odometry that ends radians out. The judge refused 566, and we took that for long tails.
They were whole turns in the paths, which no step undoes. With every sighting in from the start, the cost was:

| start | cost | cost once the worst are out |
| --- | --- | --- |
| odometry | 28,404 | over 17,700 |
| six rounds of rotations and positions by turns | 27,510 | |
| rotations as complex numbers, with positions, in one linear solve | 20,748 | 14,656 |
| the same with plain matrices, which also works in space (chosen) | 20,845 | |

The judge now refuses 18, in 3.3 s where it took 11.4. Owners refuse some 60 more before they publish.

**cubicle** threw out a run of closures, let its members try again, and so solved the same two states four times each. Keeping the
last state, and making no factor with tension after a rough solve's first step, took it from 11 solves to 6, and 11.4 s to 5.4.

Both are now on the edge of the 30 s, with five robots on four busy cores: MRCLAM settled in 24.6 and 35.2 s, and cubicle in 26.5 and
32.8. Every query is still a cold selection, and it holds up the robot's own steps while it runs.

## No least cost

An overloaded robot's belief raised `LinAlgError` even after the rounding of sums had been mended. The cause was the same: one
raw term from before, with a 0 on its diagonal, among 16,000 claims. A spring on each lost pivot let the next ones run away to NaN.

Testing each table as it arrives can't do, since an amendment may be indefinite by right. So a negative pivot now holds its slot
still, and the table that curves down most along that direction is left out. It costs a clean mine nothing. Of 1,600 small mines
with one table spoilt in ten ways, none raises or gives NaN. A table that is definite but absurd is still believed, and may
leave a solve unconverged.

## What didn't help

- Anderson's extrapolation of the last short steps saved one step in two cases of seven. The fault was in the tension.
- The block solver for the Laplacian of starting values was slower than qdldl, 6.8 against 5.6 ms. A scalar one takes 2.9.
- Plain minimum degree made 5 to 13% more fill than qdldl's order on the dense pose graphs. Counting the newest clique at half
  weight saved 13 to 31% of their operations; at full weight it cost the mine 6%.
- Page faults are 1.8 µs each, or 14 ms of a snapshot. Mapping the pages in one call saves a tenth of that, and huge pages were slower.

## What is left

It is spread thinly. Roughly: reading and laying out the sums (45 ms), flat arrays (13), matching and starting values (17), the solve
(35), its tests (15), the map (9), own path and poses (12), the evidence (8) and JSON (7). In the plane, five ninths of each block
of L is padding.
