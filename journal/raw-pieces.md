# Raw pieces that stay right without their owner

**The problem.** A piece is exact only where it is linearised. Reviews mended that in waves, and not at all once the owner was dead:
65 mm after two surveys at the end of 300 m. With the terms below the same case is 0.1 to 0.2 mm off, and nothing is revised.

## Third-order terms

The marginal cost and the full cost along the poses' gains agree to third order. So the curve and the cubic come from two more
Jacobians for each coordinate, with no solve. They are stated in sigmas of the rounded root, so one step serves them all, and the
curve absorbs the root's rounding. Each piece is then tried against its true gradient, two sigmas away in every coordinate,
and halved until it passes. In the limit it is single measurements, which are exact.

| `straight`, one prior, sigma 47 m | worst, mm | bytes a metre |
| --- | --- | --- |
| all in steps of 2^-13 | 6.6 | 34 |
| target and curve in steps of 2^-15 | 2.7 to 3.7 | 36 |

I thought that enough, on two seeds with no closures. With closures and more seeds (and the trial for bias, below) it was not:

| `straight` as it is, worst of 3 to 6 seeds | worst, mm | bytes a metre |
| --- | --- | --- |
| as above, error under 0.004 | 15 | 52 |
| the cubic in steps of 2^-15 too | 8.1 | 60 |
| all in steps of 2^-18 or finer | 5.6 | about 78 |
| coarse steps, error under 0.001 | 9.0 | 62 |
| steps of 2^-16 and 2^-15, error under 0.002 | 8.5 | 64 |
| **the same, error under 0.001, and a bias of 0.5 sigma** | 4.4 | 67 |

Rounding and the fourth order are about equal, so neither alone helps. Maps with sigmas of a metre pay for bits that they don't need,
but an owner in a local frame can't tell how floppy its map will be.

## Real odometry is biased

Victoria Park bends its pieces by up to 4.5 sigmas in every coordinate at once, since its gyro errs one way.

| trial | Victoria Park, mm | its kB | `straight`, B a metre |
| --- | --- | --- | --- |
| two sigmas, error under 0.004 | another minimum, 35 m away | 70 | 36 |
| error under 0.001 | 23 | 71 | |
| error under 0.00025 | 2 | 82 | not measured: too many pieces for the dense check |
| the last pose's error under 0.001 | 23 | 74 | 47 |
| the last pose's error under 0.0005 | 1.5 | 77 | 68 |
| also a bias of 0.5 sigma in every turn | 12 | 70 | 36 |
| also a bias of 1 sigma | 0.8 | 72 | 46 |
| single measurements only | another minimum | 91 | |

A tighter limit splits pieces that are full of tags, which no bias can bend. A trial along the bias splits only those that it can.
I took 0.5 sigma, under the tighter limit that `straight` needs. That figure was chosen on this one data set.

**Wrong guess: that a cubic is harmless far away.** It has no floor. From a first guess on DLR and Victoria Park the solver followed
it to 1e80 m. It now levels off.

## When a factor is not worth it

A factor's bytes grow with the cube of its landmarks. DLR sees five from each pose and has noise of 15 mrad a step, so nearly all of it
goes as single measurements, at 17 B each. Sightings that may be false stay in factors even where singles would be smaller, since
the judge can tell a moved tag only by its tracks. Under the tight limit a drive with 5 mrad a step fell apart into singles, and
its moved tag was lost, so a chain of up to 16 steps with such sightings may be five times as wrong.
