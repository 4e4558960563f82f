# A loader's stand stays raw if it has closures

**The problem.** Twenty vehicles of `deep` filled three quarters of a link, and took 21 to 35 s to settle. Untagged path was blamed. I counted every record that six vehicles flooded in 600 s of virtual time, with seed 72.

**That guess was wrong.** Raw path was 106 kB of 646, and conditionals were 507. These are the closures that were still raw at the end, by the softer of their two ends:

| where | raw | terms |
| --- | --- | --- |
| standing, with one tag in view | 223 | 2 |
| other stands, and within 100 poses of a stand | 105 | 150 |
| on raw path | 148 | 0 |
| within 200 poses of raw path | 77 | 81 |
| anywhere else | 22 | 605 |

A loader stands at a face for 45 s. One tag holds no heading, so its odometry turns it by 15 mrad meanwhile. A stand is thus an untagged tunnel in time, and every closure there is rightly promoted, on ground of any age.
[Summing the stand](fast-path.md) then saves no record, since each closure needs two pins anyway. And they are the dearest kind. A conditional reaches to where its pin's hold has faded, which is beyond the stand's end.
So each was fitted again, over up to 1,000 poses, whenever any force there changed.

**The design.** A stand of over 128 steps by one tag stays raw, as far as the second tag on each side, if its robot has made a closure there. A pin then cuts one short piece, and needs no letters.
A piece that would end early in a stand is cut before it. A stand without closures is summed as before.

A raw piece's cubic term was half of its bytes. Its step was chosen for [maps with sigmas of 47 m](raw-pieces.md). But if a sum holds one of its tags, the ground is stiff, and that sum errs by a few thousandths of a sigma.
There the cubic now has four bits fewer, and a cubic that is mostly zeros lists only the rest. A piece with tilts and one tag went from about 500 to 360 B, and with three tags from 1,170 to 710.

| six vehicles, 600 s, seed 72 | before | a first version of raw stands | raw stands with the cut, and the coarse cubic |
| --- | --- | --- | --- |
| CPU of the fleet, s | 566 | 324 | 363 |
| conditionals and pieces flooded, kB | 507 and 106 | 488 and 230 | 385 and 202 |
| records flooded after the stop, kB | 68 | 28 | 32 |
| CPU after the stop, s | 42 | 21 | 26 |
| settled in virtual time, s | 10 | 6 | 6 |
| live records at the end, and their kB | 1,659; 315 | 1,835; 398 | 1,863; 365 |
| from the batch | not kept | 1.1 mm | 1.2 mm |

Each is one run on a busy machine, where CPU times vary by a third. The price is 12% more live records. The first version had no cut, and summed the first and last seconds of most stands.
Twenty vehicles gain little in their first five minutes, when most ground is new: 75 kbps at the worst, before and after, and 920 s of CPU against 998, in shifts of one seed but of different lengths.

## What else was tried

| option | result |
| --- | --- |
| a coarser root and curve too | About 30 B more. But a piece whose end the log has lost could then not be cut, which loses a closure. Dropped |
| a range coder with contexts for roots, curves and cubics | By the entropy of real records it would save 7 to 18% of those columns. Not built |
| 10 bits for a conditional's rows, in place of 13 | 17% of its bytes, but held claims then solved up to 1.7 mm and 0.11 mrad away, and 0.6 mrad with 8 bits. Not built |
| issue a conditional again only when forces move it by 2^-5 of a sigma, not 2^-8 | It would spare about a seventh of their bytes. Random errors of that size moved a mine with tight closures by 1.4 mm, and real ones add up along a chain. Not built |
| a short record that changes only a conditional's target | Up to 30% of their bytes. A relic would then be two records, which holders could have in different versions. Not built |

## What is left

Twenty vehicles of seed 5 worked for 600 s, settled in 9 s of virtual time, and ended 2.3 mm from the batch. After the first five minutes the busiest link carried 28 to 48 kbps.
Of 1,772 raw closures, 1,237 were on raw path and 408 within 200 poses of it. Only 6 of 2,027 on plain tagged ground were raw.

**None of those retire,** for the [reason](untagged-stretches.md) that holds in an untagged tunnel. That is unsolved, and no proved limit.
Every robot gains about 1,700 records and 310 kB for each vehicle-hour. A solve took 2.4 to 5 s at 5,000 to 5,700 records, and no one function is over a tenth of it. So by these rates twenty vehicles lose promise 4 within the first hour.
Thirty, with seed 9920110 for 150 s, filled the busiest link from 50 s on, and took 23 s of virtual time to settle. Seven of them stated a camera error after the stop, and the fleet spent 550 s of CPU before it settled. The scenario has no such error. That shift ended with error bars twice the batch's, which fails the audit, and the cause is not traced.
A hundred would need 140 to 380 kbps.

**Tests.** `tests/engines/clustered/fleet/test_stands.py` and `tests/engines/clustered/test_piece_rounding.py`.
