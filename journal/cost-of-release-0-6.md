# What the fixes of release 0.6 cost at size

**The problem.** Retirement is gone, boundaries keep their former versions, every inversion is guarded, and at the commit below vehicles sent one more state record, which was later taken out. Each was measured on a few robots, if at all.

## 200 robots

`python -m benchmarks.full_size run underfold --seed 61207 --set robots=200 --set duration_s=90 --settle 30`, on 32 cores that ran nothing else. The commits ran alternately, in the order of the rows.
All six runs kept all five promises.

| commit | settled, s | floor, s | CPU in the last minute, ms a robot-s | sent, kB a robot-s | peak memory p50, MB | worst, mm | waited for the host's cores, s |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 85dd155d | 7.6 | 4.2 | 38.1 | 5.95 | 51 | 2.9 | 5.0 |
| 1d5b51f7 | 9.3 | 4.9 | 45.3 | 6.35 | 54 | 1.1 | 4.6 |
| 85dd155d | 7.2 | 4.2 | 34.1 | 5.92 | 50 | 2.5 | 1.2 |
| 1d5b51f7 | 11.0 | 5.1 | 43.8 | 6.46 | 54 | 1.1 | 9.7 |
| 85dd155d | 7.0 | 4.6 | 34.8 | 5.96 | 51 | 2.5 | 0.8 |
| 1d5b51f7 | 9.9 | 4.9 | 50.1 | 6.41 | 54 | 1.1 | 7.3 |

By the medians, the fixes cost 2.7 s of settling, 30% more CPU, 8% more bytes and 3 MB. The host was busier in the new commit's last two runs. In the first pair, where it was equally busy, CPU rose by 19%.
That matters, since 400 robots on 32 cores have only 80 ms a robot-second.

## The main job

`underfold` with seed 70913 ran once, at 99855780, and **broke promise 4**: it was first seen settled after 46.6 s. The other four held. Several tests ran beside it for most of the shift, and an engine was 27 s behind at the stop,
so the run does not show what idle cores would give. What was sent after the stop needed 24.6 s of the tightest cut, and what differed 0.5 s.
The last run before it, of seed 84517 at f51cea8, settled in 25.1 s, with a floor of 9.8 s, 64 ms of CPU a robot-second and 86 MB.

## The causes

We ran 85dd155d and 5d4befb8 side by side in virtual time, under a profiler, and counted solves, steps and bytes by kind of record. Each figure is of one run, on a busy machine.

| `underfold` | 0.5.0 | 5d4befb8 |
| --- | --- | --- |
| 30 robots for 90 s: bytes on the air | 4,177,555 | 4,169,468 |
| solves, and steps | 350 and 4,160 | 358 and 4,094 |
| CPU, s | 129 | 139 |

**The bytes** were back to those of 0.5.0, and so were they with 100 robots. The runs above had the second report, which [was undone](bugs/bug-robots-forgets-a-vehicle.md) afterwards. We take that for the 8%, but did not run it by itself.

**The CPU** had one main cause, which grows with the fleet. To keep absent vehicles listed, every solve decoded the last four states of every robot, and tried to place each robot's report.
Now a solve tries only the reports that are ahead of the path which it has used, newest first, and those of robots that it has never placed. It notes the others unread.

| on one robot's disk from the main job, with four new states of each peer | after each solve, ms |
| --- | --- |
| 5d4befb8 | 319, 369, 381 |
| decode only the newest report that can be placed | 155, 122, 177 |
| and only if it is ahead of its path | 47, 37, 3 |

The check that no evidence has left a belief also made NumPy calls for each robot. It took 8 to 32 ms there, and now takes under 1 ms.
With all three changes, 24 real robots for 90 s took 4.3 s of CPU each, against 4.7 s for 0.5.0 on the same cores at the same time. That is one run, and too small a fleet to show the cause.

**Wrong guesses.** The solves that `/v1/pose` now waits for are not in it, since the count of solves is the same. Formers and guarded inversions are each about 1% of the profile, or less.

The main job was also starved. Its disks have 1,065 sums, where [a run with cores to spare](overload.md) had 381, and an engine that was 27 s behind sent that part of the shift after the stop.

## After those changes, and the new verdicts

`underfold` with seed 39418, 200 robots, 60 s and `--settle 16` ran alternately on 32 idle cores of another machine. All six runs kept all five promises.

| commit | settled, s | floor, s | CPU of the median robot, s | sent, MB | peak memory p50, MB |
| --- | --- | --- | --- | --- | --- |
| 85dd155d | 12.7 | 10.6 | 3.17 | 76.1 | 47 |
| c077332d | 13.2 | 11.4 | 2.97 | 76.2 | 51 |
| 85dd155d | 13.0 | 11.1 | 2.90 | 77.3 | 47 |
| c077332d | 13.1 | 11.2 | 3.15 | 76.7 | 51 |
| 85dd155d | 13.1 | 10.9 | 2.97 | 76.6 | 47 |
| c077332d | 13.6 | 11.7 | 3.58 | 78.0 | 51 |

By the medians that is 6% more CPU, which is within the spread of the runs. The worst pair has 21%.

**The main job was worse all the same.** At e5714dca, with that seed and idle cores, no robot had settled after 45 s, and an engine was 163 s behind at the stop. So our guess that
the tests beside it had cost the earlier run its promise is not borne out. Robots took 64 to 77 ms a robot-second from the second minute on, of the 80 that there are, where the earlier run took 52 to 66.

The cause is not known. These speak against the new verdicts:

- Eight robots for 100 s in virtual time took 30.4 s under a profiler, and 30.3 s at 5d4befb8, with the same 93 solves.
- A warm solve of the saved disk of minute 15 took 429 ms, and 408 ms at 5d4befb8.
- The radio relays and feeders, whose code had not changed, took 2.5 ms a robot-second, against 1.9 in the earlier run. So the machine was slower, or full cores slowed each other.

But a cost that shows only with 400 robots, or with this seed, would escape the first two. Running 85dd155d on the same seed and machine would tell, and was not done.

## After the fixes to overload

Seed 52741 ran alternately, with 200 robots for 60 s on 32 idle cores. All six runs kept all five promises.

| commit | settled, s | CPU, ms a robot-s | sent, kB a robot-s | peak memory p50, MB |
| --- | --- | --- | --- | --- |
| 85dd155d | 9.3, 8.4, 9.4 | 43.1, 40.8, 39.7 | 7.20, 7.08, 7.06 | 48, 49, 49 |
| bd4bd4a1 | 9.6, 9.2, 8.6 | 43.6, 40.8, 40.1 | 7.22, 7.19, 7.23 | 56, 56, 56 |

The main job ran once more with seed 39418, for 10 minutes and on another machine. It settled in about 50 s. In each two minutes, robots took 48, 46, 55, 59 and 66 ms a robot-second, so a whole shift would probably fill the cores again.

## The release as it ended

`underfold` with seed 73306, 200 robots, 60 s and `--settle 20` ran alternately on 32 idle cores. All six runs kept all five promises.

| commit | settled, s | floor, s | CPU of the median robot, s | peak memory p50, MB |
| --- | --- | --- | --- | --- |
| 85dd155d | 8.6 | 3.9 | 3.1 | 47 |
| 3f8b433b | 7.4 | 4.0 | 3.0 | 54 |
| 85dd155d | 8.4 | 3.9 | 3.2 | 47 |
| 3f8b433b | 8.8 | 4.0 | 3.1 | 55 |
| 85dd155d | 8.2 | 4.0 | 3.0 | 47 |
| 3f8b433b | 8.7 | 3.8 | 3.3 | 54 |

Only memory differs by more than the runs do. The median link carried 13.4 to 14.0 kB before, and 14.0 to 14.4 kB after.

The main job then ran once in full, at ed17f9cc with the fresh seed 95127, and kept all five promises. It settled in 29.9 s, where what was sent needed 14.7 s. That is too close to count on.
The seed that took 49 s was not run again at its length, so we can't say how much of the gain is due to [its two fixes](bugs/bug-the-main-job-settles-late.md).
