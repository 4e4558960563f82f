# N8: the end of a long dead end was over 1 cm off

**Found by** the reader of the code, a model. The lead, a model, met it again with random honest sensors.

**How it showed.** One robot, one prior, 2 km of straight tunnel, no fault. Five of six seeds ended 12 to 26 mm from the batch, and "settled". The sigma
there is 43 m, so 1 cm is 5 µrad at the portal. With a rough gyro and tags 14 m apart, 150 m were enough for 17 mm.

**Wrong guess: the sum's one linearisation.** We took each term's gradient at the batch solution and compared it with the true one. The gap was 0.00005 of a
sigma, or 0.1 mm in 600 m. Then we printed the error in heading tag by tag. It was a random walk, with its large steps wherever summed path meets raw path,
which in this drive is every 60 m. There were four causes, of about one size. That is why each earlier try had only moved the length at which it failed.

| cause | fix |
| --- | --- |
| A pin's conditional was linearised where the summed path alone puts it. Its terms had been linearised with the path beyond, which pulls that pin by a sigma or two | it is fitted with that path, and keeps that shape when its closures' forces change |
| That pull times the rounding of the conditional's root is a false force on the tags | 17 bits, not 13, at such pins only |
| A joint ended where its hold had faded to 1e-3 | 1e-4, for joints and those pins |
| A sum's η is rounded by 0.7 µrad an angle | 6 more bits for the angles of one pass, fading to none at 32 passes |

| seeds 1 to 6 | at the end, mm |
| --- | --- |
| the first fix alone | 26, 10, 10, 24, 19, 5 |
| all but the first, with 4 more bits | 4.3, 5.6, 11.9, 4.1, 2.8, 2.8 |
| all but the third, with 4 more bits | 16.5, 5.4, 2.0, 11.7, 4.9, 2.7 |
| all but the second, with 8 more bits and 1e-6 | 4.8, 4.7, 3.0, 3.5, 9.6, 1.1 |
| all, with 4 bits that fade by 4 passes | 2.9, 3.5, 5.0, 2.3, 10.4, 4.2 |
| **all** | 2.3, 0.5, 3.4, 0.2, 3.7, 1.8; and up to 5.7 on seeds 7 to 12 |
| nothing summed | 1.1, 0.5, 0.9, 1.5, 1.7, 2.5 |

The rough gyro's mine is 0.4 mm off. It was still 10 mm while a conditional that was made again for new forces forgot its pull, which was 8 mrad.

**Cost.** Six robots of `underfold` for 2 minutes, all on new ground: increments are 22% larger, letters 2%, and records the same. A conditional beside raw path takes
one more fit. No format changes. Finer roots and longer windows for every pin made records 29% larger, so other pins are as they were.

**Left.** The error is still a share of the sigma, about 1 in 10,000, and raw path's is half that. So a tunnel of 3 or 4 km on one prior would pass 1 cm either way, by
extrapolation. Ground that has been driven often is rounded as before.

**Tests.** `test_the_end_of_a_long_dead_end_is_within_a_centimetre`, and `tests/engines/clustered/fleet/test_summed_beside_raw.py`. The first also used to ask for
a median sigma within 10% of the batch's. The [allowance for curvature](../curvature.md) rules that out at 2 km, so it could never have passed.

## With poses at 2 Hz it was 17 mm

A 3D dead end of 900 m, with tilts and steps of 1.5 m, settled 16.8 mm off. We had blamed the share of a sigma that a term may be wrong by, and taken it for one unlucky seed. With gyros of 1.0 to 1.6 mrad a step, five of nine drives were over 1 cm.

Six more bits in the sums changed nothing, and nor did waiting 8 s for the path ahead. With the term linearised almost exactly at the batch solution, 11.8 mm were still left, so that much was not the term's.

| cause | fix | seeds 1, 21, 22 and 23, in mm, with this and the rows above |
| --- | --- | --- |
| | | 16.8, 10.7, 20.4, 13.9 |
| A pin's conditional was fitted with the path beyond, but without sightings that are in doubt. Raw pieces of long steps state all their sightings singly, which puts them all in doubt. It also stopped at summed path beyond one raw step | it uses those too, and does without them only if they don't fit | 7.9, 12.7, 1.0, 17.6 |
| Terms and conditionals were fitted without the tilts of the path beside them, and so 1.6 mrad from the map's vertical | both fits have every tilt that passes | 1.5, 4.8, 4.4, 11.7 |
| A term's error grows with the first power of the move, since its Λ lacks the residuals' curvature. Such pieces were at 0.6 to 1.0 of what is allowed | **undone:** half the share for a piece that follows raw path on new ground | 0.1, 3.5, 0.1, 5.8 |

The last kept fewer records too, 25 to 27 for 29 to 33, since each such piece costs a sum, a raw step and two conditionals. But it also left a piece raw beyond a stretch with no tags, and there [a slip went uncovered](bug-slip-before-raw-path.md), at 133 sigma.
That is far worse than a few millimetres, and it broke four tests. That bug has been mended since, but the rule was not tried again.

## A prior that pulls against the tilts left 46 mm

We drew 24 fresh drives of that kind (seeds 1000 to 1023, with gyros of 0.9 to 1.3 mrad). Three were over 4 cm off, which no share of a sigma had allowed for. In each the first piece was summed, and the whole turn arose in the first 60 poses.

| tried on seed 1001, with 1007 or others where it mattered | the error in heading at the end, µrad |
| --- | --- |
| as it was | 44.5, and 97 with no surveys |
| 8 more bits in the sums, a smaller repeated share, longer joints and tighter fits, all together | 43.7 |
| waiting 14 s for the path ahead | 42.3 |
| no tilts | 3.2 |
| the whole Hessian in each term | 37.2 |
| the first term and its pin linearised with the prior's vertical. We were sure of this one | 45.8 |
| the first piece kept raw | 5.7 |
| **17 bits in the root of the first pin's conditional** | 11.1. With 21 bits it is 12 |

**Cause.** It was the second row of the first table again. Without tilts nothing opposes a prior's roll and pitch, so its pin feels no pull. With them it does, and that pull times the rounding of the root is a false force on tags up to 130 m away.
Only pins beside raw path had been given the finer root. Now a pin with a prior has it too. That is 4 more bits for each entry of one record for each prior, and no more records.
Pins that closures pull gained nothing by it, in 14 pairs of drives, so they are as before.

| | seed 23, mm | of those 24: over 1 cm | worst, mm | median, mm |
| --- | --- | --- | --- | --- |
| before | 11.7 | 4 | 45.7 | 3.4 |
| half the share after raw path, tried again | 5.8 | 4 | 45.7 | 1.3 |
| **the finer root** | 9.1 | 1 | 11.9 | 2.8 |
| both | 3.2 | 1 | 11.9 | 0.9 |

Half the share mends none of the worst, and leaves more path raw, so it stays undone.

**Left.** Seed 1002 is 11.9 mm off, and of 24 more fresh drives (1100 to 1123) one is 13.5 mm off, at sigmas of 17 and 15 m (`test_a_dead_end_that_hangs_from_rough_terms`).
That is the residuals' curvature, which a term's Λ lacks. Tilts put a torque on the path, and when the vertical moves by a milliradian, part of that torque acts on the heading.
With [the whole Hessian](../curved-terms.patch), those two are 6.7 and 0.6 mm off, and 11 others were all under 1 cm (nine of them with half the share too). It was not taken, for two reasons. It costs two eliminations for each coordinate of each piece and joint.
And a joint's Λ then has negative parts of up to 7% of its diagonal. Sums must be definite, so those are dropped, and nothing bounds how much too tight that makes an error bar.

A forward camera in a 2D tunnel of 600 m was 10.7 mm off, at a sigma of only 2.4 m (`shift`, seed 12). All of that was one conditional. The path before its pin shares no tag with its window, so the log shows no pull.
Other passes then turned the pin by 8 mrad, which left 30 µrad. More bits and stricter raw pieces changed nothing. That drive is now 8.3 mm off, because more of its path is summed, but the cause is still there. The owner would have to linearise such a pin again where its belief has it.
