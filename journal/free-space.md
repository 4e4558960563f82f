# The free space of a drawn mine

## The problem

Testers showed eleven ways to a wrong clearance, most of them too large. The old geometry gave every leg round ends and then tried to take room away again, judged each point by
itself, and tried three points of a line of sight. The missing rule was that **there is rock wherever nothing is drawn.**

`tests/clearance/test_never_too_large.py` draws a true mine, makes an untidy drawing of it, and probes the true one by brute force around each point of a route.
Release 0.5.0 failed 256 of its first 400 seeds: 193 touched rock, and 63 left their floor. The new code failed none of 2,000, nor of 600 others that were first run after the last change.
Of the 2,000 routes, 1,389 were given room somewhere, at 79,700 points. Down the middle of 400 plain tunnels it was within 10 cm.

## The design

- Each leg is cut into slabs of up to 4 m, with square ends. A bend gets a joint of the narrower width.
- A level is grown from a slab, across slabs that overlap at one height, and leaves out whatever lies over or under a slab that it has. Shapely's union of those is the free space.
- Each step of a route is measured against each wall near it, along three directions. A gap along any direction is a lower bound on the distance between two convex shapes, so the ellipse needs no polygon.
- The heading comes from the joint covariance of the nearest tag and the best other tag in sight. The tag's own ellipse in the map always counts too.

## Options that lost

These were reasoned about, and not built:

- One polygon for each band of height. A spiral belongs to every band, and a band's edge would be a wall across it.
- `buffer` of whole lines with flat caps. A line that doubles back gets a round end, and legs that are separate lines get no joint.
- A heading from the map's marginals alone. It must assume the worst correlation, so a common error of 0.5 m and tags 8 m apart give 0.125 rad.
- Taking a plan with no heights to be at the map's height. Tags of another level would then count.

These were built, and failed:

| tried | result |
| --- | --- |
| joints that are fully round only up to a right angle | up to 21 cm too little at bends of up to 109°. They are now round up to 120°, and shrink to nothing at 180° |
| joining a loose end to any vertex within 1 m | room in the rock in 3 of 400 mines, where a bay ended near another line. Now both must be loose ends |
| finding a face from the legs alone | a gap in the line passed for a face, and blocked a plain tunnel. The joints that bridge gaps now count |
| giving a point the nearest slab at its height | 4 of 400 routes stood over or under a ramp, and were given its room |
| squaring an end only if nothing else is near | a last leg of 5 mm rounded a wide bay's face beside a narrow tunnel, in 1 of 2,000 |
| a level for each slab, and every wall for every step | 115 s for 3.1 km of route in `levels`, whose ramps are finely drawn. Sharing levels within cells of 8 m gave 31 s (under a profiler), and leaving out far walls 14 s |

## The cost

These are single runs, in CPU time.

| | 0.5.0 | now |
| --- | --- | --- |
| 18 routes, 3.1 km, in `levels` | 0.9 s | 14 s |
| 31 routes, 3.5 km, in a drawn mine with a spiral | 1.1 s | 13 s |
| a straight route of 40 km, drawn as one leg | not timed | 15 s |

With exact headings, the share of those routes' points that are within 10 cm of the plain figure did not change (99.5% and 98.8%).
The heading and the drift cost room. On a live map of `examples/decline`, the median clearance down the decline went from 1.19 to 1.14 m, and on a level that was mostly blind from 0.06 to -0.56 m.

## What it leaves

- A vehicle that has driven in circles out of sight of tags has drifted more than the direct way says. Only the route can tell that.
- With one tag in sight, the heading comes from the next tag on the map, which may have been placed by other evidence.
- The audit has only snapshots, which have no joint covariances. It checks the clearance with an exact heading, which is the most that a client can get. The heading's part is checked by tests alone.
- [A portal that has moved](bugs/bug-drawing-and-map-do-not-fit.md) is dealt with by [the fleet's grid](fleets-grid.md).
