# Planning a mine with no engine

**The problem.** "How many tags and radios?" took a sweep, at about ten hours for one seed of an 8-hour shift. Its staleness counted only robots in reach, so a cut of 100 s showed as 14 s.
The aim was a minute for 8 hours of `deep` with three spacings of radios, sigmas within 10% of a real run's, and ages that no run can beat.

## Sigmas

That shift has 58 million poses, so the batch problem can't be built. But passes that are alike tell as much about the tags as one pass with the sum of their information.
So vehicles share poses, and the problem has the size of the mine. One factorisation at the truth gives the covariances.

Each model was set beside the batch over every measurement, on ten small scenarios: flat and 3D, tagged and not, of 30 s to 25 minutes. These are its RMS sigma of tags over the batch's.

| one shared pose for | nine scenarios | a camera that looks forward |
| --- | --- | --- |
| 2 m of tunnel | 0.95 to 0.99 | **0.85** |
| 2 m and each way, with closures between the two ways | 0.96 to 0.99 | 1.00 |
| **1 m and each way** | 0.96 to 1.02 | 1.00 |

The wrong guess was that the way makes no difference. A forward camera sees a tag from one side only, and one pose for both ways joined the two sides as a perfect closure would.
The 2% that a pose of 2 m loses would have been harmless, but a robot's own sigmas are 5% over the batch's. Mines of over 20 km keep it, since it halves the problem.
The lowest figure, 0.96 for tags and 0.94 for paths, is of haul cycles. The likely cause is that a vehicle which stands to load is one rigid pose.

A shared pose is the mean of its passes, and so is surer than any of them. A second factorisation, of one pass among fixed tags, adds what each drifts from that mean.

Against real processes (`python -m benchmarks.planning`, one seed, on which the model was not tuned):

| scenario | tags | paths | real ages over their least |
| --- | --- | --- | --- |
| `shift`, 4 vehicles | 0.956 | 0.946 | 3.8 s or more, of 192 |
| `untagged`, 4 vehicles | 0.958 | 0.953 | 3.8 s or more, of 188 |
| `levels`, 3 vehicles | 0.955 | 0.955 | 1.1 s or more, of 147 |

The first try of that benchmark had radios of 80 m, and its fleets ended split. The ratios were then 0.26 to 1.23, since no robot held all the measurements. Its 526 ages were none under their least.
The plan now says when vehicles end out of reach, and the benchmark's fleets end connected.

## Ages

Going forwards in time takes a matrix: what each robot knows of each vehicle. Going backwards takes a vector: when what each robot knows now will first reach the control room.
That is one union-find over the links for each spell of 2 s, which makes it cheap enough to repeat without each radio in turn. A link that is up at any moment of a spell counts, so the result is a lower bound.

| 8 hours of `deep`, spacings of 150, 250 and 400 m, on one core of a busy machine | seconds |
| --- | --- |
| with the links as a run makes them: a KD-tree and NumPy for each spell | 120 |
| **a kernel that measures every pair along the tunnels** | 57 |

The kernel repeats the rule of range, so a test holds the two together. About 25 s of what is left goes on losing each of 191 radios. Two spanning forests of each spell would have under half the links, and were not tried.
