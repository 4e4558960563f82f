# The belief finds the errors of a drive with keyframes

**The problem.** An owner finds its lag and its steps' noise by fitting its chain, and doubts a step only after it has tried a moved tag. Steps from keyframes make no chain, so each is judged by itself, and takes the blame.
Of 13 light fleets with a late camera, 9 lost 2 to 64 true steps, two missed the truth by 7 and 21 sigma, and one had tags' sigmas of 176 m. Of 13 with noisy steps, three missed by 6 or 7 sigma, and coverage was as low as 50%.

**What makes it possible.** Every pose of such a drive is a variable of every belief. So each robot has the pace at each pose, and needs nothing from the owner.

## Lag

The lag is a score test, as for [lone sightings](lone-sightings.md#lag), but each sighting is then taken from the pose that it was truly made from, and the solve is repeated up to four times.
Its offsets join those of the errors that owners state. So verdicts are made without it, and error bars cover how far it moves the tags as well as the poses.

| step | what it changed |
| --- | --- |
| the test at the selection's solution, and with all of the drive's steps and sightings in if two or more are out | 12 of 12 fleets kept every step, and were within 2.2 sigma. Fleet 103071 went from 9.9 sigma to 2.7, and the 26,640 m of the first report to 0.4 m |
| moves are looked for with the lag taken out | three of those 12 had disputed a sound tag, and now none |

**Stuck wheels look like a lag,** once their steps are forced in. In drawn fleet 9410024 that lag moved sightings by 4.7 m. The selection with it taken out began with 256 failures against 12, used up the allowance on their contests, and the robot stalled.
We had blamed the removal of the bound on rivals, which only let the waste show. Now one solve tries the lag on the claims that are in, and it gets a selection only if they lose less than the failed ones could gain.
That fleet's last belief takes 838 steps where it took 30,166, and it settles. Giving up on a contest by its count of failures would not do: the right selection there also begins with hundreds.
Other fleets with keyframes still use up the allowance in their contests, such as 9500611 and 9501244. They say `stalled`, and are within 2.8 sigma.

## Noise

| option | outcome |
| --- | --- |
| a variance component from the steps' residuals, with the scale and the bias projected out, and the median of five parts of the drive against slips | One of 13 still missed by 7.2 sigma, with a look a second. And a slip strains the whole drive, so it passed for noise: three fleets with a slip missed by 7 to 11 sigma, where they had been within 3.3 |
| the larger of that and the steps' jitter | 20 of 20 were within 3.7 sigma, with the same harm to slips |
| **the jitter, unless the residuals rule it out** | 10 of 10 were within 4.4 sigma, and the slips' verdicts were as before |

The jitter is the median third difference of the poses as the steps state them, so no slip changes it. As in a chain, it is believed if it is alike on every axis and the tags don't rule it out.
If a manoeuvre swells some axes, the quietest count, and the tags must bear them out.

## A moved tag

If two or more steps are out, the test for a move is made again with all of them in. It must explain a gate more than freeing any one step does, so that a slip beside one tag is not taken for a move.
That was not enough: a tester, a model, let wheels overcount every 3 s, and several slips together passed for one move, with a pose 29 sigma off. So no step may fail once the tag is parted.
Where the rejected steps have parted a frame, the solution with all in comes from a selection that trusts the drive. Trusting only its steps was tried first, and one drive with stuck wheels then used up the allowance.

## The cost

A sound drive pays a score test and a median for each selection. One with two faults or more pays two solves and one search for a move, and a late one a further selection.
The first selection of a late, sharp camera is still slow: such fleets took 25 and 33 s of CPU, for 39 and 36 before.

## What is left

- Noise on one axis alone is not found, and a rough floor that shakes every axis alike passes for noise where tags are few.
- The lag is counted in poses, so it assumes that they are evenly spaced.
- The status's `calibration` doesn't give the noise.
