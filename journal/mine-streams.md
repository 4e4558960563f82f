# A robot's stream is a function of a counter

## The problem

A shift is 800 million measurements. Each machine has to make only its own robots' streams, and after a wipe a feeder
has to go back to any `seq`. Yet a closure ties one robot to where another was hours before.

## The choice

Nothing is simulated step by step. A route is a list of tunnels with times, so any robot's true pose at any time is a
binary search and an interpolation. Each random number is a hash of the seed, its purpose and the pose or tag that it is
for. *Which* measurements exist is worked out apart from their values, so a seek counts 64 windows at a time and touches
no geometry.

An ordinary generator for each 20 s window would be as repeatable. But the number of measurements in a window is random,
so a seek would have to visit all 1,440 windows one by one. That was not built. For scale, making one robot's whole
8-hour stream takes 5.5 s, and the seek to its end takes 0.10 s.

## Closures fell short of their rate

The first version gave each window its even share of 25 closures a minute, at whichever of its places a peer had
passed. Early in a shift many windows have no such place, and the shortfall was far larger than we had guessed:

| closures a minute from each robot | even shares | shares raised to make up |
| --- | --- | --- |
| `demo`, 40 s | 20.5 | 23.2 |
| `shift`, 300 s | 17.0 | 24.4 |
| `levels`, 240 s | 13.6 | 25.8 |
| `underfold`, 900 s (24 of its robots) | 23.2 | 26.5 |

That would have tested the engine at two thirds of the stated load. Carrying each robot's debt forward would make a
window depend on all those before it, and lose the cheap seek. Instead a sample of windows across the fleet is tried
once, when the scenario is opened, and one quota is chosen (at most three times the even share) that gives the stated
mean. Closures are therefore sparser than 25 a minute at first, and denser at the end, just before settling.

## Bursts come from meetings

Bursts have to run both ways between one pair, with neither robot's stream looking at the other's. Head-on meetings
follow from the routes alone, and after one each robot drives over the other's newest poses. They are listed once, when
the scenario is opened, and thinned to the stated share.
