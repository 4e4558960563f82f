# Sharing a full machine between engines and everything else

**The problem.** When engines want more CPU than there is, acknowledgements and the feed come late. A late feed looks
like a pause, and a paused robot does more work (`catching-up.md`). The feed must stay on time and the engines fall behind.

## Niceness

**The engine's own niceness has been [taken out](bugs/bug-overload-feeds-itself.md).** This section, and the script that it names, are as of b786befa.

In a crowd a robot's main thread runs at niceness 7 and its engine's at 15; relays and feeders stay at 0.
`benchmarks/overload.py` puts 24 robots on 2 cores, with engines that want 130% of them. One run each, on a machine
with other work, so the tails are noisy:

| the engine works in | acknowledgement, ms, median and p99: same niceness | engine 8 nicer |
| --- | --- | --- |
| kernels that release the interpreter | 34, 118 | 14, 98 |
| Python | 53, 89 | 34, 79 |
| 30 ms calls that hold the interpreter | 572, 1,065 | 487, 994 |

The engines fell 13 to 21 s behind in every run. Niceness helps less than I had hoped, because the main thread must wait
for an engine that holds the interpreter to get a core. **What matters is that long calls release it**: 30 ms of such a
call is 400 ms on a core shared by twelve. With that, a post never takes long enough to look like a pause. The 50 ms
goal is missed at this overload. With 400 real robots at minute 5, which fit the cores, the p99 was 11 ms.

Not built: `SCHED_IDLE` or niceness 19, since any other program would then stop the engines, and the acknowledgements
with them; a process for the engine, which costs memory and hides CPU from whoever measures a robot by its pid; and a
machine-wide queue for solves, which a paused robot could block.

## Waiting for the interpreter is not free

While 400 robots settled, their main threads took 35 ms/s each, and 44% of that was inside `select`, at 6,500 context
switches a second on each core. A thread that wants the interpreter wakes at every switch interval, here 1 ms, to ask
again, even if the holder has no core.

My first try (e61ccda) used 10 ms whenever the loop slept. Under HTTP calls it saved no CPU for each call, and raised the
median acknowledgement from 35 to 52 ms, so I took it out. That was the wrong load: what wakes a settling robot is the radio.
With 24 robots on 2 cores flooding records, their engines always busy, two runs each:

| interval while asleep | main thread, ms/s | times scheduled a second | records delivered, kB/s |
| --- | --- | --- | --- |
| 1 ms | 20.1, 23.2 | 216, 222 | 5.4, 5.0 |
| **20 ms** | 14.5, 18.7 | 52, 57 | 5.9, 5.4 |

So the long interval is used only in a crowd, and only once the measurements have paused, when there is nothing to
acknowledge. A hop may wait 20 ms longer while that robot's engine is running Python.

## 400 robots on 14 cores

Other work left a 150 s shift of `underfold` (seed 84517, at 093c487) about 34 ms a robot-second, where it wants 45. The feed ran 5 to 20 s behind,
which robots take for pauses. **No robot had settled 60 s after the end.** One robot's disk then held 1,837 raw records and 584 sums. With cores to
spare the same seed has 920 raw records at that time, and 381 sums after 15 minutes.

Stacks of eight robots, for 40 s from second 55, put 17% of their time in `Relics._drop_spent`. In a virtual fleet of 60 it is under 1.5%. Late terms are
flooded and then withdrawn, so every robot has relics of many owners. Each owner's review was meant to cost nothing for the others, but it
listed all robots' ranges with one NumPy call each (6.1%), and sorted all sums again (about 3%). The list is now one call, and the order is kept until a sum changes.
A review of three owners from that disk, which does not reach the list, went from 7.9 to 6.8 ms. The starved run was not repeated, and a tenth less CPU would not have saved it.

My guesses for why the main job had grown dearer, `with_ties` and the covariances that an unasked solve takes, were both wrong. They are under 1% and
3.7% of a solve with its snapshot, which takes 224 ms on a disk of minute 15.
