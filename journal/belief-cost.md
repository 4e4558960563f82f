# The fixed cost of a belief

When measurements stop, 400 robots solve at once on 32 cores, so each 80 ms of `belief()` and `map()` is a second
of settle time. We replayed the 13,000 claims of one robot's archive from a 400-robot run. With about 11,000 of
them live, a belief took 320 ms for 27 new claims and 500 ms for 3,300. The aim was 60 and 150 ms. We missed it.

## Result

CPU milliseconds for `belief()` and `map()`, before (baa9472) and after (3ca1730). The machine was shared, and
the same call varied by a factor of two, so these are the least of nine replays of each.

| new claims | 3,310 | 1,324 | 1,191 | 66 | 40 | 27 |
| --- | --- | --- | --- | --- | --- | --- |
| before | 504 | 497 | 529 | 330 | 394 | 311 |
| after | 417 | 348 | 334 | 156 | 153 | 167 |

The maps differ by at most 0.016 mm and 0.007% in variance. In `benchmarks.graph`, a belief every 15 s went from
371 to 219 ms. With one every 90 s (3,700 new claims) we can't show a gain: three pairs of runs, before and after, gave
746 and 645, 562 and 676, and 766 and 588 ms.

## What was changed

Times are from a profiler, which inflates Python's share.

| cost | change | before | after |
| --- | --- | --- | --- |
| reading every claim into arrays | read the new ones, and copy the rest from the last problem | 147 ms | 16 to 46 ms |
| four assemblies of JᵀJ | subtract and add again only the factors that moved | 75 to 85 ms | 18 to 48 ms |
| the judge's search for rivals | sparse solves along the elimination tree, not a full solve a row | 145 ms | 30 ms |
| folding at every second belief | fold in `add` only | 154 ms | moved out |
| a second factor, with tension | in a large graph, only if plain steps are slow | 34 ms | 0 to 24 ms |

A patch does its share of the work twice, so beyond 40% of the graph we assemble afresh. After 66 new claims, 5% had
moved by over 0.2 mm or 20 µrad. After 1,200, too much had, and two full assemblies remain.

The last problem kept folded claims alive until the next was built. Letting go of them at the fold cut the peak of
traced memory at minute 9 from 64 to 53 MB. Private memory at minute 15 did not follow: 81 MB before and 82 to
87 MB after, since the allocator keeps what is freed and JᵀJ is now held during a solve. After `malloc_trim` it went
from 64 to 59 MB.

## What didn't help

- Garbage collection was a suspect. It is 5 ms of a belief, with a rare pass of 40 ms.
- A ten times stricter limit on how stale the factor that gives steps may be. It saved a step now and then, and
  the assembly work came to the same, about three whole graphs' worth.
- Constant sizes in the landmark loop, and a plain loop in place of BLAS for factors of three rows. Assembly went
  from 17.8 to 15.3 ms, within the noise, and both add code to compile. Neither was kept.

## What is left

With few new claims: five gradients (28 ms), two factors with their assembly (29), the gate (20), the ordering (15),
the splice (16) and the map (15). With 3,700 synthetic ones, about 700 places have bent enough to be summed again
(130 ms). We left that limit alone, as the variances are already 0.03% from the unfolded graph's and 0.05% is
allowed. Reading the new claims takes 70 ms, placing them 46, and unfolding for replaced ones 45.
