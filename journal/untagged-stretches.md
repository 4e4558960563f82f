# Why old passes through an untagged tunnel stay raw

**The problem.** Where no tag is in view, path and closures are a plain pose graph, which every robot holds and solves. Each closure adds three records: itself, and a cut in both paths.

| mine, at 25 closures a robot-minute | raw records a robot-hour | kB |
| --- | --- | --- |
| `underfold` with a fifth untagged, 6 robots; mean of 480 s, in which 13% of the poses were there | 530 | 30 |
| tags 50 m apart, 4 robots, from 225 to 300 s | 6,500 | 420 |

**Why tags make the difference.** Given its tags, a pose is all but independent of every other pass, so a pass can be eliminated. Without tags, passes hang from each other. A closure may name a pass of any age,
and in the simulated mines it picks one at random. So while the passes grow from N to 2.7 N, each old one gets as many new closures as it made itself. Each moves it by millimetres, and with it the passes that it is tied to.
Every pose is promised to 1 cm, however old.

**The try.** A linear model had the sideways offset and heading of passes through 180 m, at 3 m/s with the noise of `deep`. When a closure retired, each end kept its peer's pose as the exact batch then had it.
Every later common move of all passes was granted free, and so was each owner's answer to the new closures on its own path. No engine could know more of a retired closure. Worst pose of three seeds, in mm:

| a closure retires | at once | 20 passes later | 40 passes later |
| --- | --- | --- | --- |
| 25 closures a minute, after 60 passes | 23 | 9 | 6 |
| the same after 150 passes, retiring at every tenth | 23 | 16 | 18 |
| 2 closures a minute, after 60 passes | 196 | 69 | 57 |

A fixed wait fails as the shift goes on. A wait that grows with the shift keeps a fixed share of all passes raw, which is still linear growth. This is a model of one kind of design, and no proof against all.

| other options | result |
| --- | --- |
| virtual anchors every 20 m | An earlier toy was 29 to 225 mm off, with 0.89 of the batch's sigma. They are exact only if the front end makes its closures to the anchors, which makes them tags |
| revise retired closures by letter | It is the iteration that the model lacks, but every owner of an old pass must then be alive and in reach. Not built |
| one custodian holds a tunnel's pose graph, and floods its marginal | The growth would be on one robot and its keepers. A robot that is cut off from them could not place its own poses within its evidence. Not built |
| sum a crossing that has no closures, once the map knows both mouths | Helps only fleets that make none, and takes from the judge the steps that nothing else tests. Not built |

**The growth.** Records grow in proportion, by 77 a pass. The solve grows much faster, since closures to random passes make every cross-section of the tunnel one dense block.
`benchmarks/untagged_passes.py` times one belief for a tunnel of 180 m in space:

| passes | 10 | 20 | 40 | 80 | 160 |
| --- | --- | --- | --- | --- | --- |
| records | 693 | 1,468 | 3,009 | 6,092 | 12,245 |
| one belief, s | 0.11 | 0.36 | 0.76 | 5.1 | 88 |

So promise 4 ends at about 120 passes of one such tunnel, by all vehicles together. This is unsolved, and no proved limit. Owners could keep their own passes and revise closures by letter, at a bounded cost for each.
But closures are most of such a tunnel's stiffness, so their terms would need a Λ that counts nothing twice, and nobody has found that even [among tags](retiring-closures.md).

**Advice.** Hang tags where there is traffic, so that two are in view at once.

**Test.** `test_old_passes_through_an_untagged_tunnel_retire` is an expected failure.
