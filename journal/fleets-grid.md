# The grid belongs to the fleet

## The problem

A drawing in degrees or feet was measured from its own first vertex, each time it was read. So an edit moved the frame under a further shift, and under the walls.
The missing rule was that **the first drawing chooses the grid, and every later one is converted onto it.**

## The options

| option | result |
| --- | --- |
| guess a shift from buried tags (built, and deleted) | it missed 27 of 32 moved portals, and refused a right drawing with an undrawn bay. No tag shows a shift along a lone tunnel |
| round the origin to a coarse cell (not built) | it changes every stored map's coordinates, and still jumps at a cell's edge |
| put the grid in the robots' logs, and gossip it (not built) | it would serve robots that run alone too, but needs a new kind of measurement, on disk and on the wire |
| refuse degrees wherever no grid is known (not built) | it breaks programs that follow 0.5.0's manual |
| the fleet gives its robots the grid at each start (chosen) | no disk or radio format changes. Stored fleets already have the grid, in their input or their record of shifts |

The client reads it from `/v1/status`, which costs one more call for each clearance. The converted walls are kept for the next call.

Plain metres don't say whether `mine.origin` is in them, and 0.5.0's users had to add it themselves. So the datum has up to 12 ends of the fleet's tunnels, which are exact, unlike tags.
The reading that has vertices at more of them wins, and a tie is refused. The portal alone would not do, since it is the vertex that gets edited.

## What it leaves

- A robot that runs alone, or a fleet that is only posted to, has a frame that its users' priors chose. Nothing in the system relates that to degrees, so the answer has `is_origin_assumed`.
  Two mines can share such a drawing and a map, and differ in their origins, so no fix is possible. `Walls.read` takes the `origin` from a caller who knows it.
- A recording that was converted from a drawing with another portal has other tags, and is refused as a further shift. One that differs by rounding is [moved](bugs/bug-converted-day-on-another-grid.md).
