# Folding: a graph the size of the map

This is the first design, which [intake.md](intake.md) replaced. The expansion with tension is still in use; its code and benchmark are at `v1`.

At full size a robot receives 40 claims a second: 36,000 by minute 15 and 1.15 million by hour 8, at about 2
kB each in memory. The figures come from `benchmarks/graph.py` as of `v1`, whose claims are synthetic. Times are CPU
times on a shared machine, and moved by up to 1.5 times with its load.

## The shape of it

A path piece touches its neighbours only through its end poses. So all the factors on one pose (a knot) reduce
to a quadratic over about seven landmarks. Knots that hold the same two central landmarks (three in 3D) are
one rigid body, and are summed as a place. A sum is an ordinary factor on a made-up anchor, which a stiffness
against rigid motion ties to the best fit of its chart. So the solver and the judge needed no new kind of
variable, and an earlier sum is just one more knot when the next is added.

Originals go to a private scratch file. We first meant to read them back from the archive of records, which
would save the disk. But taking one claim out of a sum needs its neighbours exactly as they were summed, and
the archive may already have replaced them.

## A sum is only an expansion

We guessed that the error would be second order in how far a place bends from its chart, and negligible. The
first version (aad40b7) was 1.0 mm from the unfolded graph. The main error is first order: a tunnel between
surveys is under load, and the Gauss-Newton sum doesn't turn those forces as the place bends. Putting that
tension into the sum would have changed variances, so each place keeps it as a second matrix, which corrects
the gradient only.

Worst landmark against the unfolded graph, over six checks in 15 minutes with 100 robots in 15 km:

| bend allowed before summing again | without tension | with tension | variance | knots summed again per belief |
| --- | --- | --- | --- | --- |
| 2 × 10⁻⁴ rad | | 0.70 mm | 0.091% | 27 to 75 |
| 1 × 10⁻⁴ | 0.29 mm | 0.094 mm | 0.037% | 108 to 260 |
| 5 × 10⁻⁵ | 0.17 mm | 0.023 mm | 0.021% | 245 to 501 |
| 2.5 × 10⁻⁵ | 0.12 mm | | 0.015% | 378 to 1,087 |

We took 7 × 10⁻⁵ with tension. Busy places stop bending as passes pile up, so summing again fades out by
itself.

## When to fold

| version | a belief every 15 s, around minute 8 to 10 |
| --- | --- |
| fold after solving, then build, order and solve the smaller problem (aad40b7) | 360 to 870 ms |
| fold before the next belief; patch drifted sums in place and keep the pattern; quicker kernels (0048f65) | 190 to 450 ms |

With a belief every 90 s, folding the last one's claims took 220 to 350 ms, on the path of the answer that
ends the settling. It now happens inside `add`, once a thousand newer claims have come.

## Memory

Private memory was 75 MB where only 29 MB was live. Most of the peak was the previous belief, which its caller
held while the next was solved. A belief now drops its solution when the next is asked for. That, and starting
to fold at 4,000 claims and not 8,000, brought minute 10 down to 52 MB.

## What we did not reach

The aim was 100 ms a belief. It takes about 400 ms on a busy machine, and little less with few new claims. The
cost is spread thinly: rebuilding the arrays from claims, five assemblies and factorisations, and the judge.
The next steps would be to pack claims into arrays as they arrive, and to keep the arrays of unchanged sums.
Loading an 8-hour history takes minutes, since sums are not kept across a restart.
