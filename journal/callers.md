# HTTP on aiohttp alone, and what callers may hold

**The hand-written server and client are gone.** The server had saved at most 0.8 ms a robot-second (`robot-cpu.md`). The client,
timed alternately with aiohttp's on posts of 8 kB to 6 robots, with 125 ms of sleep between rounds, took 289, 260 and 208 µs of CPU
a call, against 475, 455 and 549. At 400 posts a second that is a tenth of a core.

**Callers that fall silent** held three things without bound.

| held | before | now | rule |
| --- | --- | --- | --- |
| the engine's time, after 600 callers hang up | the next map took 138 s | 0.2 s | a query goes with its last caller |
| open files, by 1,100 silent connections | no post got in, and 634 MB of output | a post gets in at once; no output | the longest silent is dropped |
| memory, by 40 readers of an hour's poses | 198 to 1,063 MB; a planner waited 42 s | 186 to 225 MB 70 s later; 4 s | the answer with the most left to send gives way; small queries share the time with the oldest |

The planner still waits for the one large answer that is being computed. Options that lost, none of them built: a time limit on
idle connections, which a burst outruns; a few slots for large answers, which stalled readers would hold against honest ones; and
always cutting off the older reader, with which two honest readers of large answers cut each other off for ever.

**The harness** took 3.1 ms a robot-second at 150 robots on 3 busy cores: feeders 1.8, relays 1.0 and the supervisor 0.35. That is
about 1.2 cores at 400. Seven tenths of a feeder is making the measurements. Making four windows of them at once took that from 0.22
to 0.16 ms in a tight loop, with the same output, which is too little for four times the memory and the pause. It was left.
