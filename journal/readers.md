# Readers return edges, and one place gives them to robots

Five formats need the same things: poses given to robots, an order that robots admit, copies counted once, and
matrices made usable. So a reader knows only its syntax and conventions, and returns edges under the file's own keys.

## How we know that nothing is misread

Counts miss a swapped block or a squared sigma; the cost at the optimum doesn't. We solved the *streams* and compared
with the best cost that GTSAM 4.3 is known to reach on each *file*.

| sets | solver | result |
| --- | --- | --- |
| 13 single-trajectory g2o sets, 2 per-robot g2o sets, 5 COSMO-Bench logs | the audit's | equal to all 7 digits |
| Victoria Park | the audit's, from odometry | 251,642 against 3,092.061: a local minimum |
| Victoria Park | GTSAM, incrementally | 3,092.061 |
| PCM, 8 robots | GTSAM's GNC from the vertices | the same count rejected (112), and 160.3633 |
| MRCLAM 7 | GTSAM, Huber | 13,867.15 against 13,868.46; the same RMS errors, 0.136 and 0.156 m |
| MIT tunnels | GTSAM's GNC | 3,344 rejected and 2,218.6, against 3,346 and 2,205.9; other starts gave 3,773 and 8,931, so this is a weak check |

## Decisions

**Grossly indefinite information keeps its diagonal** (for rounding, see [files and exports](files-and-exports.md)). Refusing is cleaner, but 5,021 of cubicle's 16,869 matrices are
indefinite, and people expect that set to run. A *singular* matrix is another matter: it honestly says nothing in some
direction, and its diagonal would invent evidence there. It is lifted by 1e-8. Both are judged on the matrix scaled to a
unit diagonal, so that INTEL's condition numbers of 2e11 pass untouched.

**Copies are matched by value.** Matching by the pair of poses would be simpler and wrong: COSMO-Bench measures some
pairs from both ends, Manhattan repeats 145 pairs and cubicle 4,383. Matching exact text would count an edge twice when
a second file inverts or rounds it, and counting twice is the one error that this project exists to prevent.

**Edges are never turned round.** Issuing each closure from its newer pose is exact if the information is carried
through the adjoint, but users could then not find their own numbers in a robot's log. So a closure's `pose` may be old.

**The only edge to a branch is trusted.** At first every edge but those between consecutive poses was an ordinary closure.
A fleet run on a six-edge tree then left two edges out and the map in three frames, because robots hold back a lone closure
until a second agrees. No public set showed this. Between two robots of a set, a lone closure still waits.

**The same tags can mean two things.** The copy of Victoria Park in GTSAM's wheel has covariances where iSAM's has
roots of information. Read the wrong way it gives no error, only headings with a sigma of 250,000 rad. That is now
refused, with the setting to use.

## What a sweep of variants found

We wrote small samples of every format again in 336 ways, as editors and spreadsheets save them. None crashed a reader.
Two were misread without a refusal, both in MRCLAM, whose columns have no names: with its columns swapped, the barcode
table or a sighting table lost every sighting as an "unknown barcode". So did an empty barcode table. Skipping unknown
barcodes is right for the 9 in the real set and wrong for all of them, so a file with mostly unknown ones is now refused.
The empty variants of recordings were also accepted in silence, and now get a note.
