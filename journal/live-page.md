# The live page: watching a fleet without disturbing it

## The problem

400 robots have about 80 ms of CPU a second each, and one robot's map is 1.3 MB of JSON. A page that polled
every robot's map would cost more than the mapping, and `driftmap run` times the settling on the same cores.

## The server has no loop of its own

Every call to a robot is started by a browser's request, through `Paced`, which shares one run among all who
ask and then rests nine times as long as the run took. So a hidden tab, or none, costs nothing, and there is no
count of viewers to get wrong. The price is that the plots start when somebody starts looking.

With 400 mock robots whose belief changes ten times a second, the page made 104 status calls a second, and
fetched 0.6 maps. The supervisor spends about 11 ms on the fleet's state each second, and about 38 ms on a new
map of 7,502 landmarks (20 to decode, 18 to pack), which it sends as 730 kB.

The browser can't call robots itself: they refuse a foreign `Origin`, and that guard is worth more than the hop.
The page has its own loopback port, because the control port may listen on a network and ask for a key that a
browser can't send when it opens a page.

One wrong guess: the same rest was applied to the picked robot's status. A paused robot makes that call time out
after 2 s, so the page would have ignored it for 18 s after it resumed. A call that hangs is no load, and the
rest now has a limit for each kind of work.

## Ellipses

Median frame in Chromium without a GPU, on an overloaded machine (`python -m benchmarks.page`; for the first
row, with `MOST_ELLIPSES` lifted and `LEAST_ELLIPSE_PX` at 0):

| | Whole mine | Whole mine, ×2,000 | Zoomed 4 times |
| --- | --- | --- | --- |
| Every ellipse on the screen | 87 ms | 105 ms | 32 ms |
| None under 3 px, at most 1,200 | 31 ms | 36 ms | 16 ms |

Thinning takes every 2ᵏth landmark by its index, not the first 1,200 in view, so the same ones stay while the
map is dragged. Magnification was first meant to start at 1. Pose graphs showed otherwise: with the noise that
`intel.g2o` states, ellipses are larger than the building, so the slider goes below 1 too.

## Age by place

A robot reports an age for each peer, not for each landmark. The exact age of a landmark's newest sighting
would need either a field in every record on the radio, or the supervisor reading all 28,000 measurements a
second. Neither was built. The page gives each place the age of the robot nearest to it, which needs nothing new
and answers what a supervisor asks in a partition: which parts of this map are behind? It doesn't show a tunnel
that nobody has visited for an hour, and the legend says what it is.

## Drawing once

The map is one set of scripts, inlined into both the live page and the report. Plots are SVG made in Python,
even the live ones: the sweep needs them without a browser, and two small plots a second cost less than a second
plotter would.

## What the browser test found

After a click on another robot, the panel kept the last robot's figures until the next answer, while its buttons
already acted on the new one. That is the likely cause of one failed run, which never saw its cut-off robot hold
a map. A supervisor could have killed the wrong robot the same way. The panel is now cleared at the click.
