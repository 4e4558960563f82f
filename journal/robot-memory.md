# Where a robot's memory goes

**Problem.** A robot in a fleet of 400 should have at most 100 MB of private memory, at hour 8 too. It does not.

**Method.** One engine in a forked process was fed its own `underfold` measurements and the other 399 robots' records, from 5.5
minutes of a real run that were repeated as in `benchmarks/intake.py`. It had no exchange or server, and no peer answered its
closures, so a real robot needs more. Each reading follows a snapshot.

| shift | private MB | after trimming the heap |
| --- | --- | --- |
| 8 minutes | 76 | 64 |
| 1 hour | 94 | 75 |
| 2 hours | 101 | 81 |
| 4 hours | 122 | 94 |
| 8 hours | 149 | 122 |

I expected a leak, and found none. A walk of the engine's objects at hour 2 found 46.5 MB:

| what | MB | growth in that hour |
| --- | --- | --- |
| the problem | 11.5 | 0.2 |
| its factor and selected inverse | 9.0 | 0.2 |
| the places' sums | 4.6 | 0 |
| claims that are not folded, the robot's own among them | 3.5 | 0.6 |
| each owner's last 48 records, without their bodies | 3.1 | 0 |
| the index of folded knots | 2.6 | 1.2 |
| the robot's own pieces and pose samples | 2.2 | 1.1 |
| each owner's newest 24 names | 2.4 | 0 |
| the rest | 7.6 | 0.9 |

The other 35 MB are not in that walk. Most are probably pages copied from the nursery: a robot in a fleet of two has 31 MB after
15 minutes, of which its engine's objects are 2.3.

| tried | result | kept |
| --- | --- | --- |
| compiling outside the nursery ([first run](first-run.md)) | 4.3 MB less in a first run's small fleet | yes |
| a mapping of its own for each block from 1 MB, not 4 | 0 to 3 MB less before trimming, the same after; 3 times the page faults | no |
| the same from 256 kB | 1 to 7 MB less before trimming, the same after; 6 times the page faults | no |
| filling the holes in the nursery's heap before forking | a nursery that only loads kernels has 0.4 MB of them | no |

Packing the recalled records and names would save about 5 MB, by estimate. To stay under 100 MB the own pieces, their claims and
the index would have to move to the scratch file, and a snapshot would have to need less on the way.
