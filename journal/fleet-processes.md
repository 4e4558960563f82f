# How a fleet's processes are arranged

**The problem.** 400 robots have to run on 32 cores at 20 to 40 ms of CPU per robot-second, feed and radio
included. Any of them may be killed or stopped by any program, and nothing may outlive the fleet.

## Robots fork from a nursery

Importing what a run needs took 1.4 to 1.6 s, or 4.3 to 4.6 s without cached bytecode: ten CPU-minutes at best
for 400 fresh interpreters. So one process imports everything, runs the kernels, freezes its heap and forks
every robot. 400 were answering after 5.9 to 6.7 s, at 14 MB of private memory each, and a restart took 0.07 s.

The supervisor can't be that process. It has an event loop and threads by the time of the first restart, and it
holds the input, truth included. The nursery is forked before the input is opened.

Being the robots' parent, the nursery hears from `wait4` of every stop, continuation and death, whoever caused
it. A `kill -STOP` from a shell and `driftmap fault pause` therefore take the same path, and there is no second
record of state to drift. SIGKILL and SIGTERM count as coming from outside, and are forgiven if the robot is
restarted; any other end is a crash, and fails the run. The out-of-memory killer looks like an outsider, so a
robot that it ends fails the run only by staying down.

For clean-up, closing sockets is not enough: a paused robot reads nothing. Robots ask Linux for SIGKILL when the
nursery dies, and the nursery ends them (SIGTERM, SIGCONT, then SIGKILL) when the supervisor's socket closes.

The library's `Fleet` starts `driftmap up` as a subprocess, tied to it by a pipe. Forking inside the caller would
save 1.5 s, but the caller may be a notebook with threads.

## Wake-ups cost more than work

The first relay woke for every packet, and the first feeder gave each robot a moment of its own. I expected the
link model and the generator to be the cost. In a profile of 50 robots the generator was 0.34 s of the feeder's
4.3 s, and the relay woke 14,500 times for 20,000 datagrams. Two changes followed: a busy relay stops listening
and works in 4 ms ticks, and a feeder posts in 8 turns a period. `benchmarks/fleet_overhead.py 400 12`, run
alternately, on 16 cores of a machine with a load of 37 to 66:

| ms per robot-second | every packet, every robot (4b0a6fd) | ticks and turns (192735e) |
| --- | --- | --- |
| relays | 3.33, 3.97 | 2.07, 1.77 |
| feeders | 2.72, 3.00 | 1.61, 1.63 |
| robots, with an engine that does nothing | 17.3, 18.5 | 18.5, 17.5 |

A hop now waits up to 4 ms at each of three places, against 96 ms on the air for a full datagram. About half of
the feeder's time in that profile was aiohttp's client. A small client of our own (`fleet/local/line.py`) later took a
feeder from 1.5 to 1.0 ms at one post a second, and from 7.5 to 3.3 ms at ten (16 robots, side by side).

Robots use one connected UDP socket, so a datagram for another relay's robot goes through that relay. I had
planned to send straight to the robot. The detour turned out to be the better design on many machines: only the
relays' ports need to be known, and a packet carries datagrams for many robots.

## The feed must not hide a loss

A feeder goes on from whatever the robot says it holds, which covers restarts, wipes and swapped folders with one
rule. But it would also quietly repair a robot that *lost* acknowledged data, and the read-back would then pass.
So each step backwards is recorded, and breaks promise 1 unless a wipe came after the acknowledged post was sent.

## Eight hours in 72 seconds

Two robots with an engine that does nothing, at `--speed 400`, took 2.05 million measurements each. Private memory
stayed at 22 MB in a robot (13 MB after a restart), 15 MB in the feeder and 13 MB in the supervisor, and the restart
took 2.2 s. So nothing there grows with hours, and I had expected that something would. What was wrong was found by
reading, and by a run whose engines were too slow for its speed:

- A restart made a list of every stored record. They now go to the engine 4,096 at a time. The log is still replayed
  an entry at a time: merged entries would share one time of storing, and change the ages in a robot's records.
- Records waited without limit for a busy engine. At 20,000 the exchange stops fetching.
- The log takes measurements whatever the engine does, so the feed looked healthy while engines were 37 s behind.
  The status has `backlog_s`, and the report notes it. Slowing the feed instead would have needed every machine's
  clock, links and faults to wait together.
- A fast shift ends with minutes of it still in flight, which says nothing about settling. Hence `--real-time`.

## Tried and dropped

Filling the holes in the nursery's heap before it forks, so that robots would allocate in fresh pages and copy fewer
shared ones: 27.5 MB a robot against 27.6. It was a throwaway script.

Compiling the audit's kernels in a spare process during the replay. On a first run the audit had taken 8.2 s
against 1.8 s later, and I put that down to compiling. Compiling is 2.2 s of it; the rest was probably a busy machine.
That did not pay for another process.
