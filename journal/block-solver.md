# One sparse form for sums and factors

**Problem.** The map is now a few hundred tables of lengths and angles, each over up to 150 landmarks, beside raw
factors. The last solver took only dense factors, in a multifrontal Cholesky on LLVM intrinsics with no bounds
checks. A table as a dense factor would fill L completely. We also wanted less code that only its author can read.

Times are CPU milliseconds, the least of 3 to 7, on one thread of a shared AMD EPYC. Under load the same call took
up to twice as long, so trust ratios. *The mine* is `benchmarks/belief.py`: 7,500 landmarks, 450 sums, as many
amendments, 600 conditionals, 400 priors, 125 surveys and 30 raw pieces.

## The form

Every claim is ½ dᵀ Λ d − ηᵀ d over coordinates that each depend on at most four triples of unknowns. A factor's Λ
is rootᵀ root, so one kernel assembles Jᵀ Λ J for both kinds, straight into L's storage.

## qdldl, or our own factor

The order and the assembly have since been replaced: see [the snapshot's cost](snapshot-cost.md).

| | SciPy's Jᵀ Λ J, given J | qdldl: first, again | ours: order | assemble | factor | selected inverse |
| --- | --- | --- | --- | --- | --- | --- |
| the mine | 21 | 12, 3.3 | 7.4 | 6.6 | 2.2 | 4.2 |
| `city10000` | 25 | 64, 34 | 15 | 17 | 13 | 27 |
| `sphere2500` | 15 | 159, 133 | 11 | 16 | 41 | 78 |
| `cubicle` | 70 | 362, 356 | 33 | 41 | 77 | 175 |

On the mine qdldl's factor would do. On the pose graphs it is 3 to 5 times slower, and a cold selection of `cubicle`
factors 29 times, which would add 8 s to 10. It also can't say which pivot it lost. So qdldl gives the order and the
fill, from a stand-in with one entry a block, and a left-looking factor in 3 × 3 blocks does the rest: 50 lines of
plain Numba. Against the multifrontal code, cold selections of the public pose graphs take 0.8 to 2.5 times as long
(`cubicle` 7.3 → 10.3 s, `city10000` 0.75 → 1.06 s), partly because poses' residuals are now plain NumPy.

## What each change gave

| change | before | after |
| --- | --- | --- |
| add up the tables' equal rows before linearising them | 65,000 coordinates, 387,000 entries, a peak of 55 MB | 21,000, 225,000, 39 MB |
| the same: one assembly | 17 ms | 7 to 11 ms |
| an assembly with no branches | 13.5 ms | 15.4 ms, so dropped |
| keep L while J is unchanged, and not by the length of the steps; less strictly in rough solves | a cold selection of the mine, 2.7 s | 1.9 s |

## Cubic terms made Gauss-Newton diverge

A raw piece's `curve` and `cubic` first went into every gradient. On a recording with a biased gyro the solver then
overflowed, since a cubic has no least value. We levelled the terms off at a share of the quadratic, and thought that
the cure. The overflows ended, but 14 of 18 solves still failed to converge, in 505 steps altogether. A full step that
swings a tunnel by 57 m leaves pieces a metre out of shape, where those terms mean nothing, and their forces threw
the next step further: 57, 84, 210, 1,800 m. Without them the same solve takes three steps. So they now come in only
once steps are under 10 cm, and that selection went from 2.2 to 0.8 s. The levelling stays, as a guard.

## Starting values

A sum's body is true between neighbours, but may be metres out from end to end. Placing each landmark by one body
leaves steps at the seams as large as the spacing, where an angle could settle a whole turn away. So bodies only give
rotations, and positions come from one Laplacian solve over the tables' edges. We did not try without it.

## What we missed

The aims for the mine, with its whole map, were 150 ms cold, 40 ms with a tenth of the sums changed and 25 ms for the
robot's own piece. We measured 185 to 210, 105 to 155 and 115 to 140 ms on a loaded machine, and 13 MB kept. Nothing
but values and decisions is carried from one belief to the next, so a small change saves little: the time is spread
over reading the claims (15%), matching them (15%), ordering (8%), two assemblies and factors (22%), the inverse and the
tests (15%) and the map (8%). Keeping the tables' product, the matches and the order while the sums stay the same would
save about a third in the last case only, for some 5 MB more.
