# A solve that neither full nor damped steps finish

**Problem.** Two straight drives in space state 0.63 m and 0.32 rad a step, and five closures put far poses a metre apart. That passes the gate, and folds each path double. The robots said `stalled` and blamed a trusted measurement,
of which there was none. On the public graph that this imitates, a restart gave another answer, since the solve stopped wherever its steps ran out.

**Cause.** By finite differences, the true Hessian is between 0.014 and 2.2 times Jᵀ Λ J. Above 2, full steps diverge. The low end is the fold's turn about the path's own line. Our allowance for tension leaves out moments, and was indefinite there.

| option | result |
| --- | --- |
| more steps | 3,072 more on one graph and 1,265 on the other, and the map moved another 39 cm on the way |
| the exact Hessian | not built: second derivatives of every kind of factor, for a rare case |
| reject what doesn't converge | not built: the verdict would depend on a count of steps |
| **L-BFGS on top of the factor of Jᵀ Λ J, as a last resort** | both converge, and the public graph ends 0.06 mm from the audit's batch and survives a restart. No solve that converged before is touched |

The status no longer guesses at a cause. `tests/outliers/test_folded_paths.py` has four such paths, none of which converged before.
