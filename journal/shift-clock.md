# One clock for a fast shift

**Problem.** `--speed` scaled the feed and the links, but not the robots' timers, and the audit measured in real seconds. At ten
times real speed a robot published a tenth as often for each second of the shift. So a fast run was another experiment.

**Choice.** `system/clock.py`: a clock in shared memory, made before anything is forked and started once. Feeders, relays, robots
and observations all read it. It is a fixed function of real time, fast until `--real-time` before the end and real after that,
so machines agree on it without a message.

Options that lost, none of them built:

- *A speed for the core's timers.* Every timer would have to know of it, and its change to 1 would tell the core that measurements have stopped.
- *An event loop whose own time is scaled.* HTTP's time limits would shrink with it.
- *Slowing down when the feed is done,* as the relays did. That moment differs between machines, and needs a message to every robot.

A robot's time of day runs from behind and meets the true one when the clock slows, so ages on a disk stay true afterwards. A
further shift that would begin before the last one ended runs ahead by the difference.

| `shift`, seed 5, one run each, 3 cores | staleness: median, p99 | kB a link: median, p99 |
| --- | --- | --- |
| 10 robots, real time | 11.3, 21.5 s | 17.2, 99.9 |
| 10 robots, ten times | 10.7, 21.3 s | 18.9, 99.4 |
| 24 robots, real time | 11.4, 21.6 s | 24.2, 108.0 |
| 24 robots, ten times, overloaded | 7.5, 23.0 s | 37.0, 157.8 |

The last row needed more than 3.5 cores, and shared its 3 with tests. Its feed fell 51 s behind, which the report says. A shift
costs about the same CPU at any speed, so the cores set the highest honest speed.

With sums, seed 7 gave the following. No timer needed changing.

| `shift`, one run each, 4 cores | staleness: median, p99 | MB sent in all |
| --- | --- | --- |
| 12 robots, real time | 10.3, 19.9 s | 2.27 |
| 12 robots, ten times | 11.2, 22.6 s | 2.25 |
| 24 robots, real time | 10.0, 19.5 s | 6.59 |
| 24 robots, ten times, overloaded (the feed fell 61 s behind) | 9.7, 29.0 s | 8.29 |
