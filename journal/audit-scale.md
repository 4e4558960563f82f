# An audit of 25 million measurements

**Problem.** `underfold` for 15 minutes has 7.2 million poses. The plain solve takes 9 s for 144,000, on one core and
with every measurement in memory, so it was not tried at fifty times that, let alone on the 8-hour shift.

This is the first design, on one machine. [audit-many-machines.md](audit-many-machines.md) spreads it out, and
factorises fewer closures. The commands here are those of tag `v1`.

## What was built

Nine poses in ten are named by no closure and no answer. A worker reads one robot's log, linearises it, eliminates
those poses and forgets them. The poses that remain come back as columns of a triangular factor, with a Schur
complement over the landmarks. Eliminating along a path would couple every landmark that the robot ever saw, but
the coupling decays exponentially, so it is dropped below 1e-14 of the diagonal. That leaves 15 entries a column
for a 15-minute log and for an 8-hour one alike.

An entry is dropped by its strength in the columns that fill it in, never by its own value. An entry that happens to
cancel to zero still has a large entry of the *inverse*, which the recursion for the marginals needs.

## Closures: factorise, or iterate?

We expected 150,000 closures to be far too many to factorise, and built conjugate gradients on top of the
closure-free factor. Its price is the covariances: those without closures are only upper bounds (by a median of
0.07% in sigma on `shift`, 0.3% on `tight-closures`), and an exact one takes a solve. Both ways are in the code,
chosen by `Limits.direct_work`. With `benchmarks/audit_scale.py --only solve`, on a machine loaded by other work:

| | entries | one step | all marginals |
| --- | --- | --- | --- |
| `underfold`, 15 min: about 20 closures a landmark; 12 workers | | | |
| iterated | 29 million | 28 to 33 s | not timed apart |
| **factorised** | 42 million | 28 to 30 s | 4.5 s |
| `shift`, 2 hours: about 170 closures a landmark; 6 workers | | | |
| **iterated** | 14 million | 22 to 30 s | 0.8 s |
| factorised | 60 million | 54 to 74 s | 62 s |

The guess was wrong for the case that matters most. The count of closures is not what costs; their density is,
because they tie together the passes through one place. The first rule (factorise up to 15,000, in 10ccd7f) would have
checked only a sample of any covariances that use the closures' precision. The rule is now closures times density
squared (84229e6), and at 15 minutes all 3.3 million covariances are compared exactly. Iterating remains for long shifts.

## Why more than one Newton step

One step from the answers measures their distance from the optimum. But a worker fills in the unnamed poses without
the closures, so the first linearisation can be millimetres off, and by our estimate that moves a sigma by as much as
the 0.05% that the judge allows. The solve therefore repeats until a step is under 0.5 mm: twice from answers shaken by
1 mm, three times from the truth. Against the plain solve the result is within 0.0004 mm on `shift`, `tight-closures`,
`portal-only` and `levels`, 0.002 mm on `untagged`, and 0.13 mm on `straight`, whose far end has a sigma of metres.

At full size, one pose of 360,000 moved by 2 cm, and pose sigmas made 5% too small, were both reported, with the
right pose and the right ratio.

## What failed

On `portal-only` the streamed solve did not converge. An answer gives a hinge landmark in one frame only, so the
robots on its other side started with it in the wrong place. Workers now find hinges in their own frames first, and the
frames are laid on each other before the first step.

## The whole shift

Six robots' 8-hour logs (12.2 million measurements) were audited in 87 s on six workers, the largest of which took
2.1 GiB. All 400 were not run. In proportion they are 67 times that work: about 20 minutes on 32 cores, with some
65 GiB in the workers and 60 to 90 GiB in the main process, so a machine of 128 GiB needs fewer workers.
