# Judging closures: growth with exact tests, against GNC

**Problem.** Every robot must reach the same in-or-out decisions from the same claims, in about a second,
lose nothing on clean data, and keep a true closure after long drift. The starting design proposed graduated
non-convexity (GNC) with a truncated loss. GNC tests a closure's own residual only, solves many times with every
false edge in the sparsity pattern, and has no warm form.

**Choice.** Grow the accepted set from the odometry, surest first, with the leave-one-out test: twice the cost
that a claim adds. It is the same number whether the claim is in or out, which is what lets a warm ruling check
that it stands where a cold one would. `python -m benchmarks.outliers` runs both; the table is in
[release-0.2-design.md](release-0.2-design.md). GNC took 21 to 100 s on the mine where the growth takes 1 to 3 s, and lost about 1% of the
good closures, as its 0.99 gate must. At 90% false GNC is the more accurate of the two.

## What was tried, in order

All times are CPU times on a machine that was heavily loaded, so trust only large ratios.

| Step | What it showed |
| --- | --- |
| One χ² gate at 10⁻⁶ (first commit of the package) | Right on 12 clean sets, but one closure of `kitti_05` has a strain of 93, and 1 to 9 labelled-good closures of each COSMO run were lost. On two runs the error was 3.31 and 3.21 m against 2.08 and 2.47 m. Their own residuals were mostly small: the long tail is the odometry's. |
| Bear a strain of 100 for every closure (443f720) | Fixed those, and let 15 of 90 false closures into `intel` and 23 of 233 into Manhattan (error 39 m against 1.2 m). Those graphs state such wide noise that they fit almost anything. |
| Bear it only for precise closures; count only short cycles as support; on very clean data admit the best-fitting first (bd85319) | 2 of 90 and 0 of 233. `sphere2500` with 10% false went from 36 solves and 57 s to 3 solves and 2.6 s: 106 false closures had come in on the support of cycles too long to mean anything. |
| Narrow the final gate on very clean data (e229631) | At 50% false, `intel` went from 8 false kept to 0, and Manhattan from 9 to 0 (seed 0; on seed 1 Manhattan still keeps 11). |
| Noise scale from the mean and median of accepted tests | Ran away: false closures widened their own gate until `intel` at 50% false kept all 787, at a scale of 54. |
| Scale from the lowest quarter, capped at 4 unless most closures pass | Could not start when the noise was 4 times that stated, as too few were accepted to estimate it. |
| The same, uncapped only if all tests together have a χ² shape (9c2cb92) | Handles both. `mit_tunnels` stays at the cap. |
| Test as one the runs that were admitted together | Which closures form a run then depends on history: cold rulings rejected 2 to 6 good closures that warm ones kept. Replaced by windows around any strained closure, which depend on the state alone. |
| Let runs of 4 join frames | With lost starts, 12 of 303 false closures joined frames that nothing true connected. A short run now stays out while as many closures contradict it: 0 of 303. |

## Wrong guesses

- That decisions could be made with the pulls in. A pull has no precision, so it swings a loosely held arm: by
  14 m in one synthetic mine, and true surveys and a true tie then failed. The tie first looked like a curvature
  problem, but allowing for curvature moved its strain only from 221 to 186; without the pulls it is 2.3.
  Tests are now made at the pull-free optimum, which also lets intermediate solves stop early.
- That `mit_tunnels` is over 90% false. That figure is what GNC's narrow gate gives. The strains have no gap: a
  scale of 4 accepts 54% of the closures and 32 accepts 87%. There is no truth to say which is right.
