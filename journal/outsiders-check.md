# A check that shares no code

A model that wrote none of the project listed the promises from the brief and the manual, recorded what clients sent and got while real robots failed, and judged that record.
It had read the engine's ordinary path once, for [another purpose](reading-path.md). This repeats it:

```text
OPENBLAS_NUM_THREADS=1 python -m benchmarks.outsider OUT --seed 2 --plant
```

## Why another checker

`driftmap check` and `benchmarks/planner_faults.py` take their input from `world` and their verdicts from `audit`. A mistake that the robots and the audit share, such as in a residual's convention, would pass both.
So neither was reused, beyond the idea of a fleet that plays only its links while the checker posts. This one has its own mine, and its own Gauss-Newton solver with numerical Jacobians, written from `api.md`.
That solver agrees with settled robots to 0.04 mm at the median, which checks both. It imports only the keyframe client, which is under test.

**The load.** 40 robots work a ring of 1 km. Four make 20 poses a second, and are asked for their pose five times a second, while the rest make four. Nine circle one chamber.
A third have no prior, 3% of closures are false, and one sighting in 2,000 is misread. From e1cca275 on, a third sight tags' whole poses, 5% of them flipped, and four post keyframes. One vehicle is on the ROS 2 bridge, which is killed twice.

**The faults.** One comes every 2.5 s: a kill, a pause, an isolation, a wipe, an old disk or a replay. A fifth of the links flap. The fleet rests while split in halves, drives on, is killed as a whole and resumed, and rests again.

**Quick answers name no evidence.** So a probe holds a robot's posts back, asks `/v1/pose`, `/v1/nearby` and `/v1/relative`, and then takes a snapshot. The batch over that snapshot's evidence bounds all their covariances from below.

## The last run

At 6d7015ce, with seed 3: 2D on nine cores and 3D on sixteen, beside other work. **In 2D, 32 estimates in nine of 17,252 calls were wrong, all by one fault of the robots. In 3D none of 18,705 calls was wrong, and two times were missed.**
All 42 planted faults were found in each. The checker was not changed, and the run was not repeated.

| promise | 2D: made, wrong, late | 3D: made, wrong, late |
| --- | --- | --- |
| 1 | 24,573; 0; 0 | 24,049; 0; 0 |
| 2 | 23,553; 0; 0 | 23,343; 0; 0 |
| 3 | 150,904; **32**; 0 | 145,491; 0; 0 |
| 4 | 44,674; 0; 0 | 43,509; 0; **1** |
| 5 | 33,350; 0; 0 | 33,838; 0; **1** |
| the API | 4,473; 0; 0 | 4,469; 0; 0 |
| the radio | 2,007; 0; 0 | 1,950; 0; 0 |
| the bridge | 10,282; 0; 0 | 11,977; 0; 0 |
| kills, pauses, isolations, wipes, old disks, replays | 25, 7, 13, 6, 7, 46 | 24, 6, 12, 6, 6, 48 |
| furthest from the batch when settled | 2.7 mm, 0.26 mrad | 3.0 mm, 0.49 mrad |
| inside 95%: snapshot, pose, nearby, relative | 96.7, 97.7, 96.4, 97.3 | 97.6, 96.2, 94.9, 95.3 |
| seconds to settle: each half, all, after replays | 6, 9, 15, 6 | 15, 16, **31.2**, 14 |

### Two flips were believed

From second 10 to second 39, robot 29's poses and tags 122 to 128 were 6.1 to 8.2 sigma from the truth, and 4 m or more at worst. It has no prior, so the rotation of one surveyed tag placed it until its path was tied to others'.
Two of its 12 looks at that tag were flipped, by 0.54 rad. All 12 were used, which turned the path by 0.11 rad.

The batch over the same evidence is within 37 mm of the robots, and misses by 6.8 to 13.8 of its own sigmas. **That does not excuse them,** since the batch takes the robots' word for which rotations count.
The flips are 10 sigma from the other looks, and the manual promises that a few flips are rejected. It excepts only nearly all looks being flipped.

The cause is [the sharing of the survey's weight](tag-poses.md#the-choice). Each of n looks takes n times the survey's variance, which made a sigma of 0.05 rad into 0.085. That is right for the mean, but the gate uses it too, and the survey's error can't explain why looks differ.
The tests' surveys have 0.005 rad, which hides nothing. No check here asks that a flip is rejected, so only the truth showed it.

**The fix** sets the looks that have passed beside each other, with their own noise and the path's drift, and drops those that three in four contradict. Robot 29's log and that survey, replayed alone, were 7.6 sigma off before it and are 1.2 after, with just those two flips rejected.
The table has how many of 60 parked vehicles had their heading inside its 95% bound, with this mine's noise and flips of 0.45 rad. No look was dropped in 160 sound drives.

| flipped looks | 2D: before, after | 3D: before, after |
| --- | --- | --- |
| 5% | 53, 58 | 53, 58 |
| 15% | 25, 53 | 32, 54 |
| 30% | 3, 27 | 5, 27 |

A narrower vote should be a conflict, and is still believed, by up to 11 sigma. Of 21 fault schedules with flips, 20 pass. In the other (53400057) the trial itself asks a robot that is down, with or without the fix. The fleet of 40 was not run again.

### An old disk answered before it had caught up

In 3D robot 13 came back with an old disk, 15 s after the whole fleet had restarted. It lacked 950 kB, and its four links brought 45 kB a second, so catching up needed over 20 s.
A query is held for 8 s at most. This one's solve then took about 7 s, on cores that were all busy, and it gave 90,420 measurements where the robot had held 93,990.
The answer was right about the evidence that it named, and the status said `catching_up`. That is what the manual says. But it is less than catching up before answering, so it stays counted as a miss.

## An earlier run with seed 2

At 55e75bc9, with seed 2: 2D on seven cores and 3D on thirteen, at once. **No answer was wrong in 35,379 calls, and one rest was late.** The next section says what is checked.

| promise | 2D: made, wrong, late | 3D: made, wrong, late |
| --- | --- | --- |
| 1 | 23,243; 0; 0 | 22,381; 0; 0 |
| 2 | 22,781; 0; 0 | 21,834; 0; 0 |
| 3 | 143,917; 0; 0 | 135,790; 0; 0 |
| 4 | 43,638; 0; 0 | 41,974; 0; **1** |
| 5 | 31,013; 0; 0 | 33,044; 0; 0 |
| the API | 4,342; 0; 0 | 4,306; 0; 0 |
| the bridge | 10,015; 0; 0 | 8,352; 0; 0 |
| kills, pauses, isolations, wipes, old disks, replays | 26, 5, 12, 7, 6, 46 | 20, 4, 9, 4, 5, 45 |
| furthest from the batch when settled | 3.6 mm, 0.36 mrad | 2.7 mm, 0.35 mrad |
| least sigma over the batch's | 1.048 | 1.048 |
| inside 95%: snapshot, pose, nearby, relative | 95.0, 97.6, 96.9, 96.5 | 95.7, 96.2, 95.2, 93.6 |
| seconds to settle: each half, all, after replays | 9, 12, 12, 7 | 8, 8, **71**, 9 |
| p99 of a post, and of `/v1/pose` | 0.3 s, 9 s | 0.1 s, 16 s |

**The 71 s are not for lack of cores alone.** Slow probes had put off the fleet's stop, so all 40 robots started again just as the drive ended, and no fault followed that.
The backlog then took about 20 s of full cores. For the next 20 s the cores were half idle while the last evidence spread, and the final solves took 25 s more. [A later review](#a-review-by-a-second-outsider) found what the idle part waits for.

## The counts at the freeze

At f16852ca, with seed 2, on five cores. Each run has 150,000 measurements. Besides the fleet's stop, 2D had 22 kills, 5 pauses, 11 isolations, 5 wipes, 6 old disks and 46 replays, and 3D had 20, 4, 9, 4, 5 and 45.

| promise | what is checked | 2D: made, wrong, late | 3D: made, wrong, late |
| --- | --- | --- | --- |
| 1 | Acknowledgements stand, logs read back, a used `seq` is refused, and nothing is used before it is posted | 21,508; 0; 0 | 20,364; 0; 0 |
| 2 | No range is named twice. Replays and restarts change no evidence, mean or variance | 22,192; 0; 0 | 21,510; 0; 0 |
| 3 | No answer of seven kinds is tighter than the batch. No estimate is over 6 sigma from the truth, and each kind's ellipses hold 85% in one run | 139,960; **1**; 0 | 131,411; 0; 0 |
| 4 | Each group settles in 30 s, with all its evidence and no false measurement, within 1 cm and 1 mrad | 43,050; 0; 0 | 40,485; 0; **2** |
| 5 | A running robot answers, cut off or not, from all that it has held, with its newest pose and true ages | 28,267; 0; 0 | 35,474; 0; **5** |
| the API | No engine fails, and settled robots list their peers' newest poses | 4,326; 0; 0 | 3,929; 0; 0 |
| the bridge | No detection counts twice, each step is the odometry's, and each transform fits a published pose | 7,376; 0; 0 | 6,926; 0; 0 |

| | 2D | 3D | promised |
| --- | --- | --- | --- |
| calls | 14,781 | 22,825 | |
| furthest from the batch when settled | 2.7 mm, 0.36 mrad | 3.2 mm, 0.35 mrad | 10 mm, 1 mrad |
| least sigma over the batch's | 1.049 | 1.048 | 1 |
| inside 95%: snapshot, pose, nearby, relative | 95.3, 96.7, 97.0, 97.4 | 97.0, 97.6, 95.5, 94.9 | 95 over many runs |
| seconds to settle: each half, all, after replays | 9, 12, 18, 6 | 30, not seen, **164**, 13 | 30 |
| p99 of a post, and of `/v1/pose` | 0.7 s, 20 s | 0.4 s, 41 s | |
| the cores were busy | 76% | 95% | |

**The one wrong** is the bridge's pose, of which 84.5% of 110 were inside their ellipses. All 17 misses are in a row, along about 10 m of tunnel. The batch solution misses there too: at three of those poses its χ² is 7.3, 16.4 and 9.1,
where the bridge's is 6.6, 14.9 and 10.8. So it is one unlucky draw of the noise, and no fault of the robot's. The floor stays at 85%.

**The late ones** came with the cores 94 to 100% busy. Five calls got no answer in 60 s. One half was watched for only 10 s, since its last posts had waited behind slow probes.
Sixteen robots in 3D on the same cores (e1cca275, seed 3) missed nothing, and settled in 6 to 28 s. So five cores are too few for this fleet.
Every query that isn't quick costs a solve, and a robot that is short of cores goes on giving those half its time.

**The checker can fail.** `--plant` spoils the record once for each of 36 checks, as by one lost `seq`, a variance 0.2% smaller after a replay, or a mean 15 mm off. Each was found by the check that it was meant for, in the 2D record above and in that of sixteen robots.

## Earlier runs, and what they found

| commit | run | wrong | late |
| --- | --- | --- | --- |
| e6bb9a72 | 2D, seed 1, with about three times the queries to quiet robots | none | one rest, 39 s |
| e6bb9a72 | 3D, the same | none; my solver left one snapshot unjudged | three rests, up to 169 s, and 167 calls |
| e95c899f | 2D, seed 2 | **two quick `/v1/nearby` listed a misread tag, 42 m from its place** | none |
| e95c899f | 3D, seed 2, on cores that other work shared | one snapshot beside a linkage; see below | one rest, 205 s |

- **A misread id that the map didn't have yet** was taken for a new tag by the quick answer, though it lay on another tag's spot. A solve of the same log rejected it. af83cb07 makes such a call wait, and it has not come back.
- **After a halt of 173 s** `/v1/pose` allowed for a gyro's bias over the whole halt, and gave a sigma of 2.8 m among tags. That was safe but useless. The same commit makes it wait.
- **A linkage with two solutions.** Two local frames hung between the mine's frame and a survey, by two, two and one tags. That can be put together in two ways. The robot had one and my solver the other, which put a tag 69 mm apart,
  with 0.7 times the sigma. From another start my solver gave the robot's answer, and the truth was inside the robot's ellipse. But nothing makes its error bars cover the other way, which was 2.4 sigma off. It was seen in one unsettled snapshot, and is open.
- The manual didn't say that the bridge's `t` counts from its first odometry, or that `given_seq` is left out where it equals `seq`. Now it does.

## What I got wrong, and changed after seeing results

- A damping of 10⁻⁷ doesn't hold a frame that nothing ties, since numerical Jacobians push it about. Nor does a prior of 30 rad, whose rounding gave five false alarms of covariances that were 45 times too tight at worst. It is now 30 m and 0.3 rad.
- I first held `/v1/robots` and a peer's poses against the asker's evidence at any time. They rest on their owner's too, so they are now set beside the batch only when settled, and beside the truth always.
- I first asked the bridge's transform to be within 1 m of the truth. It was 1.5 m off after its starved robot had given no pose for minutes, which the manual allows. It must now fit a published pose to 1 mm.
- Coverage is judged only over 100 estimates or more, and a pose that the bridge repeats counts once. A 504 after 20 s of a peer's silence counts as late.
- The first load of queries was cut, since it left no time for the faults of the second drive. Its runs are in the table above.

## Old data, the old manual and installation

These ran on the engine of f16852ca, or within a few commits before it.

| what | result |
| --- | --- |
| Three disks from shifts of 400, at minute 15, hour 4 and hour 6 | The same evidence as 0.6.0 gives for them (25, 401 and 585 million measurements), as many rejections, and the same tags and poses to 10⁻⁸ mm |
| Eight robots of 0.5.0, and of 0.6.0, killed in mid-shift | With one robot gone and one killed thrice as it opened its log, the rest lost none of about 34,500 measurements. A further shift from each folder passed its audit |
| The programs in 0.6.0's manual, with its examples | All ran, on other ports. The blocks that install the project, run its tests or call `evo` were left out |
| The demo outside the checkout, from a wheel and from a `git+file` URL | Both exit with 0, in 163 and 140 s with their compilation |

## A review by a second outsider

Another model, which also wrote none of the engine, set these checks beside the brief and the manual. Six promises had no check, and each now has one, with a planted fault.

| promise | check | on the records of 55e75bc9: 2D, 3D |
| --- | --- | --- |
| A robot with an empty or old disk catches up before it answers | Its first map has as many measurements as it had when it was killed, less its own and the closures to it. A neighbour on a steady link must have been sound | new calls |
| A cut-off robot states the age of its news | Only snapshots' ages were judged. Now no answer of any kind is younger than the cut | 273 and 232, none wrong |
| Robots talk only by radio | A cut-off robot has nothing that was posted after the cut | 525 and 539, none wrong |
| Links carry 100 kbps | No neighbour's bytes between two statuses pass that | 1,360 and 1,212; at most 76% of it |
| Error bars hold in a local frame | The truth, seen from that frame's origin, is within 6 sigma | 534 and 774, none wrong |
| Supervisors ask for the map | A settled `/v1/map` is the snapshot's | new calls |

With 16 robots in 2D (seed 5), no check failed, and all 42 planted faults were found. Two things were changed after seeing results:

- Local frames are left out of the floor of 85% on coverage. They held 90% and 98%, but come from a dozen robots for some seconds each.
- The first check at first asked nothing of the neighbours, and failed once among 8 robots. That robot's one neighbour was isolated, and its other links were across the split, so it was right to answer from its old disk.

**The rest of 71 s waited for the links.** Seconds count from the last post. The pulses give the first three columns, and the statuses and one robot's archive the rest.

| seconds | cores busy | least and most measurements held, of 150,602 | what went on |
| --- | --- | --- | --- |
| 0 to 27 | 97% | 73,815 to 150,348 | the backlog of the stop, and solves for queries |
| 27 to 39 | 60% | 139,866 to all | the last evidence spread |
| 39 to 47 | 30% | all | every belief still changed several times a second, as records came that add no measurement |
| 47 to 71 | 90% | all | one solve on each robot, of about 7 s of CPU |

After the restart each robot took in 880 kB of new records and 5 kB of sums. The busiest links carried 450 to 530 kB, which takes 45 to 50 s. Pins' conditionals are 77% of the archive's bytes: 3,396 of 300 bytes each.
Nearly all of the 1,792 closures were promoted, 95% of them as too strong, at about 650 bytes each. So no timer is at fault. It is the cost of [promotion](promotion.md) in 3D, among tags that are 6 m apart.

The earlier folders of 0.5.0 and 0.6.0 were made by those releases' code, but stamped with this release's number, so the path for an older run's folder went untested. These were made again with their own numbers.

| what | commit | result |
| --- | --- | --- |
| The three disks | b7e59bb7 | The same evidence and rejections as 0.6.0 gives, and the same tags and poses to 10⁻⁸ mm |
| Eight killed robots of each release | b7e59bb7 | None of about 35,000 measurements was lost, and a further shift from each folder passed its audit |
| The programs in 0.6.0's manual | f97c6e7a | All ran, with the same omissions. But **`driftmap search --schedules 20` found a wrong mean,** and exited with 1 |
| The demo from a wheel and from git | ed11d78b's source | Both exit with 0, outside the checkout |

That is seed 11, where robot 0 has a glimpsed tag 29 mm from the batch of its own evidence. It needs three wipes, a partition and a slow engine. It passes at 59651346, 235d6f78 and 8ab7ef88, and fails at f97c6e7a and 4c12ad90.
A change between those had only shifted the schedule onto [an older bug](bugs/bug-joint-into-an-opening-pin.md), which has since been mended.

## What it doesn't check

Of the brief's three failures, its links flap as often, but it has only 700 closures a minute, and its longest split is two minutes. The scenarios `dense-closures` and `rejoin` have the other two, under the audit. One run can't show a coverage of 95%, which `sweep` measures.

It doesn't set local frames beside the batch, and doesn't judge `protection_m`, clearance, moved tags, false priors, sensors that are out of calibration, renamed drives or real power losses. The audit and the fault search do, but for the last, which has [its own entry](real-power-losses.md).
Its noise is Gaussian and as stated. Only some of each snapshot's covariances are set beside the batch's, though all its means are.
