# A file's landmark edges are trusted

**The problem.** On the DLR set the fleet ended 1.02 m from the best known optimum, with 50 sightings rejected. In
that optimum 1% of sightings are beyond a squared residual of 29, and three are beyond 2,700. Victoria Park lost 4
sightings, at 83 to 259, and ended 0.96 m off. No gate that catches a misread tag keeps those.

| option | |
| --- | --- |
| widen the gate by the median residual | already done; DLR's median is 0.7, so it does nothing |
| widen it by the tail | the 99th percentile would triple it, and 29 times was needed |
| reject only beyond some metres | tags can be 2.5 m apart, so a misread would pass |
| **let a sighting be `trusted`** | chosen |

A g2o or iSAM file states which landmark each edge belongs to, and its user wants the optimum of that graph. The
readers mark those sightings trusted, and both sets now reach the optimum over all their edges. The cost is that a
wrong association in such a file is believed. Those three DLR sightings may well be wrong: the fleet without them
could be the better map, and there is no truth to tell.
