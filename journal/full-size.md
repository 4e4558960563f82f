# Running at full size

**The problem.** Small fleets and replayed records said that every part was within its budget. Only 400 real
processes on 32 cores, a whole shift, and hundreds of machines could say whether the whole was. The figures are in
[release-0.2-figures.md](release-0.2-figures.md); this page has what the runs taught, and where I went wrong.

## A driver outside the product

`benchmarks/full_size` starts `driftmap run` and looks on from another process. The report has only totals, and a
total hides the two minutes in which the cores were full: one run averaged 47 ms a robot-second, which was 17 at
first and 84 at the end. Putting the sampling into the supervisor would have charged every run for it. Queries are
asked only in the cases that are about them, because each one pays for a solve.

## What only the large runs found

| run | commit | found |
| --- | --- | --- |
| 64 robots, 1 hour at 16 times | 7c4b4d5 | CPU grew from 11 to 30 ms a robot-second, and nothing settled. 65% was windows around old poses, read again from the log for each revised force. After the [closures' redesign](closure-ends.md), 32 robots stayed at 16 ms for 2 hours |
| halves, 400 robots | fd9cb17 | 335 robots crashed when a summary's claim was left waiting, which no small test had brought about |
| `underfold`, 5 minutes | fd9cb17 | every record had arrived by 10 s and the last wrong answer was asked for at 17 s, but the figure was 40 s: the [watch](watching.md) asked too early, and then too late. It was 24 s at aa2b73c |
| the same | fd9cb17 | a heading 0.78 mrad off, of the 1 allowed: a force's reach had been cut at 100 poses. Now 0.14 |
| halves | 485f681, aa2b73c, 375eb00 | while anything moves, the robots' radio threads take 30 to 35 ms a second each, of the 80 that a robot has. Summaries save bytes, but the cores run out first |

## A fast shift is not a short shift

I assumed that `--speed 20`, which makes the links 20 times as fast, would give an 8-hour shift's state in 24
minutes, and added `--real-time` so that its end could be timed. A trial with 32 robots agreed. At 400 it was wrong.
The robots' own timers don't scale: a link that lasts a minute of the shift is up for 3 s, and naps and greetings take
as long as ever. Peers' ages grew from 10 to over 100 s of real time, and at the end the two robots that I asked
lacked 6 and 12% of the shift's measurements. That is about half an hour of backlog or more, which four real-time
minutes could not clear.

I killed the fleet 115 s before its end, and started it again from its disks, with the clock set back so that it had
270 s of tenfold links and no new measurements. That took a one-line edit of where a resumed run's clock starts,
which is not in the product. It also gave the restart time at hour 8. The end of that run is still not the end of a
real-time shift: closures that had waited were being agreed all through it. A fair hour 8 needs a speed at which the
peers' ages stay flat, and I had no time to find it.

## Audits of unsettled fleets are slow

A settled fleet has one body of evidence, and needs one solve. An unsettled one has hundreds, and the audit solves
them until its allowance of work is spent, after the run has waited 150 s for the robots to settle. With 2,000 robots
I stopped it after 8 minutes, in its fourth solve, since 263 machines were waiting on it. It writes nothing until it
ends, so the three solves that it had finished were lost. A clock on that allowance, and a report written as it goes,
would have kept them.

## Not run

- **1,000 machines.** At one core each, 3 minutes to start them, 2 to compile, a 1-minute shift, 1 to settle and 3 to
  audit are 170 core-hours. The runs above had used the allowance.
- **Three seeds for every case.** Seeds differ more than commits do: `underfold` often splits in two by itself for
  minutes, and whether that heals shortly before the end decides the settle time.
