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
