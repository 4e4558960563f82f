# Summing once in a floppy map

A term is linearised and rounded once, and a closure's term has no Λ. Each moves the map by some share of its own sigma.
The promise is 1 cm, and sigmas reach 2.5 m in `underfold`, 8 m with sparse tags and 54 m in `straight`.

`benchmarks/accuracy.py` found the errors: 8 robots for 4 minutes, two apart and one dead. Its first 20 shifts had seven over
the limit, and one that raised. Figures below are the worst distance from the batch in one shift, unless they say otherwise.

## Where the error was

We expected the path's linearisation. Turning one thing off at a time showed the closures:

| | sparse tags, seed 0 | `untagged`, seed 0 |
| --- | --- | --- |
| as built | 30.6 mm | 14.5 mm |
| Λ not rounded | 31.7 | 15.5 |
| every closure promoted | 6.1 | 0.8 |
| nothing summed | 0.45 | 0.09 |

In `levels` seed 4, with Λ not rounded, promoting every closure took 19.5 mm to 2.6.

Then each closure's force was compared with its force at the batch solution, and weighted by the batch's own response of the
worst landmark. The usual force is 0.03 sigma off. The bad ones were 0.2 to 0.6 off, and of three kinds.

## Closures

[One rule](promotion.md) has since replaced the limits on closures in this file.

**Beside a pin.** A prior dragged its pose as if no closure held it. A conditional now carries the closures' stiffness,
S − Spc (2 Scc + Λ⁻¹)⁻¹ Scp, which costs no bytes. With a limit of 0.04 on the strength below, that took 20 robots of `underfold`
from 4.1 to 0.5 mm, and `untagged` seed 0 from 14.5 to 2.2. The two were not measured apart.

It is not enough in a run's first second, where the two ends lean on different tags. `_MOST_ON_PINS` went from 0.1 to 0.02:
`levels` seed 1 from 72.6 to 5.0 mm, and seed 4 from 13.4 to 10.2. It promotes about one closure for every two robots, once.

**On loosely held poses.** The strength is a pose's variance given the landmarks, over the closure's.

| limit | `untagged`, seed 3 | sparse tags, seed 2 | promoted in `underfold` |
| --- | --- | --- | --- |
| greatest share 1 | 25.4 mm | 32.9 mm | none |
| mean share 0.04 | 1.5 | 2.5 | 0.3%, at blind ends, where nothing lies beyond |
| mean share 0.1 (chosen) | 1.0 | 4.4 | none of 22,000 |

**Where the tags' shape is loose.** In space, two robots that drive a new tunnel together hold its twist through hundreds of
ordinary closures, each 0.1 sigma off. Neither limit above singles them out. The variance that a pose has from the shape of
its named tags does: 0.001 of the closure's in the plane, and 0.02 to 0.03 in space (medians). It includes what the sums
know, so it falls as a place is driven again.

| `levels`, seeds | 2 | 3 | 5 | 6 | 8 | promoted | sent | CPU |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| without it | 16.2 mm | 19.2 | 23.2 | 8.9, 1.2 mrad | 25.5 | 2 to 6% | 0.6 to 1.6 MB | 27 to 42 s |
| letters 8 to 32 times as fine | | 13.4 | 21.5 | | 27.4 | the same | 3% more | |
| mean share 0.035 | | 4.4 | 23.2 | 5.8, 1.3 mrad | 14.8 | 3 to 10% | | |
| shape share 0.02 | 4.3 | 3.1 | 6.9 | 5.8, 0.6 mrad | 5.4 | 40 to 75% | 2.1 to 5.4 MB | 49 to 103 s |

Fresh seeds showed that 0.02 is not enough in space: seeds 21 to 24 were 70.1, 8.6, 11.6 and 9.7 mm off. With every closure
promoted, seed 21 was 2.4 mm off, and sent less, since there were no letters. So the limit in space is 0.002, which promotes
nearly every closure until a place has been driven many times. Seeds 21 to 23 are then 2.4, 5.3 and 6.3 mm off, and
the path is still summed.

That is a high price, and a large fleet in space pays it for all new ground. In `underfold` 4 of 3,079 closures are over the
limit in the first 4 minutes. The cure that we did not build is a Λ in such a closure's term, which needs the peer's gains in
the answer, and a bound against crowds. A probe from the realised force, ηᵀ Σ η, was small for several of the worst closures.

## When path is summed

An error in heading has whatever lever is added later. The first robot at a portal sees a small stiff map, and the whole
mine then hangs from what it summed.

| rule | sparse tags, worst of 8 seeds | `straight`, 12 robots |
| --- | --- | --- |
| sigmas under 2.5 m within 300 m | 6.9 mm | 30.7 mm |
| and most of the known map too; with no prior, only after 20 s, when peers' pieces have come (chosen) | 1.2 | 2.3, with the finer pieces below |
| nothing summed | | 9.3; 4.8 with raw pieces 3 bits finer, for 2% more bytes (chosen) |
| release 0.2's engine | | 174 |

A record in which a living owner corrects its terms' gradient was not built. With these rules the errors did not call for
one, and a dead owner can't send it. A fleet with no prior and no survey sums nothing.

## Rounding

The terms of 36 robots of `underfold` for 4 minutes, rounded again and solved. The share is the error over the landmark's
sigma, as an RMS over those above 0.1 m. A dead end of 2.5 m can afford about 1 in 1,000.

| bits: known ground, new ground, weak rows | B a landmark | worst | share, in 1,000 |
| --- | --- | --- | --- |
| whole numbers only | 31.7 | 0 | 0 |
| 10, 12, 9 | 25.5 | 0.08 mm | 0.15 |
| 10, 10, 7 | 23.4 | 0.20 | 0.38 |
| 8, 10, 7 | 22.9 | 0.36 | 0.61 |
| the same, and lengths 2 fewer (chosen) | 21.7 | 0.43 | 0.62 |
| the same, and lengths 4 fewer | 20.8 | 2.02 | 2.36 |
| the same, and angles 2 fewer | 21.7 | 1.22 | 1.37 |
| 6, 10, 7 | 22.7 | 0.47 | 0.79 |
| 8, 8, 7 | 21.5 | 1.14 | 1.07 |
| 6, 6, 5 | 20.0 | 2.53 | 3.91 |

## Errors that were not numerical

The largest were of structure. A sum that only a flooded term tied to the rest waited for ever. And in space two bodies
that share two tags share a length, so their rows could not be parted: they became one amendment, the bodies were left
with nothing, and tags were missing or 0.8 m off. `sums/splitting.py` shares such a row out.

**Beside raw path.** With the limit at 0.1, 7 of 100 fresh `untagged` seeds failed, by up to 74 mm. A loosely held pose is
harmless at a blind end. At the mouth of an untagged tunnel, a hundred metres of raw path hang from its heading.

| change, by itself | seed 1013 | 1025 | 1027 | 1078 |
| --- | --- | --- | --- | --- |
| none | 60.4 mm | 29.7 | 36.0 | 74.5 |
| raw pieces ten times as exact | 60.3 | 29.6 | 39.9 | 74.6 |
| every revision of a conditional published | 60.2 | 19.1 | 36.0 | 74.5 |
| limit 0.04 | 1.0 | 25.9 | 1.6 | 16.0 |
| limit 0.025 | 1.0 | 7.3 | 0.7 | 1.7 |
| limit 0.025 only beside raw path (chosen, since it spares blind ends) | 0.8 | 7.3 | 0.7 | 1.1 |
| nothing summed, for 2 to 3.4 times the bytes | 0.03 | 0.03 | 0.05 | 0.05 |

On 100 fresh seeds none then failed, and the worst was 7.6 mm. Seed 1075 had another cause, which is in [sums.md](sums.md).
