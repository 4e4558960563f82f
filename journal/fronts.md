# A belief in fewer passes

[The last attempt](belief-cost.md) left a belief at 160 to 680 ms, spread thinly. Every robot solves two or three
times as the last records come, twelve to a core, so it was still the main term of settling. The aim was 25 ms for the
robot's own newest piece, 60 ms for 800 new records and 100 ms for 4,000. We reached about a third of the old cost,
and missed all three.

## Result

CPU milliseconds for a belief and its map, on one robot's 16,600 records from 7 minutes of `underfold`. Old (`v1`) and
new (1fdcb75) ran alternately, five times each; the cells are the median and the least. The machine was shared and
short of memory bandwidth: the same call varied by a factor of two. The new figures include the new
[folding](folding.md), and its intake of up to 600 waiting records, which the old did outside the belief.

| new | own piece | 30 | 800 | 4,000 |
| --- | --- | --- | --- | --- |
| old | 205, 116 | 313, 174 | 612, 301 | 1,186, 644 |
| new | 63, 43 | 116, 67 | 226, 171 | 373, 270 |
| peak memory beyond the start, old and new, MB | 9, 3 | 14, 3 | 12, 8 | 21, 11 |

It cost 1,300 more lines, tests apart, and a first compilation of 39 s where it took 29 (both under load).

## Keep the work, or make it cheap

The plan was to be incremental: keep the order, the pattern and the Hessian, and patch them. The steps of real solves
argued against it. Ten new records moved the map by 85 mm, and 800 by 0.3 to 2 m, while variances must agree to 0.1%
whatever the history. The old Hessian was already patched, and gave up on that with a thousand new claims. So we built
no second scheme of patches, deleted the first, and made each whole pass cheaper. The order and L are now a function of
the problem alone.

On a folded graph of 5,900 factors, least of 7 to 9 with cold caches:

| pass | before | after | how |
| --- | --- | --- | --- |
| order and pattern | 11 ms | 3 ms | our own minimum degree, starting from the factors as its elements |
| JᵀJ and its factor | 12 ms | 4 to 5 ms | one multifrontal pass; H is never stored |
| gradient | 1.7 ms | 0.9 ms | pointers, constant sizes, no calls |
| the map from L | 13 ms | 5 ms | a sweep for neighbours, and the inverse read in its own order |
| the geometry of a step on `cubicle` | 32 ms | 5 ms | kernels for SE(2) and SE(3), tested against the `Group` |

The new order has no supervariables. On the mine its L is as small as qdldl's; on `sphere2500`, `city10000` and `cubicle`
it is 5, 10 and 14% larger, and their factoring gained less than the mine's.

## SIMD alone gave nothing

The first try kept the old structure and gave it masked eight-lane loops. The mine's assembly went from 9.8 to between
6.4 and 10.3 ms, and that of `city10000` got slower, from 14 to 21 ms. Sampling the machine code showed why. The
arithmetic was never the cost:

- A call between kernels pushes every field of every array in a `Layout`: about 30% of that assembly.
- Factors came in name order, so each scattered into cold parts of L: 20%.
- Every index was tested for being negative, and every slice clamped.
- Two calls that differed only in a constant dimension had been merged by the compiler, so it was constant no longer.

Fronts cure the second, as they are small and hot. `lanes.at` gives plain pointers. The dimension is now the length of a
tuple, which is part of its type. With only SSE2 allowed the same code passes the solver's tests, and factors in 8.6 ms
against 5.8.

Three more changes could not be told from the noise, and were dropped uncommitted: a tile of 4 × 16 sums in place of
4 × 8, skipping the zeros of triangular roots, and lanes for the chain rule of pose terms. An inverse that took four
columns at a time gained 14% on `cubicle` and doubled the mine's. Letting the steering factor grow 20 times as stale
changed the count of passes by under 5%.

## The judge's dear cases

We expected the judge's fixed cost to matter. It is about 9 ms. What mattered were branches that only some beliefs take.

| case | cost | cure |
| --- | --- | --- |
| Anything rejected, and a new weak claim: 117 groups compared one by one | 60 ms | batches by size (f7fff99) |
| A true tie condemned by the estimate of its work, in 2 of 5 large batches | 7 more solves | the exact test from its force: 51 and 41 became 7 and 3 |
| A tie that had passed with a strain over 28 failed on hope at every later belief; and a weak link looked like a long loop | MRCLAM always cold, 2 to 3 s | 0.1 s, for 191 replaced pieces (39166d7) |
| "Large" counted factors, so 1,000 wide ones were factored up to six times where two do | 89 and 63 factorings in replays of 3D and of 8 landmarks in view | 65 and 39 (f8b0845) |

Taking the judge's random draws in another order made a test fail. Over 16 seeds of the draws, 5 kept a false run of
four and lost 20 true closures: the run had escaped probation, so no swap was tried. Every short run is now set against
its rivals, and all 16 are right (f1bf065). On `MIT` with half its closures false nothing changed overall: 57 false ones
kept in 16 seeds, before and after, though not in the same seeds.

Cold rulings, old and new side by side: `kth_r3_00` 3.7 and 2.0 s, `mit_tunnels` 4.1 and 2.6 s, `cubicle` 12.3 and 8.4 s.

## What is left

With 30 new records a belief is four factorings, two inverses and six or seven gradients. The judge tests its verdict
before the bent places are summed again, which costs one factoring and one inverse; summing first would save about a
tenth. Keeping each front's remainder would let a later factoring skip the subtrees that haven't moved, for 3 MB. Neither
was built. With 800, over half is folding. `cubicle` needs a ruling that stays warm with a claim on the border.
