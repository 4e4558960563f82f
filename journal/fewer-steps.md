# Fewer and cheaper steps

**The problem.** With 400 robots on 32 cores, a robot spent 477 ms on steps until it was done, and 247 ms on steps while it waited for the others. In mid-shift it cost about 64 ms a second, half of it in steps.

## How it was measured

A real fleet can't be run for each change, and its times vary by a third. So `benchmarks.timeline.tapes` records all that eight real engines of the 400 are given, and plays that again in 10 s each.
At the commit that made them, 96% of the steps sent the same bytes again. Two versions were compared at the same time on one core, since taking turns left differences of 30%.
A tape can't show a change in when steps happen, and goes stale with the next change of a letter's format.

The traces give each real step's CPU and what it took in. A least-squares fit of one to the other showed where to look:

| ms a robot after the stop, `underfold` | steps | their fixed cost | sums | records | letters and own work |
| --- | --- | --- | --- | --- | --- |
| until it is done | 12 | 71 | 40 | 88 | 178 |
| from when it first is | 21 | 112 | 109 | 131 | 50 |

**A step costs 4 to 6 ms before it has read anything,** where the same empty step takes 2 ms on a tape. I had expected a few passes over the fleet to explain that. Those that are left are a fifth of it.
The rest is some hundred small parts, each looking whether it has work, on caches that another robot has just emptied. So the remedy is fewer steps.

## A robot that is done sleeps

It can't solve until every robot that is still working has spoken again. The engine hands the front that set, and the front strikes off each owner whose state arrives, without decoding it.
A step follows when the set is empty, after 3 s, or at once for a letter, another reach, or a record that concerns the robot: a closure that names its pose needs a conditional, for which all the others wait.

| option | |
| --- | --- |
| a pile of unread news inside the engine | An earlier trial. A query had to open the pile, which changed what was sent, and 15 of 40 fault schedules failed until queries read from a copy |
| one step a second, whatever comes | It adds half a second to the last word, and to each conditional |
| no step at all until the last word | All the reading would then come just before the solve. Within 3 s it is done while the tail is awaited |
| **a set in the front** | Every step still sees all that has come, so a query changes nothing |

On real processes a robot then took 6.5 steps while it waited, in place of 21, in a wait half as long.

**It failed in a heal,** with 32 steps. I had let every unusual record end the wait, and the other half's lives, chapters and testimonies come in hundreds, spread over all of it: three steps in four had one.
In a fleet of more than 32 those now wait too, unless they name the robot or show a restart. Small fleets keep the prompt rule, since a contact of two seconds may hang on one of them. That was not yet timed on a real heal.

## A driving robot gathers its posts

Of a robot's 1.42 steps a second, 0.84 had only a post to take in, and sent nothing. The path knows about when its next piece is due, so until then posts wait for up to 3 s, under the same rule for news.
Pieces leave as early as before, and a query still takes in everything first. An engine that sees posts in batches can't tell when they pause, so the front then applies the same rule to the posts' own times.

Two real fleets of 24 ran side by side, with the rule forced on in one. Steps fell from 1.28 to 0.82 a second, and CPU from 28.5 to 27.4 ms. A step costs nearly twice as much among 400, so I expect 2 ms there.
A first such pair, of 34 robots, showed no difference in CPU. Their small maps were solved every 10 s, and I had not counted their steps. It is on only in fleets of more than 32, whose steps are the dear ones.
An earlier trial of the idea lost a force in one fault schedule. So the search was run with a large fleet's rules forced on, and broke no promise in 72 fresh schedules.
Half of them had the heal's rule and pauses announced at random too. The search's own fleets are small, so it doesn't otherwise try these rules.

## No solve that is in vain

A large map was solved unasked every 64 to 120 s on known ground, though its status asks for one only every 150 s. It now follows the status, up to 180 s.
Those solves also went on after the stop, at 2 to 6 a second in the fleet. Each held up a robot for seconds that all the others were waiting for. They now wait out the first 30 s of a pause.

An earlier trial dropped them on known ground, and solved every 15 minutes, for 3.7 ms a second. I did not take it. Those solves are what finds a noisy robot or a camera's error, dates the status,
and settles the drags on pins before the stop. One robot that found a drag only at rest made all 400 solve twice.

## Passes that were taken out

| what each step, or each review of a relic, did | now |
| --- | --- |
| listed and sorted the sides of all sums, and copied them into two sets | they are kept in order as sums come and go |
| counted every sum's landmarks, and searched all for the robot's own | both are kept up to date |
| made two tables of every robot's counts, for the ages | one comparison of dictionaries |
| counted an owner's measurements to compare with a word that it had not given | it looks at the word first |
| tried every former against every boundary that lacks a need | only those with one of its robots |
| made each conditional's item four times over | once |
| ranked the whole fleet for two keepers | once for each reach |
| read the log back for each mark and each block's checksum | running CRCs. Keeping the encoded measurements took 140 kB, and the budget test refused it |

The first six, with the rarer solves, were timed together on eight tapes: mid-shift went from 49.3 to 43.0 ms a second, and the waiting steps from 463 to 380 ms, on a core that was shared four ways.
The steps until a robot is done did not change. The last two were 2% and under 1% of the samples, and were not timed.

## What stands in the way

| `underfold`, 400 real robots, 240 s, one seed | before | with all but the gathered posts | aim |
| --- | --- | --- | --- |
| steps until it is done, ms | 616 | 165 | 170 |
| steps while it waits, ms | 214 | 113 | 50 |
| CPU in the shift, harness included, ms a robot-second | 69 | 45 | 20 |

The second run also had fewer states, letters and datagrams, so the gains are not this entry's alone. On its tapes no line of the engine has 3% of the samples.

- **Increments** are the largest part of a driving robot, at 15%: some 40 a second, at 100 µs each over a dozen functions. Leaving far ones unread for a minute might save 3 ms a second, and would add about 45 ms after the stop.
- **Longer pieces** would cut nearly everything. But near places would be staler, and twice as many closures would be left for the stop.
- **The robot's own piece and closures** are a fifth, and are spread over dozens of NumPy tests.
- An earlier trial swept a snapshot's samples a quarter as often, for 0.6 ms. That too moves work to after the stop, so it was left out. So were one thread for both halves, which delays the radio's timers, and Cython, which was slower.
- A small map is solved every 10 s, which is a third of the engine's time in a fleet of 40. Most of that drafts the robot's own unissued path. Solving less often needs ages that don't come from a solve.
- On the disk of a fleet that had collapsed by hour 6, a step still takes 36 ms, where it took about 45. That follows its thousands of flooded terms and unkept copies.
