# The solver under the shared graph

Every robot solves the whole map, so one solve is paid for 400 times. Times are CPU times on one hardware
thread of a shared AMD EPYC; the same run varied by up to 1.5 times with the load, so trust ratios.

## Our own Cholesky, with a borrowed ordering

The plan was SciPy for JᵀJ and qdldl for the factor. On a folded graph of 4,068 claims and 18,845 unknowns
(minute 10 of the full-size fleet), best of seven:

| | SciPy and qdldl | panels |
| --- | --- | --- |
| ordering and pattern | 22 ms (first factor less a repeat) | 9.8 ms |
| JᵀJ | 52 ms, given J | 7.9 ms, J included |
| factor | 5.6 ms, and 1.2 ms to export L | 4.5 ms |

The factor itself gained little. The gain is in assembling straight into L's storage, and in ordering nodes
and not coordinates. qdldl still finds the order: factoring a stand-in matrix with one entry per pair of nodes
yields both its minimum-degree order and the fill, so we wrote neither. The same storage then serves the
selected inverse (2 ms) and solves along the elimination tree, which give the joint covariance of any ten
scattered variables in 0.3 to 0.5 ms.

## Gauss-Newton diverges in an ordinary tunnel

We expected Gauss-Newton to converge in three steps everywhere. A test of one pass through 2.4 km, surveyed
only at its ends, never converged. The misclosure loads the tunnel like a beam. Under tension it is many times
stiffer sideways than JᵀJ says, so each step overshoots by that much. Steps to a 1 µm step, for end-to-end
strains of −4, −1, 0, 1 and 4 × 10⁻⁴ (– is not within 100):

| | 2D | 3D |
| --- | --- | --- |
| Gauss-Newton, Levenberg-Marquardt in reserve | 13, 10, –, 96, – | 20, 15, 12, –, – |
| with Anderson acceleration (in 82a1c47) | 10, 9, 16, 47, – | 16, 11, 10, 72, – |
| with the tension term | 8, 8, 11, 6, 25 | 10, 9, 8, 20, 21 |
| with both (until b426b4b) | 10, 8, 11, 6, 25 | 13, 13, 8, 20, 21 |

Anderson was written first, for this very problem, and was removed once it added nothing. The tension term
costs a second factorisation, since error bars must still come from JᵀJ. Keeping its factor until steps
stopped shrinking took up to 60 steps on the same cases, so it is also renewed after any step over 10 cm.

Full steps may go uphill five times in a row. A step that swings a long tunnel also stretches it: in one of
these cases the cost went from 18,000 to 83,000 and then to 9,400. Damping takes over only after the five.

## What made the kernels quick

| change | before | after |
| --- | --- | --- |
| no reference counts in kernels: gradient | 5.0 ms | 1.1 ms |
| the same: assembly, factor, forward solve | 10.2, 4.1, 0.73 ms | 6.7, 2.7, 0.22 ms |
| each factor's JᵀJ as four dot products at a time | 6.7 ms | 10.0 ms, so dropped |
| each factor's JᵀJ by BLAS, with an unrolled chain rule | 6.7 ms | 6.0 ms |

Every slice of an array in Numba is an atomic increment, and that was most of the time. The price is a rule: a
kernel without counts may not return an array. Breaking it corrupted the heap at once.

Compiling is the other cost: 16 s for the solver and the judge and 11 s more for folding, once per install. A
literal argument compiles a second copy of a helper and all that it inlines, so the folding kernels avoid
them.
