# The audit's batch solve

**Problem.** The audit must find *the* optimum of whatever evidence an answer names, to far better than 1 cm, with
nobody to tell it a good start or which frames exist. If it stops in the same wrong minimum as the robots, it
blesses them. If it stops in a worse one, it fails a right fleet.

## Where to start

Starting from the robots' answer is the cheap choice, and can never show that the answer is in a wrong minimum. So
the first solve starts from the measurements alone (a chordal relaxation, bodies laid on their common landmarks,
then ranges and bearings as positions). Only if an answer disagrees is there a second solve from that answer, and
the lower cost wins. A fleet that is right pays for one solve: 15 ms for 539 measurements with the comparison,
0.4 s for 34,000, and 8 s for 515,000.

That start reached the best known cost on 20 public sets, `MIT.g2o` among them (20.60, where the file's own
vertices lead to 385). It failed on Victoria Park: 251,642 against 3,092.061. The relaxation closes no loop that
runs through landmarks, and that path drifts too far before it sees its trees again. Now a fit above 3 on a long
path with landmarks earns a slower start, which solves ever longer beginnings of the log. It reaches 3,092.061 in
1.5 s in all.

## Gauss-Newton crawls when false measurements are included

An unsettled answer, or the loopy engine's, may include them, and the audit must still solve that evidence. Steps
taken on public sets with nothing rejected, and the cost where it differs:

| | Gauss-Newton, halving | L-BFGS corrections from step 4 | **corrections once a step gains under 0.01%** |
| --- | --- | --- | --- |
| `pcm_spoiled_8robots` | 117 | 35 | 39 |
| `mit_tunnels` | 151 | 48 | 47 |
| COSMO `ntu_r3_02` wifi | not converged in 200 | not converged in 200 | 161 |
| MRCLAM | not converged in 213; 33,706 | 72; **39,535** | 42; 33,706 |
| `dlr` (clean) | 15 | **88** | 14 |

The wrong guess was that corrections could do no harm. Learned from long steps, they describe curvature somewhere
else: they took MRCLAM to a worse minimum and made a clean set six times as slow.

A solve that still stops short may fail an answer that is far from it, and says nothing else.

## Frames and hinges

The simple plan was to give each rigid group its own copy of a shared landmark and solve the groups apart. It was
not built, because it is wrong in 3D: two common landmarks leave a hinge line, but both sides measure its length,
and that moves the means (`test_a_hinge_line_in_space_still_shares_its_length`). It also calls a triangle of hinges
loose. So everything is solved together. The null space of the hinges' velocity equations says what is rigid, and
one coordinate is held for each free motion.

At first pivoted QR chose those coordinates freely, and every test passed. On `portal-only` the solve then took 259 s
and never converged, with steps of 3 to 5 km. The held coordinate of the one hinge was a position, which stops a
rotation only weakly when it is nearly in line with the hinge. Preferring rotations (2c0e196) gives seven steps and
about 10 s. It was found only by running both solvers on every scenario: small made-up hinges are all well
conditioned.
