# Why old ground went on promoting closures: false pauses

**The problem.** Over [8 hours of 400 robots](borrowed-machines.md#the-whole-shift-on-fifty-machines) the raw records tripled. At minute 158, closures on sound path were still promoted at two or three a minute, each with two pins or more.
No run in virtual time showed it.

## The trace

One robot's archive had 243 such closures from after the first hour. Each was played again between its two paths, against that robot's sums, with the closures of the same two robots beside it.

| | closures |
| --- | --- |
| became terms | 230 |
| false, and promoted for having no tags in common | 4 |
| beside a robot's first poses, and not played | 9 |

So none was too strong by itself. Most lay one to four poses before a lone raw step, or near one that an earlier closure had left.

**A wrong guess:** that a closure was weighed as soon as its piece was issued, against the end of summed path. It already waits until that end's hold on it has faded. Only a pause lifts that wait.
And one robot's lone steps were at the same pose of each second, which is where its posts end. The log on that disk had eight gaps that count as a pause, and five of them were of 1.48 to 1.65 s.

A robot took 1.45 s of silence for a pause. At seven times real time, that is a post which is 65 ms late. Then:

1. It cuts a piece at its newest pose, and weighs its last closures as if it had stopped for good. Path to come may move such a pose, so one in the last few poses is promoted. At a blind end that holds for the last 150.
2. The pin's conditional ends where the path does. So the next step stays raw, with a pin at each end.
3. Later passes close on the poses beside that step, and are promoted too, for the rest of the shift.

The rule for promotion is right at each of these. The pause was not there.

## The cure

| what held the post up | now |
| --- | --- |
| the client | A robot allows twice the most by which a post has been late, up to 3 s. That halves in an hour. It counts only after 30 posts in a row, since a caller who waits for each answer has no habit |
| the whole machine froze, and the robot woke first | The time for which it overslept is no silence |
| the robot's own disk | A batch that is being stored is no silence, and the wait begins when it is stored |

An announced pause is as prompt as before. One that is not announced is noticed up to 3 s later, on a robot whose client has been that late. The three limits were each tried once.

Twelve robots of `underfold` ran as real processes on two cores, for 10 minutes at four times real time, with the steps of a large fleet. All their processes were frozen 31 times, for 0.25 real seconds on average. One run each, seed 1:

| | false pauses | closures promoted, away from priors | lone raw steps | conditionals | worst error | settled in |
| --- | --- | --- | --- | --- | --- | --- |
| before | 136 | 18 | 5 | 66 | 0.52 mm | 3.3 s |
| now | 0 | 4 | 1 | 28 | 0.42 mm | 3.2 s |

Thirty-six robots at full speed on five cores, with 22 freezes, had nine false pauses. All were in the first 42 s, before the robots knew their clients.

| option | why not |
| --- | --- |
| a longer silence for everybody | Every stop that is not announced would wait for it, and no fixed one covers a freeze |
| hold back only the closures that a pause would promote | The piece is still cut, its state flooded and the map solved. It covers the same gaps |
| take the promotion back when the path goes on | That is [retirement](no-retirement.md) |

## Two split hours

Eight robots of `underfold` ran for two hours as real processes, with a radio range of 200 m, seed 3 and `--speed max`. The fleet was split in 104 of the 120 minutes.
The two versions ran side by side, on two cores each, and once. All their processes were frozen every 4.5 real seconds on average, for 0.15 s: 390 times before, and 319 now, since that run ended sooner.
That is far more often than the 400 robots were held up.

| | false pauses | raw records at minute 15, 30, 60, 90 and 119 | closures promoted after minute 40 | lone raw steps | CPU in the last half hour, ms a robot-second | worst error |
| --- | --- | --- | --- | --- | --- | --- |
| before | 923 | 75, 166, 285, 325, 386 | 51 | 27 | 40.1 | 0.39 mm |
| now | 0 | 36, 95, 53, 57, 68 | 0 | 0 | 37.3 | 0.33 mm |

Both kept all five promises. The least sigma was 0.9997 and 1.0004 of an upper bound on the batch's. The raw records include flooded terms, which come and go with the splits: 34 at the end, for 6.
The three cures were not measured apart, but each has a test in `test_false_pauses.py`.

## What still promotes closures

These are the 400 robots' promotions from minute 60 to 158, by where they lay.

| | closures | now |
| --- | --- | --- |
| sound path | 243 | All but about 13 came of a pause, or of the raw step that one had left |
| short stretches that had failed by where they were cut | 106 | Most such stretches are [halved and summed](old-ground.md) |
| path of two robots from minutes 6 to 11, when their map was probably too loose | 92 | unchanged |
| path left raw by the restart of one machine | 20 | unchanged |

So about a quarter is left. Each closure picks one of ever more passes, so those grow with the logarithm of the shift. They end only if raw path can be summed later.
In [the next whole shift](borrowed-machines.md#the-whole-shift-again) the raw records went from 1,300 to 1,650, where they had gone from 2,660 to 8,020. That run has the halving too.
A real pause still promotes the closures in its last poses, as does a post that is over 4.5 s late for the client's own reasons.
