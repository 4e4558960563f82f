# Routes are drawn backwards from the end of the shift

## The problem

The hard case for settling is one connected group, so `underfold` has to end with all 400 robots connected and at
least 30 hops across, on any seed and for any duration. Links have to follow from a fixed range along the tunnels.
Robots that wander at random don't give that: they are 150 m apart on average, but the widest of 400 gaps is several
times the mean, and a range that spans it shortens the diameter.

## Options

`benchmarks/world.py`, 20 seeds of `underfold` (900 s), links at the end. Both ways are in the product, as
`evenly_spread_at`.

| robots evenly spread at | range | seeds with one group | median groups | hops across | neighbours |
| --- | --- | --- | --- | --- | --- |
| the start | 200 m | 0 | 61 | 12 to 23 | 5.3 |
| the start | 300 m | 0 | 18 | 14 to 41 | 9.0 |
| the start | 500 m | 4 | 3 | 19 to 36 | 18.0 |
| the start | 800 m | 20 | 1 | 17 to 21 | 33.5 |
| **the end** | 300 m | 20 | 1 | 55 to 65 | 6.6 |

Driving forwards, none of these ranges meets both demands. Two more ideas were not built: picking the range for each
seed, which makes the radio depend on the answer; and fixed patrols, which would stop robots from crossing each other's
old paths, the source of most closures.

So robots are placed where they *end*, and their walks are mirrored in time. That is fair only if a walk looks the same
in both directions. Choosing the next tunnel in proportion to its traffic, without turning back, doesn't keep haulage
ways at their stated share. The flow between two mouths is instead made symmetric, `w_a w_b / (W - min(w_a, w_b))`, and
what is left turns back. Equal tunnels then cause no U-turns, and haulers turn where their way ends.

## What it costs

- The fleet is connected at the end, and not before. At 300 m, on seed 0, it has 17 to 22 groups from 100 to 780 s, 12 at 840 s
  and 6 an instant before the end, when links that flap or are out come up. So the headline settling time includes
  some catching up. With a 400 m range there are 3 to 7 groups throughout, and 39 hops at the end.
  `underfold` now has 450 m, which keeps most of the fleet together and still ends over 30 hops across.
- A longer shift is another shift, and not the same one continued.
- Robot 0 is drawn forwards from the portal. Otherwise nothing makes a robot pass the only survey of `portal-only`.

## A wrong guess

`underfold-fragments` first shared the even ending. At 200 m it then ended with 373 of 400 robots in one group, which
is not the fragmented fleet that it is there to test. It now spreads at the start.
