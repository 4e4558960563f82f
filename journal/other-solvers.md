# Problems for other solvers, and their scores

**The problem.** An outside solver could neither get a problem nor be scored. The aim was that GTSAM's solution of an exported problem has the batch's cost.

## What GTSAM 4.3 reads of g2o

It was found by trial, since it says nothing of what it skips.

| line | GTSAM | so |
| --- | --- | --- |
| any prior | skips it | priors and surveys are edges from vertex 0, the mine's frame. That is exact |
| `EDGE_SE2_XY` | skips it | 2D sightings are `BR`, unless their noise needs a full matrix |
| `EDGE_SE3_TRACKXYZ` | turns it into bearing and range | ours are turned the other way, and come back the same to first order |
| a short comment or a `FIX`, before a 2D file's edges | reads **no edge at all**, and raises nothing | those lines come last |
| a tilt | has no line | it is a sighting of a landmark 100,000 km overhead. An edge with no weight on yaw would not do, since its residual turns with the unknown yaw |

Vertices are numbered densely, since the g2o program's ids are `int`. GTSAM's symbols would have kept the robots apart, but robot `l` would then share its keys with the landmarks. JRL serves solvers that need robots.

| input | batch | GTSAM's answer, as scored |
| --- | --- | --- |
| `intel` | 22.50212 | 22.50212 |
| `sphere2500` | 675.701 | 675.701 |
| `dgs_49robots` | 30.28747 | 30.28747 |
| `shift`, 12 robots for 150 s | 92,223.25 | 92,223.25 |
| `deep`, 4 vehicles for 120 s, with tilts | 37,202.83 | 37,203.49 |

Plain Gauss-Newton from the file's guess ran off on Victoria Park, MRCLAM and a COSMO-Bench log with its false closures, and its scores show that. It finds DLR singular, having skipped the sightings, and likewise a fleet with parts that nothing ties to the mine.

## The cost of a path

A TUM file has no landmarks, may hold only keyframes, and may be in the solver's own frame.

| option | result |
| --- | --- |
| the batch's landmarks, with the given poses | punishes a solver for a frame or a slight bend, many thousand times over |
| align to the batch first | a first pose that is held to 0.1 mm makes any such alignment costly |
| **hold the given poses, and solve for all else, the mine's frame too** | the batch's own paths give its cost in any frame, and one pose that is 10 sigma off adds 100 |

The first two were rejected by reasoning, and not built. With tilts the frame may only shift and yaw: left free, it took the batch's own cost 0.02 under the minimum.
Skipped poses can only lower the cost, so the scores say how many there are.

A sweep's timeline uses the same score on the whole input, with the poses still to come as skipped. That made no measurable difference to a sweep of `demo`, and takes a fifth of one of `dense-closures`, where every robot must solve for each look.
