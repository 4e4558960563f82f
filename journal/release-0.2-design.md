# The engine of release 0.2

How it worked and what its parts cost, as its manual had it. All of this is history: it flooded every piece of path to
every robot, so catching up cost as much as the time away, and release 0.3 replaced it with sums under custody.
The code and the commands are at ad41e66. [Its figures](release-0.2-figures.md) are the baseline for later ones.

## How it works

This page describes the default engine, `clustered`. Its parts have pages of their own:

| page | part |
| --- | --- |
| own-path.md | a piece's bytes, and how a robot keeps its own poses |
| exchange.md | how records and letters travel |
| folding.md | how other robots' records are summed, so that the graph stays the size of the map |
| graph.md | the solver |
| outliers.md | the judge of frames and false measurements |
| catching-up.md | the summaries that stand in for a backlog |

### Where it departs from textbook belief propagation

Textbook Gaussian belief propagation (`--engine loopy`) passes a message along every edge between a variable
and a factor. In a mine that fails three ways: a correction moves one pose a round, a variance counts the same
evidence once for every path that it can take, and most edges join robots that are no longer in range.

`clustered` groups the variables until the graph has no loops. The landmarks, with the few poses that robots
share, are one cluster: the map. Each piece of a robot's path is a cluster that hangs from it. On that tree,
belief propagation is exact in means and in covariances.

```
 robot A: poses and raw measurements                         robot B: the same
    |  one message for each piece of path                          |
    v                                                              v
 [ map = the product of the live records ] <-- neighbours pass on what the other lacks --> [ map ]
    |  the belief, back down to the poses                          |
    v                                                              v
 A's poses <------- letters about each closure, owner to owner -------> B's poses
```

Poses and raw measurements have one owner. **The map does not: every robot holds every record and solves the
map itself**, because any robot must answer for all of it, even when cut off. There is no leader, and every
robot runs the same code. A robot's CPU and a link's traffic therefore grow with the whole fleet. A solve does
not grow with the shift, because other robots' records are folded into one sum for each stretch of tunnel.

### Records

A record has an owner, a topic, a span and a revision. It replaces every older record of that owner and topic
that overlaps its span, so no measurement is ever in two live records, and the belief is a function of the live
set, whatever the order or number of deliveries.

| topic | span | holds |
| --- | --- | --- |
| piece | pose ids | the odometry into those poses and the sightings from them, as a Gaussian over the piece's two end poses and its landmarks |
| edge | seqs | one prior, survey or promoted closure; or the pull of a run of closures. It is about 30 B in 2D |
| life | | a number that changes when the owner restarts |
| need, head, sums | | the parts of a summary, which stands in for pieces and edges that are still on their way |

A piece is up to 400 poses. It is cut shorter at each promoted pose, after nine new landmarks, and where its
odometry allows a bend of 0.05 rad. It is stated in the frame of its first pose, so no rigid motion makes it
stale, and is linearised where its owner expects the map to put it. Pieces are independent of each other: any subset of them is a valid graph. A survey is named by its
content, so it counts once however many robots hold it.

A robot publishes a piece when it is complete, after 22 s, or when its measurements pause for 1.25 times the
usual gap between batches. Its own answers also use the measurements that it has not published yet.

### Closures

A closure between two robots is **pulled** where landmarks hold both its poses more tightly than it does.

1. The closure's owner asks the peer for its **end**: the pose as a linear function of the shared variables
   around it, with its noise. Those are landmarks, and the nearest **pin** on either side: a pose that opens a
   path, has a prior, or is named by a promoted closure. The answer also says how far the pose's other closures
   shift it.
2. The owner works out the closure's force and sends it to the peer, who needs it for its own poses. A lone
   closure is done with those three letters. In a burst, shifts and forces go back and forth until they stand still.
3. The owner publishes the force's exact gradient on those landmarks and pins, **with no precision**. No density
   of closures can shrink a variance; the price is the little that they would have tightened it.

An end is worked out once, from 100 poses on either side, or 400 where the path is loosely held. It is worked
out again only if a new pin comes near it, or if the path had stopped there and goes on. A robot's own poses are
moved by the forces of the closures that are in its evidence, and by no others. When a robot restarts, each peer
that shares closures with it compares one digest, and repeats their state only if it differs.

Otherwise a closure is **promoted**: published as measured, with both paths cut at its poses. That is exact, but
every robot pays for it for the rest of the shift. A closure is promoted when

- it is trusted, joins a robot to itself, or has an end that landmarks don't hold;
- its poses would give way by more than 60% of its residual;
- its ends lean on different landmarks, and lie in different frames or where the map's uncertainty is over 15% of
  its variance;
- one of its ends leans on something that has left the map, or that a peer who is out of reach never sent;
- it bears on the origin of a local frame, or is one of a crowd on one pin, which would together move the pin
  by over half of their residual;
- its force has not stood still after 20 rounds, or its record after 6 revisions;
- the map puts it far beyond the gate, though its two ends agree with it;
- a review finds that one sigma of bend in its stretch would swing the map by more than 0.25 m.

A closure whose peer is out of reach waits, and is not in the evidence until then.

### Reviews

A record is exact at the shape about which it was linearised. In a **review**, a robot solves the map and builds some
of its records again at the shape that it now believes. The difference in gradient, put through the belief's
covariance, is how far the map would move. If that is over the robot's share of the 1 cm, it publishes the worst
records again. The share is 4 mm over the root of the fleet's size, between 0.6 and 1.5 mm, and 1.5 mm once the
measurements have stopped.

While it measures, a robot reviews about every 20 s, or up to 90 s in a large fleet, and there up to three times as
often after a review that had to revise. Once the measurements have stopped, it reviews when records stop arriving.

| record | is built again |
| --- | --- |
| a new piece | once, unless every sigma in the map is under 5 cm, or at a pause if bending it barely swings the map |
| an older piece | when its shape has moved, and its last error, scaled by that move, could matter |
| a pull | once, and when its closures' forces change or a piece of its stretch is built again; a few more in turn |

### False sightings

The owner screens sightings before it makes a piece. One that is ten sigmas from its own track is rejected. A
short track among long ones stays out if it lies on another tag's track, or names a landmark that the map
already has, until a review finds that the map agrees. If a whole track contradicts the map, every robot leaves
that piece out until its owner publishes it without the track.

### Error bars

Covariances are the exact marginals of the live records, widened by 5% in sigma for rounding and
linearisation, by a term for the curvature of long tunnels, and by `noise_scale` where the residuals show that
the data are noisier than stated.

## A robot's own path

How it works says what a piece is. This page has its bytes, and what the path costs its owner.

### A piece's bytes

| Part | Holds |
| --- | --- |
| label | the `seq` ranges that it covers and those rejected, the time of the newest, a 16-bit checksum of the measurements, the misfit, the landmark ids |
| shape | the last pose and the landmarks as seen from the first pose, on a grid of 0.5 mm. The piece is linearised there: where its measurements, the piece before and the owner's last belief together put it |
| root | the square root of its information, row by row, in steps of 2^-7 of a sigma |
| target | chosen after the root is rounded, so that the gradient is right at the shape that the owner expects |

A row of the root states a landmark as a rigid motion of those before it, plus shares of the earlier rows. The writer
checks the result, and uses finer steps if any direction's sigma would be off by 3%. Those steps are the coarsest. A piece
is up to five bits finer where a bend in it would swing the map, one bit finer on ground that its owner's map lacks, and a
revision finer by as much as the map is floppy. All numbers are Rice codes, and reading them depends on no floating-point result.

A record with an empty body says nothing, and only withdraws what it outranks.

### Memory and restarts

A robot holds the raw measurements of six stretches of 400 poses, and reads any other back from its log. For each piece it
keeps every 20th pose as a linear function of the piece's shape, about 5 kB. Those are also written to its notes, so
a restart fits nothing again. If the notes are lost, it reads and fits every piece once. Any other pose is worked out when it
is asked for, as are those of a piece that the map has bent by more than 0.01 rad.

### Costs

`python benchmarks/own_path.py`: one robot of `underfold`, alone and without closures. These are CPU times of single
runs on a busy AMD EPYC virtual machine. All its ground is new. In a fleet of 12, with closures, a whole piece
averages 123 B.

| 15 minutes, with `--set` | piece, B | decoding, µs | driving, ms a second | a query's draft, ms | a snapshot's poses, ms |
| --- | --- | --- | --- | --- | --- |
| (2.5 landmarks in view) | 129 | 3.4 | 0.49 | 4.5 | 3.6 |
| `tags.spacing_m=5` (4) | 216 | 7.6 | 0.52 | 5.6 | 5.0 |
| `tags.spacing_m=2.5` (8) | 511 | 24 | 0.80 | 8.9 | 9.0 |
| `dimension=3` | 251 | 9.9 | 0.88 | 9.1 | 13 |

With `--minutes 480`, driving takes 0.44 ms a second, a draft 5.2 ms and the 28,801 poses 103 ms. A restart takes 4.6 s, of
which 2.6 s reads the log, and twice that on a busier machine. With `--memory`, the path then holds 16.6 MB, its 1,441 claims in
the graph included.

## The shared graph

`driftmap.graph` turns the claims that a robot holds into its belief: the nonlinear optimum of the claims that
are in, with covariances. The belief depends on the set of claims alone, not on their order.

```python
import numpy as np

from driftmap.geometry import GROUPS
from driftmap.graph.factor import MINE, Claim, Factor, Kind
from driftmap.graph.map_graph import MapGraph

graph = MapGraph(GROUPS[2], robot=0)
place, root = np.array([[100.0, 2.0]]), np.eye(2) / 0.005
survey = Factor(MINE, (), np.empty((0, 3)), (7,), place, root, np.zeros(2))
graph.add(Claim((0,), Kind.DOUBTFUL, (survey,)))  # `remove` goes by the claim's name, here (0,).
belief = graph.belief()  # The same object until a change; a new one ends the last.
print(belief.map())  # Every landmark, with the error bars that answers give.
print(belief.covariance([7]))  # Plain first-order; a pose's key is (robot, id).
```

### Parts

| file | job |
| --- | --- |
| `map_graph.py`, `belief.py` | the claims that a robot holds, and what can be asked of the result |
| `factor.py`, `gradients.py` | factors and claims; one factor's gradient |
| `problem.py` | claims as flat arrays over numbered nodes, each set spliced from the last |
| `linearising/` | residuals, Jacobians, and the second-order term of a loaded tunnel |
| `sparse/` | a minimum-degree order and a multifrontal Cholesky, both straight from the factors; selected inversion |
| `solver.py`, `solution.py` | Gauss-Newton, then Newton near the optimum, with Levenberg-Marquardt in reserve |
| `judge/`, `verdict.py` | frames, starting values, and which claims are in |
| `curvature.py` | from first-order covariances to error bars |
| `folding/` | other robots' settled claims, summed by place |
| `tools/` | how kernels are compiled; pointers and SIMD; ragged arrays, small matrices and nearest neighbours |

### Error bars

An answer's covariance is the first-order one, times `noise_scale`², plus a curvature term, times 1.05². The
term covers the way a heading error pulls a point back along its lever: 1.75 σθ² (trace Σ · I − Σ), where σθ²
is the heading variance near the point. It never narrows any direction.

A piece that the map bends by more than 0.05 rad from its stated shape is wrong at second order until its owner
sends it again. Meanwhile every sigma is wider, by 40% for each further 0.1 rad of the worst such piece.

The share of the truth inside 95% ellipses, for one pass of 2.4 km, over 500 seeds (`trial` in
`tests/graph/test_curvature.py`; ±1.2 points or better for the answers' landmarks). The ratio is the median,
over landmarks, of the answer's sigma to the first-order sigma in the direction where it is largest.

| tunnel | first order, 2D | landmarks, 2D / 3D | poses, 2D / 3D | ratio, 2D / 3D |
| --- | --- | --- | --- | --- |
| straight, tied at the portal | 83.4% | 97.4 / 97.0% | 97.5 / 97.9% | 3.70 / 3.86 |
| straight, in a local frame | 83.7% | 96.4 / 98.4% | 96.4 / 98.5% | 3.78 / 4.16 |
| ring, tied at the portal | 94.7% | 96.3 / 96.9% | 96.5 / 96.9% | 1.05 / 1.06 |
| straight, a survey every 500 m | 94.8% | 96.3 / 96.6% | 96.3 / 97.5% | 1.05 / 1.07 |
| straight, surveyed only at both ends | 91.6% | 95.1 / 97.2% | 94.6 / 97.5% | 1.33 / 1.81 |

### Folding

In a large graph, other robots' poses are eliminated and what is left is summed by place: see folding.md.

### Cost

`python -m benchmarks.belief out/robots/7` replays one robot's archive and times a belief with its whole map. This
one is from 7 minutes of `underfold`: 400 robots, 16,600 records and about 5,400 live claims. Times are CPU times
with cold caches, on one hardware thread of an AMD EPYC whose other threads were busy. Under that load one run can
take twice as long as another, so each cell has the median of five runs, and in brackets the least.

| new since the last belief | time | peak memory beyond the start | hour 8 (`--hours 8`), one run |
| --- | --- | --- | --- |
| the robot's own newest piece | 63 (43) ms | 3 MB | 98 ms |
| 30 records | 116 (67) ms | 3 MB | 122 ms |
| 800 records | 226 (171) ms | 8 MB | 208 ms |
| 4,000 records | 373 (270) ms | 11 MB | 260 ms |

The map is about 5 ms of each. With 800 new records, over half goes on folding them and on summing again the
places that they bend.

A solve ends at a step of 1 µm. In a large graph (about 4,000 factors between poses, or 2,000 in a mine) it ends when all the
steps still to come add up to 0.01 mm.

### Limits

- What isn't folded costs more as the shift goes on.
- A long straight tunnel that its two surveys squeeze hard enough can buckle to either side. Both are optima, and
  robots that got there by different routes could differ.
- Every belief solves the whole map, however little has changed. With 8 landmarks in view, or in 3D, the factors are
  wider: a quarter of the mine then costs about as much to factor as the whole does with 2.5 in 2D.
- The kernels are compiled on the first run, in several processes (`system/compiling.py`), and cached.

## Taking in other robots' records

At full size a robot receives 40 records a second, and over a million in a shift. It eliminates the other
robots' poses and adds what is left to a sum for each stretch of about three tags, so its graph
stays the size of the map. Folding starts at 4,000 records or 100 owners; a smaller graph holds them all as claims.

| term | meaning |
| --- | --- |
| knot | another robot's pose, with the end of one piece, the start of the next, and the pulls anchored there |
| place | the sum of the knots that hold the same two central landmarks (three in 3D); one claim in the graph |
| chart | the shape of a place's landmarks about which its sum is expanded |
| atlas | where each landmark is, by the last verdict or by a piece that has come since |
| shelf | the scratch file, with every folded record. It is never synced, and a restart makes a new one |

### A record's way in

1. A prior, survey or promoted closure becomes a claim at once. A piece or pull waits as bytes until 600 have
   come or a belief is due. Then the batch is decoded into flat arrays, and counted in the evidence.
2. The **gate** fits each piece to the atlas. One that agrees (χ² under 50 plus its coordinates, on landmarks of
   one frame) is in, and places its new landmarks for the next piece. Any other goes to the
   judge as a claim, and is folded once it is in. If over 600 pieces are waiting, the first of
   each owner's are judged at once, and the gate follows their paths from there.
3. Each knot is added to its place. When one of its records is replaced, the old knot is read from the shelf and
   subtracted.
4. After a solve, a place that has bent from its chart by over 4 × 10⁻⁵ rad is summed again from the shelf, and
   the graph solved again. Where the map's largest sigma is over 1.5 m, that angle shrinks as its root.

A knot stays in the graph, or comes back, while

- a claim names its pose, or the pose opens a run or is a local frame's origin;
- one of its landmarks clashes or is a hinge. Sums that outnumber the other side of a clash 16 to 1 stay folded;
- a removed piece has left a gap beside it in a tunnel that few have driven.

`Belief.frame_of` gives `None` for a folded pose, and the next belief has it. What a full disk refuses stays in memory.

### Parts

| file | job |
| --- | --- |
| `engines/clustered/ledger/`: `ledger.py`, `coverage.py` | the live set: its version, digest and evidence |
| `batch.py`, `intake.py` | records that wait, their decoding, and which of them fold |
| `graph/folding/`: `folder.py` | what passes to the graph before a verdict, and back after it |
| `knots.py`, `loose.py` | where each knot belongs; the records that are in the graph |
| `shelf.py`, `index.py`, `atlas.py`, `places.py` | the state: 16 bytes of memory a knot, and the rest by place or landmark |
| `gate.py`, `homes.py`, `knot.py`, `sums.py` | the kernels |

### Cost

`python -m benchmarks.intake ROBOT_FOLDER --hours 8` replays a robot's archive, here from 7 minutes of `underfold`
(400 robots, 60 km). Later minutes repeat its paths with fresh noise. Times are CPU times on one thread of a busy AMD
EPYC, where one run can take 1.5 times another. Memory is the ledger's and the graph's, after `malloc_trim`.

| minute | records | taking in a record | a belief, after 75 s of records | memory | shelf |
| --- | --- | --- | --- | --- | --- |
| 5 | 11,000 | 29 µs | 210 ms | 19 MB | 1 MB |
| 16 | 35,000 | 26 µs | 250 ms | 24 MB | 5 MB |
| 65 | 134,000 | 31 µs | 310 ms | 25 MB | 19 MB |
| 480 | 991,000 | 32 µs | 200 ms | 34 MB | 145 MB |

With `--restart`, loading the 8 hours takes 27 s, the first belief 7 s more, and memory is 42 MB.

With `--check`, the map as the records came is compared with the map after a restart:

| records | worst landmark | worst variance |
| --- | --- | --- |
| the 7 minutes | 0.002 mm (0.006 mm from a graph that folds nothing) | 0.02% |
| 21 minutes | 0.019 mm | 0.02% |
| the 7 minutes with one prior and no survey, so that sigmas reach 200 m | 0.058 mm | 0.05% |

### Limits

- Only a piece whose landmarks hold its last pose is folded: 98% or more with a tag every 2.5 to 14 m. Untagged
  tunnels, promoted closures, the parts of pulls that lean on a pin, and the robot's own path stay in the graph.
- Sums are not kept across a restart, which reads every record twice.
- Summing again is most of a belief's cost in the first hour: about 10,000 knots after 75 s of new records.
- A sum is dense, so memory grows with the square of the landmarks in view. With 8 in view, 100 robots in 15 km
  took 44 MB; in 3D, 21 MB.
- A gap between two busy stretches that share one landmark is not seen as a hinge.

## Frames, false measurements and clashes

Every robot decides for itself which frames exist and which measurements are in. The decision is a function of
the claims that it holds, so robots that hold the same claims agree. A claim is in at full weight or out; none
is down-weighted. The code is `src/driftmap/graph/judge/`.

### Frames

| Evidence | Effect |
| --- | --- |
| A shared pose, a prior, odometry or a trusted closure | joins two bodies at once |
| 2 shared landmarks (3 in 3D, not in a line), at least 0.25 m and several sigmas apart, whose distances agree | joins them; surveys and sightings of a robot count as such points |
| Fewer shared landmarks | a hinge: each frame keeps its own copy, and the copy in `mine`, or else in the smallest frame, is reported |
| One closure between two frames | is listed as rejected until a second agrees, or a cycle through other frames does |
| Up to 4 closures that are the only link between two frames | are rejected while as many others contradict them |
| A claim whose poses no path has brought | waits |

A local frame's origin is its smallest pose.

### The test

A claim's *strain* is twice the cost that it adds to the optimum of all the others. For a true claim it is χ²
with one degree of freedom per row, however far the map has drifted, so a closure after a long loop passes.

| Claim | Out if |
| --- | --- |
| Survey, lone sighting, sighting of a robot, closure | its strain is beyond χ² at 10⁻⁶: 27.6, 30.7 and 38.3 for 2, 3 and 6 rows |
| Precise closure (rotation within 0.025 rad, or an axis within 5 mm) | its own residual is beyond that limit, or its strain is over 100 |
| Up to 6 neighbouring closures | their joint strain is beyond one closure's limit plus what the further rows explain |
| A path | one of its landmarks clashes, and it is on the less supported side |

Data that are noisier than stated widen every limit: by up to 4 times in variance, or 100 times if all the tests
together look Gaussian, and always by what the paths' own residuals show. Data more than 16 times cleaner than
stated narrow a closure's limit, to a third at least.

### Clashes

Paths share a landmark without a test only if they also share its neighbours at the same distances, or put it
on the same spot. Any other sharing is a *tie*, which is tested like a closure, with a limit of 100. If a tie
fails, the place with more information behind it wins. The other side's paths go out and `Belief.clashes` names
the landmark, until their owners publish them again without it. A path always beats a survey. Paths from a file
that states its landmark associations are trusted, and never clash.

### Cold and warm

A cold ruling starts from the claims that need no test, and lets the others in by rounds: those with a small gate
first, then those that many neighbours agree with, then the rest. It starts a long loop from the chordal estimate.
Last, each run of up to 4 closures, and each claim that is weakly held, is set against the rejected claims that would
pass without it. With 1,000 closures or more it first tries them all at once, and keeps that if 99.8% fit. A warm ruling goes on
from the last verdict, usually with one solve. It gives way to a cold one when a claim that was in fails, a test is
within 3% of its limit, a rejected claim could take an accepted one's place, or over 1,000 and a quarter of the
closures are new.

### Figures

From `python -m benchmarks.outliers [INPUT] --shares ...`, seed 1, one run each, on one core of a busy AMD EPYC.
GNC is GTSAM's central solver with a truncated loss at 0.99. Each cell gives the false closures kept, the good
ones lost, the RMS distance from a solve that is told which are false, and the CPU time from nothing.

| Input | Good, false | driftmap | GNC |
| --- | --- | --- | --- |
| 24 robots, 5 minutes, no tags, 10% false | 2,627, 303 | 0, 0, 0.000 m, 0.6 s | 0, 33, 0.010 m, 21 s |
| 30% | 2,014, 989 | 0, 0, 0.000 m, 1.1 s | 0, 23, 0.006 m, 23 s |
| 50% | 1,432, 1,579 | 0, 0, 0.000 m, 1.6 s | 0, 19, 0.032 m, 43 s |
| 90% | 270, 2,759 | 4, 5, 0.49 m, 2.4 s | 0, 2, 0.032 m, 101 s |
| `intel`, 10% | 785, 87 | 0, 0, 0.000 m, 0.3 s | 0, 0, 0.000 m, 6.4 s |
| `intel`, 50% | 785, 786 | 2, 0, 0.26 m, 1.0 s | 26, 5, 18 m, 58 s |
| Manhattan, 10% | 2,099, 233 | 1, 0, 0.015 m, 1.5 s | 13, 11, 20 m, 52 s |
| Manhattan, 50% | 2,099, 2,101 | 14, 41, 32 m, 4.3 s | not run |
| `kitti_05`, 50% | 66, 66 | 0, 0, 0.000 m, 0.3 s | 0, 66, 15 m, 0.6 s |
| `MIT`, 50% | 20, 22 | 6, 3, 70 m, 0.2 s | 4, 7, 123 m, 7.3 s |

On COSMO-Bench with its own outliers (`--shares 0`), the RMS error from the truth in metres is:

| Run | Told | driftmap | GNC |
| --- | --- | --- | --- |
| `kth_r3_00`, wifi | 7.57 | 6.39 | 4.52 |
| `kth_r3_00`, proradio | 3.84 | 3.58 | 2.18 |
| `kth_r3_01`, wifi | 3.32 | 2.68 | 2.44 |
| `ntu_r3_02`, wifi | 2.08 | 2.08 | 3.82 |
| `ntu_r3_02`, proradio | 2.47 | 2.47 | 3.47 |

### Limits

- A false claim that drift can explain, and that nothing contradicts, is accepted. So is a run of false
  closures that is the only evidence between two frames.
- The search is greedy. Warm and cold rulings agree in the tests and the fault search, but that is not proven. With
  half the closures false the outcome varies much: over 16 seeds `MIT` keeps 0 to 12 false ones, 3.6 on average.
- Where no gap parts true from false, the growth stops early and every ruling is cold. `mit_tunnels` loses 45%
  of its closures in 3 s. `cubicle`, whose noise has very long tails, loses 18 and takes 8 s.
- Cycles of hinges are not used, though three of them can be rigid. That only loosens error bars, and keeps
  frames apart that a batch solver could join.

## Catching up

Every robot holds every record, so one that was cut off has a backlog: about 200 kB for each minute that it missed
of a 400-robot fleet, or 20 s of one link. When measurements stop and a backlog is still far from done,
*summaries* overtake it. They stand in for the records until those have arrived, and are then dropped.

### The steps

| who | does | size at 400 robots |
| --- | --- | --- |
| a robot in need | floods a **need**, if at its present rate its backlog would take over 15 s: the owners that it lacks, and how far it has each one's path | 1 kB |
| each owner named | eliminates its poses from its records since then. What is left, its **digest**, is a Gaussian over landmarks alone. It goes by letter to a neighbour within three hops | 1 kB for 5 minutes |
| | floods a **head**: the measurements that the digest covers; *holds*, which place the first pose and any promoted one given the landmarks; and its priors, surveys and promoted closures as they are | 170 B |
| that neighbour | adds up the digests that it is sent, and floods the **sum**, in which a tunnel is stated once however many have driven it | 14 B a landmark |
| every robot that lacks any of a sum's records | takes all of those owners' records since then out of its graph, and puts in the sum and their heads | |

These records use the exchange's express lane. The backlog of their owners waits until they have
stopped coming; that of an owner with no summary, such as a robot that has died, goes on meanwhile.

A sum is the rows of a sparse Cholesky factor: each landmark given two or three others, in coordinates that no rigid
motion changes. As in a piece, the rows are coarse and the gradient is exact at the shape that the owners believe.
Both are finer where the map is floppy.

### Why nothing is counted twice

- A head claims *all* its owner's records from one pose and one `seq` onwards. While it is in use, the robot's graph
  has none of them, whichever revisions have arrived.
- A sum is used only if each of its digests is the one that its owner's live head names, none is the robot's own, and
  no other sum in use shares an owner with it.
- Which sums are in use follows from the live records, so the order of arrival and restarts don't matter.

While a summary is in use the status is `catching_up`, and `engine.robots_summarised` counts its owners. When the
records replace it, the means move with no change of evidence: by a few millimetres in a well-surveyed map. The journal
has the bytes, from `python -m benchmarks.catching_up`.

### Faults

| fault | what happens |
| --- | --- |
| a digest is lost, or its merger dies | it is sent again, to another merger if need be. After 24 s the owner floods it as a sum of one |
| a closure is promoted afterwards | the owners issue new heads, with holds for its poses |
| a closure is agreed or rejected afterwards | its owner issues a new head, with the change in its pulls |
| an owner rejects a sighting that its digest covers | it issues a new digest, and its merger a new sum |
| an owner measures on, or restarts | it withdraws its head, after 60 s or at once. Those who used the sum go back to the records that they have |

### Limits

- Summaries are made only while measurements have stopped. In mid-shift a returning robot gets the plain backlog.
- An owner gives none if the missed part of its path is broken, has a piece with no landmarks, or has over 200 pieces
  (about an hour). Pose graphs are never summarised.
- A robot can't use a sum that reaches back past the last 48 records that it holds of one of the owners.
- Sums reach every robot, needed or not, after the fresh records.
- The closures that waited during a partition are agreed first, by letter, and no summary shortens that. Thousands of
  them can fill a single link for minutes, and hold up the summaries too.
- A summary hides the revisions that its owners make afterwards. When 20 fragments of 400 robots joined, five robots
  that were still catching up were 16.5 mm off, and at a dead end with a sigma of 1.1 m, 135 mm has been seen.
- A robot's evidence shrinks while a sum that it was using is made again.
- **Where large groups join on shared cores, summaries don't keep the 30 s.** Benchmarks has the times.

## The exchange

`driftmap.exchange` moves two things between robots, without reading either:

- **Records** go to every robot in reach and stay until a newer one replaces them. Every robot of a connected
  group ends with the same live set, whatever was lost, repeated, reordered, replayed or damaged on the way.
- **Letters** go to one robot, over as many hops as it takes. They may be lost, repeated or overtaken.

It has no sockets or clocks. This passes a record between two robots:

```python
from driftmap.exchange import Exchange, MemoryArchive
from driftmap.model.messages import Record

a, b = (Exchange(robot, life=1, archive=MemoryArchive(), fleet_key=b"key") for robot in (0, 1))
a.publish([Record(owner=0, topic=0, first=0, last=99, revision=0, body=b"a message")])
for tick in range(100):
    for sender, recipient in ((a, b), (b, a)):
        for _, datagram in sender.poll(tick / 100):
            recipient.receive(datagram, tick / 100)
assert b.take_change().added[0].body == b"a message" and b.reachable == {0, 1}
```

`life` must differ at every start of a robot. Call `poll` at `wake_s`, and `economise` whenever measurements are
stored. While `napping`, datagrams may wait until `wake_s` to be read. A robot's nap depends on its part:

| The robot | Measuring | Not measuring |
| --- | --- | --- |
| passes on little | 0.5 s | 0.125 s |
| is a *relay*: it feeds a neighbour a tenth of the owners, or passes on letters | 0.125 s; 0.25 s if nobody is over 12 hops away | 0.025 s |
| has a backlog to move | 0.125 s | 0.025 s |

A robot stops counting as measuring after no post for 1.4 times the usual gap (0.75 to 2 s). It then naps only while
datagrams come faster than that, and twice as long in a group of 100 or more.

### Records

What an owner publishes in one life is a *stream*, measured in 16-byte cells. A robot holds a prefix of each stream.
Records of topics 8 to 15 are *express*: ordinary in every way, but in a stream of their own, so that they never wait
behind their owner's backlog.

Fresh records come unasked. A robot *follows* each owner from its *feeder*, the neighbour on the best route to that
owner. Neighbours also *offer* each other their prefixes every few seconds, and *ask* for what they still lack.

| Rule | Effect |
| --- | --- |
| A feeder sends growth of up to 2 kB, and all express records, as they arrive | one trip a hop, along a tree of shortest paths |
| Another neighbour is asked if the feeder is 1 s late (0.3 s when not measuring) | a broken or full branch is bypassed |
| A range is asked of one neighbour at a time | links share a backlog by their speeds |
| A burst of 24 kB or more is cut into as many as 16 streams, if its owner has several links | neighbours fetch different parts and swap them |
| A backlog is read from the archive when it is sent | a superseded record is a hole; a link that comes back carries no queue |
| Runs of cells are cut anywhere and applied in order | records of up to 64 MiB, passed on as they arrive, in their stream's order |
| A new life is a new stream | a robot with an empty or old disk fetches its own old records like anyone's |
| After 3 s with no new record, neighbours compare digests | a record skipped for a successor that never came is mended |

A full link serves, in this order:

1. letters, which leave a sixth of a datagram for 2 to 5
2. lists of links
3. streams that lag by at most 640 bytes, and a whole backlog of at most 25 kB (after which, 1.2 kB a second)
4. express records of owners that came into reach in the last minute, or of whom there is a backlog
5. other express records, and larger fresh growth
6. backlog
7. the backlog of the owners given to `postpone`, which also waits until no express record has come for 8 s

| Call | Gives or does |
| --- | --- |
| `lag()` | by owner, the bytes of ordinary records that neighbours offer and this robot lacks |
| `behind` | over 25 kB is waiting at neighbours; or, in mid-shift, a tenth of the group is heard only through robots for which that is so |
| `nearby(hops)` | the robots within that distance |
| `postpone(owners)` | ranks those owners' backlog last |
| `pause_fetching(paused)` | takes in no more records; links, routes and letters go on |

A record that loses an overlap is kept and passed on, as a tombstone, until higher records cover its whole span.

`SqliteArchive` is a cache, saved every 4 s and synced only at checkpoints. It files records in blocks of up to
4 kB. A damaged file is replaced, and a block that fails its checksum is fetched again. If either is found while running, it raises `DamagedArchiveError`,
and the robot starts again from its disk in the same process. On a full disk the robot holds up to 16 MB of new records in
memory, then stops fetching until there is room.

### Letters and reach

Each robot floods a list of its links. A link counts if both ends list it, and until it has been silent for 5 s, so
`reachable` is steady under flapping.

| A change | Is listed within, for a group of N |
| --- | --- |
| a link that joins two groups | at once |
| a short cut gained; a much-used link lost or dearer; a robot starting or ceasing to lag | N / 100 s, and at least 4 s |
| any other | N / 6 s, and at least 4 s |

| A link that | Costs |
| --- | --- |
| was silent for most of a second in the last minute | 4 hops |
| is over 38% full, a third of that letters | one hop more every 4 s, up to 4; one less after 30 s under 25% |
| belongs to a measuring robot that has been behind for 2.5 s | more than any way round |

A letter goes to a neighbour that is nearer to its recipient, choosing by queue, recent load and nap, and is sent
again on each hop until acknowledged. It is dropped after 15 s with no route, or if 128 kB are queued for the next hop.

### Links

Robots find each other by beacons and open a session by echoing fresh serials. Every datagram carries the wire
version and a 6-byte BLAKE2b MAC; in a session the MAC also covers both lives, both serials and the datagram's full
number, so old datagrams fail it. Nothing is encrypted. A robot that hears more than 16 others opens sessions with
about 8, and with any that are more than 3 hops away.

A sender paces itself at 100 kbps until the receiver, timing back-to-back pairs, reports a clearly different rate.

`driftmap.radio.link` is the model that relays and the virtual simulator apply: a rate and a queue of 8 datagrams
each way, loss, delay, duplication, reordering, one-way cuts and, optionally, one channel shared by neighbours.
Datagrams are at most 1,200 bytes, of which 28 are IP and UDP headers.

### Figures

From `python -m benchmarks.exchange`, in virtual time, on the `underfold` mine's moving links (5% loss, about 13
neighbours, some single-link cuts). Each robot publishes 120 and 30 bytes every 20 s, and the fleet begins 175
conversations a second, of 35 bytes there and 100 back. A floor is the time that lossless links with no headers would
need, across the worst cut.

| `settle --steady 14`, 400 robots, seeds 1 to 3 | |
| --- | --- |
| Datagrams sent per robot-second, steady | 20 to 22 |
| Record bytes that arrive twice, steady and while settling | 2.5%, and 10 to 12% |
| Load on a link, 99th percentile and most | 31 to 38%, and 43 to 53% |
| A record's delay, median and 99th percentile | 2.0 to 2.2 s, and 5.9 to 6.9 s |
| A conversation, median and 99th percentile | 4.2 to 4.3 s, and 12.5 to 13.6 s |
| Everyone publishes 150 bytes, 33 to 34 hops across | 8.5, 17.7 and 16.1 s; floors 5.6, 14.2 and 11.1 s |
| Conversations under way at that moment | done in 6.6 to 7.2 s |

The floor is set by robots behind a single link. It is highest if they were cut off until the stop, as in seeds 2 and 3.
Seed 3 loses 25 conversations in mid-shift, with robots that were out of reach for over 15 s.

| Other cases | Time | Floor |
| --- | --- | --- |
| `rejoin --robots 120 --seed 2`: one robot returns over 8 links, after 5 minutes | 15 s | 8.9 s |
| `halves --robots 60 --seed 2`: halves join after 5 minutes of the full fleet's traffic | 30.3 s | 24.9 s |
| `express --robots 100 --seed 2`: 190 kB of express records, just after such a join | 17.4 s | 13.0 s |
| `express --robots 400`: 199 kB | 25.2 s | 15.9 s |
| `settle --robots 120 --load 5 --steady 40 --seed 2`: the traffic of 2,000 robots, more than a link carries | 70.8 s | 59.5 s |

While that one robot returns, the others' record delay stays at 1.1 s (median) and 3.5 s (99th percentile).

`python benchmarks/radio_load.py 40 20` puts the full fleet's records through 40 real robots, on a shared AMD EPYC.

| ms of CPU for each robot | Event loop, posts included | Relay |
| --- | --- | --- |
| per second, steady | 10.5 | 1.4 |
| in the 14 s around the stop | 190 | 19 |
| per second at ten times real time (`24 25 1 10`), where a record's mean delay is 0.6 s | 41 | 2.9 |

`python -m benchmarks.archive`, at a million records: 17 to 21 µs a record, 3 MB of memory, 138 MB of disk, 0.6 s to
open and 0.9 s to read them all. A save takes 1.1 ms (median) and 18 ms (99th percentile).

### Limits

- One link carries about 10.5 kB of records a second. A robot or group behind a single link needs that long for all
  that it lacks; summaries send less.
- A link that works one way only carries nothing.
- A single record, however large, leaves its owner at the rate of one link.
- Every life of every robot, and every stripe, stays in the table of streams, at about 15 bytes for each new session.
  Only the first 8,000 of them can have feeders; the rest are offered and asked for.
- Once measurements have stopped, only the robots next to a full link report `behind`.
