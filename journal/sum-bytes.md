# The bytes of sums, and rounding that can be proved

Every increment floods all 400 robots through links of 12.5 kB/s. They were 126 B each, and nearly half of all traffic. And
rounding could leave a sum indefinite, which had wrecked [whole runs](sums.md#rounding-that-left-a-sum-indefinite).

Figures are for one shift of `underfold`, 30 robots for 15 minutes, whose 3,581 terms were recorded and then summed again in
each way. The priors were fitted to it and to `levels`. Another seed, with 24 robots for 400 s, is in brackets.
`benchmarks/sum_bytes.py` prints the same breakdown for any shift.

| | before | after |
| --- | --- | --- |
| an increment, B | 126 (127) | 49 (51, before halves) |
| one of closures alone, B | 51 | 14, before halves |
| five minutes' difference, B for each landmark of the map | 20.7 (29.4) | 11.2 (17.3) |
| a whole sum, B a landmark | 35.6 (30.8) | 23.1 (19.2) |
| in 3D: an increment, and a whole sum | 157, 66 | 86, 47 |
| error over sigma, in 1,000 | 1.7 | 1.5 |

The aim was to halve all four. Whole sums miss it, and differences nearly meet it.

## Where the bytes were

Before is 3,941 increments from one robot's disk in a 400-robot run. After is those with path in them, here.

| part | before, B | after | why |
| --- | --- | --- | --- |
| ranges | 28.5 | 10.8 | a closure fills the next gap in 2 bits; the gaps' own places, 7.7 B, can't be guessed |
| ticks and fit | 14.5 | 3.5 | a tick was 35 bits from 1970 |
| landmarks, rows' names, which entries there are | 20.2 | 4.3 | the reader has them |
| nominal values, coarseness | 14.5 | 1.6 | the same |
| Λ | 18.7 | 15.8 | a pass is as correlated as the sum; the rest is precision |
| η | 18.1 | 10.9 | about a nominal value that is within a sigma, and in steps that follow the row |
| heads, empty columns, lengths, boundaries | 11.5 | 2.5 | |

## Coding

A body is coded against the version that it starts from, end to end, by a binary range coder with fitted priors. The old
`relative` did that only for long differences, and restored them on arrival. So `compose` now needs the earlier bodies.

| change, by itself | an increment, B | |
| --- | --- | --- |
| against nothing, not the last version | 68 against 49 | a term in its letter, which also has 5 more bits |
| flat priors, in place of fitted ones | 80 against 51 | the shorter shift; about 6 of those bytes are the fault in ticks, below |
| a new row's numbers guessed from the last rows like it | 47.1 to 46.9 | differences 4% less, whole sums 2% |
| accounts and tables in separate halves | 46.9 to 48.8 | for CPU, below |
| a boundary's rows rounded by what the sums beside it hold | 46.9 to 46.4 | whole sums 3% less. Not kept: the custodian must look those up |

We had expected better guesses to halve a whole sum. They can't: 3 entries of 8 bits, a diagonal of 11 and an η of 12 are
precision, and a nominal value is 10 more. A fifth is accounts. Coding a partition's rival sum against the sum that everyone
holds would spare about a quarter of it, but needs the reader to hold one version of another sum. It was not built.

## Rounding

The owner used to guess what the sum knew. Now it sends a fine term, and the custodian rounds the *sum*, by each row's
marginal information there. Rounding to nearest can go either way, so a pivoted Cholesky factorisation of exact + 4% of
the new terms − rounded takes whole steps off the diagonal wherever a pivot would be negative. A second one checks that
little was lost, or else the steps are halved. The allowance is a share of the new terms alone, so it can't pile up.

No rounding of a singular Λ can meet both bounds, and a joint has rank 3. So a joint repeats 2⁻¹¹ of the Λ around it. A fixed
floor would have needed 25 bits an entry. Any other free direction, as between redundant rows, gets 2⁻¹⁶ of its diagonal: that
floor is relative to the term, and is outside the proof.

| one change from 9 bits for angles and 7 for lengths | an increment, B | error over sigma, in 1,000 |
| --- | --- | --- |
| none | 50.0 | 2.5 |
| lengths 6, or 8 | 48.9, 51.7 | 3.6, 1.3 |
| angles 8, or 10 | 48.8, 51.7 | 3.0, 1.7 |
| η's steps 8 times as large, for lengths or for angles | | 2.6, 2.6 |
| steps in proportion to the sum, not to its root | 48.1 | 5.5 |

We chose 9.5 and 8, with η at the larger steps for angles and half of them for lengths. At an earlier setting, lifting the
upper bound took the error from 1.74 to 1.33, so the proof costs about 0.4 bits. In `levels` the share is 0.3. Five seeds of it in
`benchmarks/accuracy.py` ended 1.3 to 6.0 mm from the batch, and a whole shift of 40 robots of `underfold` 1.0 mm.

What failed:

- **Factorising without pivoting.** One small pivot made later rows lose hundreds of steps. Finer steps gave a larger error, 24.
- **Steps from the sum alone.** The property test lost 20% of Λ to a run of tiny terms, each of which cost the sum a step.
  A client that posts every few seconds would make such a run. A small term now gets finer steps.
- **Only checking that the result is definite.** Dense tables lost 22% in some directions.

**The proof has a price where a joint is large.** In the fault search's seed 111495, a dense mine in space, joints name 59
landmarks. They have rank 6, and their 14,000 entries must be fine enough to keep what they repeat. The seed passed before, and
now fills its links.

| | terms, kB | increments, kB |
| --- | --- | --- |
| columns, with no proof | 642 | 282 |
| every row by its own marginal information | 1,445 | 431 |
| a joint's rows by the best of their kind, and a short piece repeating the root of its share (chosen) | 1,093 | 327 |

Repeating four times as much spared a tenth more. Sending a joint as its 6 factors, or with a shorter tail, was not tried.

`LEAST_BITS` and two of the layout's three ridges are gone. The third was never only for rounding: a closure pulls with no Λ,
in directions that one table may hardly hold.

## CPU

Robots share cores, so each step starts with cold caches. Forty processes on four cores, each taking 33 increments a second
into 120 sums, showed what the warm figures had hidden.

| change, added in this order | an increment, warm, with its coverage | cold, without | composing the last 3 | a whole sum of 4.3 kB |
| --- | --- | --- | --- | --- |
| columns, before | 67 µs | | 150 µs | |
| range coder | 113 | | 2,240 | 1,380 |
| no reference counts in its kernels; accounts merged in a kernel | 87 | 164 | 1,310 | 320 |
| tables read 8 at a time; short runs bundled, not composed | 85 | 129 | 92 | |

So an increment still costs more to take in than the columns did, whose tables waited for a belief. Most of the cold
cost is the first touch of each bit of Python and NumPy in a step, and not the numbers: the kernel is 48 µs of it.

Numba drops an assignment to an array that is afterwards reached only through a list. That cost 6 to 9 B an increment, unnoticed
by every round trip, until the breakdown showed it.
