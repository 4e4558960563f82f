# Sums by place

## The problem

0.2.0 sent every robot every record. Catching up therefore cost as much as the time away: with 400 robots,
`underfold` had not settled after 100 s, and its floor, the bytes over the tightest link, was 95 s. Tuning could
not cure that. What differs between two robots has to be bounded by the size of the map.

Information adds, so the terms of all the passes through a place can be one table. The questions were what the
table is over, how it stays exact when added in any order, and what a place is.

## What a table is over

| option | outcome |
| --- | --- |
| landmarks' positions in the mine's frame | Not built. Two robots linearise at different guesses of a map that bends by metres, so their terms can't be added. |
| positions in a frame of the place's own | Not built. Someone must choose the frame, and two fragments would choose differently. |
| lengths, angles and torsions between neighbouring landmarks | Chosen. They are the same in every frame, and a sum needs no agreement first. |

A term's rows follow the minimum spanning tree of its landmarks. Two robots in one tunnel nearly always choose the
same tree, so their rows coincide. Where they don't, the sum just has more rows than freedoms.

## Exactness

This was the first design. [sum-bytes.md](sum-bytes.md) has what replaced it, and the last section's stand-ins.

Floats add differently in different orders, and a difference between two versions would not then restore the later
one bit for bit. So every entry is an integer multiple of a power of two, and `compose` is exact and associative.
η is worked out from the rounded Λ. With the unrounded one the gradient is wrong by the rounding times the distance
from the nominal value.

| coding of a whole sum | bytes a landmark |
| --- | --- |
| first columns | 30 |
| names and coarseness as differences from the last row of that sort | 27.5 |

The hope was 20. After 15 minutes of 400 robots the map is 124 sums and 267 kB, over 8,405 landmarks with those
that two sums share counted twice.

A difference can also be coded relative to the version that its receiver holds, which spares the rows' names and
nominal values. It saved over 25% on ground that was already known, but only 12% in a run of 12 robots, where most
ground was new.

## What a place is

Fixed places, named by a hash of a landmark or by a grid, need either the mine's frame or tags that are numbered
along the tunnels. Neither can be assumed. So a sum has a random name, and grows along the tunnels to 96 landmarks.
A smaller sum that overlaps a larger is absorbed by it. That cleans up after the first minutes, and after a
partition, at the price of flooding the smaller one again.

A piece's joint to the piece before may lie in another sum. It is no valid evidence without both, so each sum has a
*boundary* side that lists what it needs, and a robot believes it only while those needs are met.

## What failed

- **A table with needs as a body of its own.** It is not rigid, and after rounding not quite definite. The judge
  overflowed on it. Treating each as a bare amendment then left sums waiting for ever, when the amendment was all
  that tied them to the map. Now it is added to the tables that it touches (`sums/claims.py`).
- **Overlapping bodies in one sum** gave NaN on 2 robots of 400, and never in a small fleet. They are now joined.
- **Keeping a piece raw if it met a tag that the sums held far away,** as a guard against twin tags. That is what
  every loop closure looks like. It kept 1% of poses raw, which was 420 kB in 4 minutes and twice the sums. Twins
  now go to separate sums, which the judge can part.
- **Subtracting a piece from its sum** when a pose in it turns out to be needed by a prior or a strong closure. Not
  built: it needs the custodian alive, and is a second way to count wrongly. The owner publishes the pose's
  conditional given the landmarks, which adds no information.

## A wrong guess: that conditionals are rare

Every robot has a prior on its first pose, and so one conditional. Each closure within a few hundred poses changed
it slightly, and each change was flooded: 6,200 revisions and 570 kB in 15 minutes. After the stop they were 170 B a
robot, against 145 B of increments. A revision is now published only if it would show. On the same seed that left 78 B.

## A flipped tunnel in 3D

One clean 3D mine in 14 ended 19 m wrong, with two tags disputed. We suspected the judge. The cause was the layout that
starts it: each row's value is nominal + Λ⁻¹η, and two strong torsions were held only in their sum. Rounding left
their difference without information, and a closure's pull turned both by 2.4 rad. The ridge is now a share of each
row's own information, as the rounding is.

## Rounding that left a sum indefinite

Of ten 15-minute runs of 400 robots, at least five filled all their cores between minutes 5 and 14 and never recovered.
Shorter runs and small fleets had shown nothing. We first blamed the rule that issues lost terms again, and then the
judge's cold selection. But the raw pieces were in no sum, and all came from a few places: every robot that passed there
disagreed with one sum.

A row on known ground took the steps of the best row of its kind, on the theory that other terms hold it. A weak length's
diagonal then rounded to 0 while an entry beside it did not, and no other term need have that row. Such sums had
eigenvalues of −5 to −10 of their diagonal, and their layouts were up to 6 km wrong. Raw path followed, then promoted
closures, cold selections and overload. One `untagged` seed in 200 diverged for the same reason.

| change, added in this order | worst row of those layouts | `untagged`, seed 1075 |
| --- | --- | --- |
| none | 6,111 m | the solve diverges |
| a ridge of two steps in the layout, and entries that the diagonal can't support set to 0 | 0.02 m | 167 mm off |
| every row keeps 3 bits | | 0.6 mm off |

Setting entries to 0 was a mistake, and went again. A joint's rows are perfectly correlated, so rounding puts half such
entries over the limit, and the fault search found a sum that this had made indefinite.
