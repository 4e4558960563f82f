# Where the time goes after the stop

**The question.** 400 robots take about 27 s of the promised 30 to settle. What are they doing meanwhile, and did the fixes of the known bugs change it?

**Method.** `underfold`, seed 82417, with 400 real processes on one otherwise idle machine of 32 cores. The shift was cut to 3 minutes, so that six runs fit into 40; the case's own is 15.
Release 0.6.0 (5695e51d) and e9d2eb4c ran alternately, both traced. The last dozen fixes of that day came after e9d2eb4c, and were not timed.

    python -m benchmarks.full_size run underfold --seed 82417 --set duration_s=180 --settle 40 --timeline --out DIR
    python -m benchmarks.full_size timeline DIR

## Every run

The machine was a virtual one, and at times its host kept it waiting.

| run | commit | settled, s | the host kept its cores waiting, s | CPU after the stop, ms a robot | CPU in all, s a robot | memory, median MB | promises |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | 0.6.0 | 27.3 | 106 | 1,931 | 12.3 | 94 | all held |
| 2 | e9d2eb4c | 36.0 | 179 | 2,613 | 13.2 | 118 | **4 broken** |
| 3 | 0.6.0 | 28.3 | 6 | 1,889 | 11.4 | 95 | all held |
| 4 | e9d2eb4c | 38.5 | 837 | 2,688 | 15.2 | 119 | **4 broken** |
| 5 | 0.6.0 | 41.6 | 668 | 2,601 | 14.2 | 104 | **4 broken** |
| 6 | e9d2eb4c | 27.6 | 6 | 1,917 | 11.5 | 120 | all held |

The two quiet runs are alike, so these show no cost in time. They don't rule one out: run 2 was 9 s slower than run 1, and waited only a little more. The tightest cut carries 1 s more.
**The fixes cost 25 MB a robot,** in every run, and 40 MB on the largest. That was not traced, and the budget test did not see it. Sigmas stayed at 1.050 times the batch's, and no true measurement was rejected.

## The quiet run of e9d2eb4c

It took **27.6 s, where the limit is about 4.5.** That is 0.3 s to flush, 0.5 s of letters, 2.5 s for each robot's last piece and word to cross the tightest link, and 1 s for 400 solves of 32 ms with their answers on 32 cores.

| seconds until a robot | half | 90% | the last | the tail |
| --- | --- | --- | --- | --- |
| has shared all its own | 10.1 | 14.4 | 16.5 | 2.1 |
| begins the step that settles it | 18.7 | 19.6 | 24.3 | 4.7 |
| says "settled" | 24.6 | 25.6 | 26.1 | 0.5 |
| has given a right answer | 26.4 | 27.0 | 27.6 | 0.6 |

| until 90% have answered, a robot | s | | its CPU goes on | ms |
| --- | --- | --- | --- | --- |
| computes | 1.9 | | steps until it is done | 477 |
| waits for a core | 16.3 | | steps while it waits for the others | 247 |
| waits for the disk | 0.2 | | steps that solve | 522 |
| waits for the radio, for peers or to be asked | 8.7 | | answers | 79 |
| | | | radio, disk and HTTP | 592 |

Those come from the scheduler's counts for each thread. The last wait is what is left, and is too low where two threads waited at once.
Sending is no wait of the robot's own: the tightest cut was busy for 16.6 s, where the state that differed needs 0.5.

**Why the last were last.** None had a fault. Of the last five to share everything, two had waited 6 s for an earlier version of a sum, which is what the first of 0.6.0's runs shows in four of five.
One was agreeing closures, one had yet to share its newest measurements, and one had mostly been done already, and took that back.

## What follows

The machines are busy, and the tail is short. The CPU after the stop fills 32 cores for 24.0 s of the 27.6, so each robot must be given less to do. A host that is a little slower breaks the promise, on either commit.
Once that is cut, the tightest cut's 16.6 s is next, and nearly all of it is avoidable. A trace of 0.6.0 on another seed (71301, 5 minutes, 27.5 s) had the same shape. There 86 robots at once had taken back their `Done` for an earlier version of a sum,
and the fleet filed 50,000 records a second.

**Tried before, and misleading.** In virtual time, patches to the radio took a connected stop from 15.7 s to 10. On real processes, with patches to the step and the solve too, it went from 24.9 s to 24.2, though the shift's CPU fell from 58 to 48 ms a robot-second.
Computing is free in virtual time, so robots are done by second 3 there, and by second 11 on shared cores. Judge any change by this timeline.

## The first whole run collapsed

At be734d71 the case's own 15 minutes (seed 60317) gave no timeline. The host took 6 to 15% of the cores, the feed lagged from minute 2, and 200 s after the stop no robot had settled. [A rule for robots that are behind fed itself](being-behind.md#the-rule-fed-itself).
The shifts of 3 minutes had been too short to show it.

## After the work on states, steps, the transport and the solve

Each cell is one traced run of 400 real robots on 32 otherwise idle cores. The first two columns are on two borrowed machines of one kind, whose speeds may differ. The last two took turns on a third machine.
From ded4f460 on, the feeder [announces its pause](announced-pauses.md), and up to 2 s of work lies before the last acknowledgement, from which the time counts.

| connected | be734d71, 240 s, seed 60318 | ded4f460, the same | ded4f460, 85 s, seed 61550 | 5aa63450, the same |
| --- | --- | --- | --- | --- |
| **settled, s** | 41.1 | 20.5 | 17.0 | 14.3 |
| has shared all its own: half, 90%, the last | 14.9, 18.8, 31.7 | 2.8, 4.4, 5.9 | 1.9, 4.5, 9.1 | 1.6, 4.2, 7.9 |
| has given a right answer | 33.6, 40.5, 41.1 | 17.4, 18.5, 20.5 | 16.5, 16.9, 17.0 | 13.8, 14.2, 14.3 |
| computes; waits for a core; for the radio or peers, s | 3.1; 29.1; 8.0 | 1.3; 11.0; 6.1 | 1.1; 7.1; 8.7 | 0.9; 5.5; 7.7 |
| CPU after the stop, ms a robot | 3,088 | 1,329 | 1,077 | 932 |
| of it: until done; waiting; solving; answers; radio | 616; 214; 1,029; 240; 989 | 165; 113; 588; 64; 399 | 179; 182; 414; 46; 256 | 171; 131; 327; 43; 259 |
| the tightest cut was busy, s | 24.7 | 17.6 | 8.0 | 7.6 |

| halves that rejoin | be734d71, apart for 300 s, seed 60411 | ded4f460, the same | ded4f460, apart for 80 s, seed 61551 | 5aa63450, the same |
| --- | --- | --- | --- | --- |
| **settled, s** | 52.4 | 34.3 | 28.5 | 27.6 |
| has shared all its own: half, 90%, the last | 23.1, 34.8, 37.0 | 5.3, 14.7, 18.9 | 1.8, 6.4, 18.5 | 1.3, 8.3, 18.8 |
| CPU after the stop, ms a robot | 3,575 | 2,120 | 1,942 | 1,769 |
| the tightest cut was busy; what differed needs, s | 30.2; 5.1 | 26.9; 5.1 | 20.6; 3.0 | 19.7; 2.0 |

Twenty fragments that were apart for 80 s (seed 61552) had **not settled after 32 s** at 5aa63450. The tightest cut was busy for 29.9 s, and the last robots were still agreeing closures across it. The same run of ded4f460 was cut off after 420 s, with no report.

**The bottleneck has moved.** A connected stop still fills the cores for 11.6 s of 14.3, a third of it in the one solve. In a heal it is the bytes on one link, of which [the transport's share is small](exchange-at-the-stop.md):
the sums must go coarsely first, or with far fewer conditionals. In both the last robots are those whose closures cross the mine.

In the first two connected runs, every robot solved about twice, since one or two robots restated a conditional after their `Done`. One cause is mended. The other was met by a wider limit, which 5aa63450 has, and which [was undone](dragged-closures.md).

## Against the last release

`underfold` for 120 s, seed 73109, untraced, in turns on one otherwise idle machine. Release 0.6.0 does not announce its pause.

| run | commit | settled, s | the host kept its cores waiting, s | CPU in mid-shift, ms a robot-second | memory, median MB | promises |
| --- | --- | --- | --- | --- | --- | --- |
| 1 | 0.6.0 | 31.9 | 138 | 76 | 92 | **4 broken** |
| 2 | 83e85f2e | 17.6 | 75 | 51 | 91 | all held |
| 3 | 0.6.0 | 26.4 | 6 | 59 | 91 | **4 broken** |
| 4 | 83e85f2e | 15.4 | 7 | 42 | 90 | all held |
| 5 | 0.6.0 | 25.7 | 16 | 62 | 92 | **4 broken** |
| 6 | 83e85f2e | 15.2 | 5 | 46 | 91 | all held |

On this seed 0.6.0 also inflates its error bars, to a median of 1.16 times the batch's, which breaks promise 4 whatever the time.

## The whole 15 minutes

`python -m benchmarks.full_size run underfold --seed 51877 --settle 45 --timeline`, at b75e4dc1: 400 real robots on one machine of 32 cores, for the case's own 15 minutes. One run.
Until minute 13 tests used up to eight cores at the lowest priority. From then on nothing else ran.

It took **32.1 s, which breaks promise 4, where the limit is about 4.5 s,** counted as [above](#the-quiet-run-of-e9d2eb4c). The other four promises held.

| seconds until a robot | half | 90% | the last | the tail |
| --- | --- | --- | --- | --- |
| has shared all its own | 11.6 | 17.0 | 19.1 | 2.1 |
| begins the step that settles it | 21.8 | 23.2 | 29.1 | 5.9 |
| says "settled" | 27.9 | 29.4 | 29.8 | 0.4 |
| has given a right answer | 30.3 | 31.6 | 32.1 | 0.5 |

| single requests, over the whole run | typical, ms | the slowest 1%, ms |
| --- | --- | --- |
| a post is acknowledged | 5.3 | 1,242 |
| a snapshot | 181 | 7,737 |

| until 90% have answered, a robot | s | | its CPU goes on | ms |
| --- | --- | --- | --- | --- |
| computes | 2.1 | | steps until it is done | 429 |
| waits for a core | 21.2 | | steps while it waits for the others | 260 |
| waits for the disk, or for its own interpreter meanwhile | 7.8 | | steps that solve | 508 |
| waits for the radio, for peers or to be asked | 0.5 | | answers | 184 |
| | | | radio, disk and HTTP | 744 |

Sending is no wait of a robot's own. The tightest cut was busy for 21.7 s, where the state that differed needs 0.3.

**Why the last were last.** None had a fault. Four of the last five to share everything had been agreeing closures for 9 to 12 s, with peers that were as short of cores as they were. The fifth had been done, and took that back.

**The machine was busy before the stop.** For 13 minutes the fleet was in 2 to 8 radio groups, but for minute 8, and took 29 to 41 ms a robot-second. In the last two it took 51 and 59, during a heal on a busy host. With the harness that is 25 cores, and the guest got only 26 of its 32,
with 300 threads queued for them. So the feed was 13 s behind at the stop, and one engine 18 s. The first 19 s of the settling are that backlog: 30 increments and 20 to 60 records a second for each robot.
The shifts of two minutes, which settled in 15 to 18 s, had hidden this. I first blamed the fleet's being one group, but it was that in minute 8 too, at 37 ms. What stands in the way is the slack of CPU in mid-shift, and only then the stop itself.

## Against the last release, at f16852ca

`python -m benchmarks.full_size run underfold --seed 82651 --set duration_s=120 --settle 45`: 400 robots, untraced, in turns on one otherwise idle machine of 32 cores.

| run | commit | promises | settled, s | the host kept its cores waiting, s | CPU in the last minute; whole run, ms a robot-second | memory, median; most, MB | sent, kB a robot-second | ack p99, ms | worst feed lag, s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | 0.6.0 | **4 broken**, 3 not checked | never | 2,857 | 67.3; 104.1 | 65; 79 | 13.11 | 3,776 | 16.3 |
| 2 | f16852ca | all held | 19.5 | 2 | 41.6; 63.3 | 64; 84 | 10.42 | 169 | 2.3 |
| 3 | 0.6.0 | all held | 24.6 | 2 | 51.5; 73.3 | 71; 98 | 11.70 | 138 | 2.3 |
| 4 | f16852ca | all held | 19.9 | 5 | 47.1; 67.1 | 65; 88 | 10.56 | 208 | 3.4 |
| 5 | 0.6.0 | all held | 25.6 | 10 | 54.0; 77.5 | 72; 98 | 11.77 | 237 | 2.5 |
| 6 | f16852ca | all held | 20.2 | 11 | 52.1; 68.6 | 66; 89 | 10.49 | 182 | 3.2 |

Run 1 was starved by its host, and its command was stopped after 640 s, so it says nothing of the code. Against the other two, the fleet settles 5 s sooner, of which up to 2 s come from announcing the pause. It takes about a tenth less CPU over the whole run, and sends a tenth less.
The ranges of the last minute's CPU overlap. The feed lags no less, and at each stop of f16852ca one engine was 4 to 5 s behind.

The same for `halves --seed 82652 --set duration_s=80`, on another such machine. The halves were apart for 80 s, and not for the case's own five minutes.

| run | commit | promises | settled, s | the host kept its cores waiting, s | CPU in the last minute; whole run, ms a robot-second | memory, median; most, MB | sent, kB a robot-second | ack p99, ms | worst feed lag, s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | 0.6.0 | **4 broken** | 31.6 | 18 | 37.8; 76.3 | 49; 54 | 10.43 | 248 | 2.6 |
| 2 | f16852ca | all held | 28.8 | 31 | 33.5; 65.6 | 47; 54 | 10.14 | 180 | 1.6 |
| 3 | 0.6.0 | **4 broken** | 32.4 | 8 | 37.3; 73.2 | 48; 57 | 10.58 | 102 | 1.3 |
| 4 | f16852ca | **4 broken** | not in 51 | 1,069 | 31.6; 75.7 | 47; 56 | 10.90 | 156 | 1.9 |
| 5 | 0.6.0 | **4 broken** | 32.1 | 12 | 34.7; 69.3 | 49; 54 | 10.41 | 88 | 1.3 |
| 6 | f16852ca | all held | 27.9 | 2 | 31.5; 62.5 | 47; 59 | 10.22 | 102 | 1.3 |

Runs 2 and 6 settled 3 to 4 s sooner than 0.6.0, of which up to 2 s again come from announcing the pause. The floor for what was sent is 18 to 20 s in all six.
In run 4 a robot still lacked four measurements of robot 0, the first a closure that robot 0 had stored and not yet joined. Its host starved it, which is the likely cause, but its logs were not kept to show that.

## The whole main job at aa5b93df

`python -m benchmarks.full_size run underfold --seed 39157`, untraced, once, on idle cores, settled in **18.8 s** and kept all five promises. The feed was at most 2.4 s behind, and the floor for what was sent was 6.7 s.
A robot-second took 43 ms over the run. The run of 32.1 s above had another seed and a busy host, so the difference is no measure of the changes between them.
