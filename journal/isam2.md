# Against iSAM2

**Question.** The goal was for the whole fleet to use at most half the CPU for each measurement that GTSAM's iSAM2
needs in its `update` calls, as a central solver of the same shift. It is missed: the fleet uses 5 to 53 times as
much at the sizes that iSAM2 finished.

## Method

`benchmarks/isam2.py` runs `underfold` both ways. The fleet's figure is all the CPU of a real-time run, relays,
feeders and supervisor included. iSAM2 gets only the true closures, computes no covariance, and keeps its default
thresholds. It is given a batch each second, as the robots are, or each ten, which is about the fleet's staleness.
The ratio is to the cheaper. "Off" is the fleet's worst distance from the batch solution, and for iSAM2 the longest
move of a landmark in one more full Gauss-Newton step.

One run each, at 3dc33f8 on a busy 32-core AMD EPYC. The 400-robot fleet ran at fd9cb17, on four machines.

| robots x s | measurements | fleet, µs | off, mm | iSAM2 each 1 s, µs | each 10 s, µs | off, mm | ratio |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 10 x 60 | 42,000 | 676 | 1.4 | 21 | 13 | 12; 19 | 53 |
| 25 x 60 | 106,000 | 480 | 0.6 | 23 | 17 | 19; 24 | 29 |
| 25 x 180 | 323,000 | 383 | 0.9 | 71 | 34 | 25; 103 | 11 |
| 25 x 600 | 1,073,000 | 364 | 1.8 | 258 | 67 | 10; 13 | 5.4 |
| 25 x 1,200 | 2,145,000 | not run | | not run | 92 | 30 | |
| 400 x 300 | 8,596,000 | 454 | 3.5 | 79 in the first 94 s | 54 in the first 140 s | | under 8.4 |

At 400 robots the benchmark's 330 s ran out, much of it spent making factors in Python.

## What it shows

The fleet's cost is flat: about the same from 25 robots to 400, and falling as the start is paid off. iSAM2's grows
with the shift, since a closure to an old pose makes it eliminate again all that lies between. With a batch each second
it grew elevenfold from one minute to ten, and at that rate would pass the fleet at about a quarter of an hour. With a
batch each ten seconds it grows far more slowly. Neither crossing was measured.

The two do different work. Every robot keeps the whole map and its covariances, finds the false closures, syncs each
batch to disk and talks over a radio; iSAM2 keeps one map, and at these settings ends 1 to 10 cm from its optimum.
Tighter thresholds would raise its cost, but were not tried: the comparison should not be won by tuning the rival.
Even at 20 ms a robot-second the fleet would spend 280 µs a measurement, so no tuning in sight meets the goal at
these sizes.

## Again, at e1cca275

The goal is still missed, and by more: **the fleet takes 12 to 75 times iSAM2's CPU.** Each figure is one run, on four cores of a busy machine, with two runs at a time. The last of them shared those cores with the test suite.

| robots x s | measurements | fleet, µs | off, mm | iSAM2 each 1 s, µs | each 10 s, µs | off, mm | ratio |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 10 x 60 | 42,000 | 844 | 0.1 | 15 | 11 | 12; 19 | 75 |
| 25 x 60 | 106,000 | 736 | 0.2 | 21 | 13 | 19; 24 | 55 |
| 25 x 180 | 323,000 | 678 | 1.1 | 57 | 24 | 25; 103 | 28 |
| 25 x 600 | 1,073,000 | 631 | 0.3 | 224 | 53 | 10; 13 | 12 |

Against a batch each second, the longest shift takes 2.8 times as much, where it took 1.4. iSAM2 ran a little faster than before, so the machine's speed alone doesn't explain the fleet's rise, though a robot that mostly sleeps suffers more from cold caches.
The two commits were not run in turns, and the rise was not traced. A small map is [solved every 10 s](fewer-steps.md#what-stands-in-the-way), and the savings in steps apply only to fleets of over 32. The 400 robots were not run beside iSAM2 again.

## Where the rise came from

The rise is real, and it is in the engine. These are 25 robots for 180 s with one seed, two runs at a time on three cores of a busy machine.

| | µs a measurement | robots' CPU, s |
| --- | --- | --- |
| 3dc33f8 | 265, 273, 283 | 65, 67, 69 |
| 88fcbdfe | 647, 673, 660 | 174, 186, 182 |
| that, with 30 s in place of 10 between a small map's unasked solves | 603, 609 | 160, 165 |

In one sampled run of each, the event loop had as many samples as before, and the engine's thread five times as many. Samples include waits for a core, so only their shares count.

| the engine's thread now | share |
| --- | --- |
| **drafting the unshared path, for a solve:** unasked, 18%; for a query, 8% | 27% |
| the rest of those solves | 18% |
| screening, calibrating and summing the pieces that it issues | 15% |
| closures | 8% |
| own poses for queries, and sweeps | 9% |
| all else | 23% |

A piece is now screened for misreads, leaps and moved tags, and its sensors are calibrated, which takes many fits. A solve does all that again for the path that is not yet shared, so that an answer is what the neighbours would hold.
A small fleet solves more often than it issues a piece, and so pays for its path nearly three times. A map of 400 robots is solved unasked every two or three minutes, and the drafts matter little there.

Rarer solves gain only 8%, probably since the solves that judge new ground take their place, and a status would be 20 s later with a conflict. That was not kept. A lighter screening for drafts would let a misread into answers.
Steady odometry now skips the search for leaps, which can't find one there; that was 1.6% of the thread's samples. Nothing in sight brings back the old cost, and that missed the goal too.
