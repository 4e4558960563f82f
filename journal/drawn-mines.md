# A drawn mine's tags hang by chainage, and a fleet keeps the ones that it has

**The problem.** Each drawn line got its length over the spacing in tags, rounded and spread evenly, from one stream of random numbers. So a tunnel of 198 m in
66 legs had no tags, and in legs of 5 m it had 40 for 25. Lengthening one heading by 4 m moved tags all over the mine, and `--from` refused the next shift.
Robots also stopped for 3 s at the end of every leg, and saw round only one joint.

| option | |
| --- | --- |
| carry the rounding over from line to line | mends the count, but every later tag still moves |
| merge the legs, then spread tags as before | the same; and a new side heading splits a tunnel and moves its tags |
| chainage by the shortest way from the portal | stable for dead ends, but a cross-cut changes every distance beyond it |
| a lattice in space, with ids hashed from the place | stable under any edit, but the spacing varies by 41% with the direction, and ids no longer count up |
| keep the tags with the fleet only | exact under `--from`, but two recordings of a growing mine would disagree |
| **chainage along headings in digging order, and the fleet's tags on top** | chosen |

Only the last was built. Lines are dug in the file's order, as far as they meet what is there, so nothing depends on a later line. Tags are placed on the lines as drawn,
and only then given to the nearest tunnel. Cut tunnels would not do: they are sampled by their length, and straightened near junctions.

A line that is inserted in the middle of the file renumbers the headings after it, as does a new line if some of the drawing can't be reached. Under `--from` that
doesn't matter. The true places of the tags were already stored with the fleet, so no format changed: they stay, and today's rule adds tags only where none is within a spacing.
The same step keeps the tags of an earlier release. Its last day is made again by the rule that generated mines still use (`tags.along=tunnels`), which a kept scenario
without that key selects. A fleet of three that release 0.4.2 had run kept its 55 tags, and gained 4 in 40 m of new heading.

**Legs** are chained before the drawing is cut. Merging tunnels afterwards would fail for legs under a metre, which the snapping joins into triangles. A corner of over 60° stays a junction.

**Missing heights.** Our first version filled line after line from its neighbours. Two legs that both lacked their shared height got different ones, 15 m apart, and so didn't join.
All missing heights now come from one least-squares problem: the evenest grades, with firm ties where lines meet in plan.

**Levels in 2D.** Joining in space alone would break drawings whose heights are rough, or 0 on some lines, which worked before. So heights count from 5 m, and only if that cuts no tunnel off.

**Checked.** All 16 built-in scenarios give the same tags, and the same first 3,000 measurements of robot 0, as release 0.4.2.

## How a further shift knows its mine, and a repeat

The truth shows another mine if any tag of a generated mine is elsewhere, or if most tags of a drawn mine are outside its tunnels.
An input repeats old measurements if it has three or four equal values in a row with a step among them, on any robot. It takes more if the values are coarse, or come from another robot's long log.
One repeated step at the seam of two files is enough, and so is a day that has nothing else. Lettered robots keep their ids even on a day with only one letter.
