# 400 robots took 49 s to settle

**Found by** the main job at bd4bd4a1: `underfold` with seed 39418 for 600 s, on 32 idle cores. What was sent after the stop needed 13.6 s.

## Where the time went

The robots took 3.75 s of CPU each after the stop, which is all that 32 cores give in 47 s. So each 80 ms that a robot spends then is a second of settling.
The run's timed snapshots and byte counts show four stages.

| seconds after the stop | what happened | how we know |
| --- | --- | --- |
| 0 to 18 | the last pieces and closures went round | a snapshot at 18.1 s had all the evidence, and the radio fell quiet |
| 19 to 34 | every robot solved once | snapshots that were asked for at 20 s took 12 to 15 s |
| 34 to 45 | every robot solved again | from 34.7 s on, maps had the same evidence, and means that had moved by 0.04 mm |
| 45 to 49 | the last snapshots | |

## Two causes

**One noisy row made every solve two or three times as dear.** Among 400 sound robots, one soon seems noisy by chance, and says so in a term. In this map that left one row of 24,497 with more variance than it states.
To cover it, every solve of every robot drew 128 random columns over *all* rows, and solved for them. It did so twice, because a selection was copied without its cached calibration.
That is 25 MB an array, so much of the cost was in page faults. The row stays in its sum for good, so every later solve of the shift paid too.

Now unstated noise gets one exact column for each of its sources, and random blends only if those are over 128. A selection with no conflicts is not copied.

| three robots' disks from that run, alternately, on a busy machine | before | after |
| --- | --- | --- |
| the first solve after a start, ms | 1,130, 820, 910 | 500, 320, 460 |
| a further solve, median of three, ms | 660, 550, 460 | 180, 200, 190 |
| private memory after a solve, of the first, MB | 75 | 51 |

The tags' variances differ by at most 0.02%.

**A drag from the shift's first second was found only at rest.** Robot 126's prior [drags](../dragged-closures.md) its first poses, where it had closures. It was the only robot whose notes had a drag.
Robots looked for drags only after a solve at rest. So it found that one at 34 s, restated its cavities, a conditional changed, and all 400 solved again.

Now a robot also looks after the solves by which it judges its ground, every minute or two. It passes over the pins that are new since the last look, whose closures may still be on their way.
On 99 disks of that run a look took 3 to 24 ms. None of the others came within a third of the tolerance, so a drag that is near it at the end is rare.

A drag that arises in the last few minutes still costs a round at rest, which should be about 3 s for 400 robots on 32 cores.

| option, not built | why not |
| --- | --- |
| robots with pins solve first at rest, and the others wait for their word | every robot's first pose is a pin |
| keep the last belief if only a conditional has changed a little | a belief would then depend on its history, and not only on what is held |
| look at each pin once | the map near a prior goes on moving, and a look costs next to nothing |
| a lower tolerance during the shift | the disks showed no robot near the tolerance |

**Wrong guesses.** Two calibrations in a solve looked like a camera's false alarm, but no robot had published one. We also expected needless rounds of closures after the stop.
A trace of 400 real robots, at 0.135 of real speed on four cores for a 45 s shift, showed none: nearly all letters had ended within 9 s, each robot solved once, and all had settled after about 18 s.

## What is still open

The same seed was cut to 240 s, which gives other routes, and run alternately on 32 idle cores with `--settle 40`. **Five of the six runs broke promise 4, and the fixes made no clear difference.**
The other four promises held in all. The second commit also has that day's other fixes.

| commit | settled, s | floor, s | CPU in the last minute, ms a robot-s | CPU after the stop, s a robot | waited for the host's cores, s |
| --- | --- | --- | --- | --- | --- |
| 0f49ca9e | 33.1 | 24.3 | 56.7 | 2.04 | 28 |
| b3415554 | 31.4 | 25.0 | 53.3 | 1.89 | 8 |
| 0f49ca9e | 31.7 | 23.5 | 53.4 | 1.96 | 9 |
| b3415554 | 33.0 | 25.3 | 57.2 | 2.37 | 15 |
| 0f49ca9e | 31.6 | 24.3 | 53.9 | 1.91 | 3 |
| b3415554 | 29.8 | 23.4 | 62.0 | 2.18 | 25 |

These runs miss for a third reason: what is sent after the stop needs 23 to 25 s of the tightest cut, against 13.6 s in the run above. That leaves too little for the last solves and snapshots.
We did not find out which bytes those are. The old commit took only 2 s of CPU after the stop, so it probably met neither of the two causes here.

The 600 s run that showed the bug has not been repeated with the fixes. Nor do we know all of why its CPU rose from 46 to 66 ms a robot-second: the dearer solves account for about 5 ms by our estimate.

**Tests.** `test_unstated_noise.py` counts the vectors that are solved for, and `test_a_drag_from_early_in_the_shift_costs_no_round_at_rest` counts rounds.
