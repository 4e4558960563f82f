# Trust ends at 100 sigma

**Problem.** One misread id among trusted sightings bent pieces of path by a χ² of 10⁵, further than their expansions hold. Maps ended [0.2 and 0.7 m from the batch](bugs/bug-false-trusted-sighting.md).

| option | result |
| --- | --- |
| say `stalled` | the last release did. The robot never gets a map |
| the owner issues the bent piece again, step by step | not built. The force goes round the whole loop, through peers' pieces and sums, and the reward is a batch solution that is absurd |
| **judge it like any other, beyond 100 sigma** | 0.01 mm from the batch. The largest χ² of a sound case was 2,400, against the limit of 10,000. DLR and Victoria Park lose nothing |

The first version ended trust only for pieces, and told nobody. A trusted closure that was 10 km off stayed in. Single measurements now have the same limit, by their test against all the rest, since a sharp one leaves its misfit on the path.
The status lists what has lost as `distrusted`.

**What it costs.** A lone, true, trusted closure loses to odometry that is 100 sigma wrong, as an untrusted one would. Trusted closures that agree vouch for each other, and stay.
