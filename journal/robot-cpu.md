# What a robot costs before its engine does anything

**Problem.** 400 robots on 32 cores have 20 to 40 ms of CPU a second each, for everything. With a stand-in
engine, `benchmarks/robot_shell.py` first measured 48 ms/s at ten posts a second. All figures are from a
shared 32-core AMD EPYC virtual machine, whose load varied.

## The wrong guess: that the code was slow

In a tight loop a post of seven measurements took 0.2 to 0.4 ms, sync included, so ten a second should have cost
4 ms/s. A robot with no peers used 27 ms/s. The profile was flat: every function was slow alike. Timing one
function after a sleep showed why:

| sleep before parsing a batch of 7 | none | 1 ms | 10 ms | 100 ms |
| --- | --- | --- | --- | --- |
| CPU | 28 µs | 62 µs | 203 µs | 242 µs |

The same code costs nine times as much after a rest, most likely because the caches have gone cold. A robot is
nearly always resting, so what counts is how often it wakes, and a microbenchmark misleads. With two posts a
second the lone robot used 7.6 ms/s.

## Reading packets

| CPU in ms/s (wake-ups a second), two runs each, side by side | 3 neighbours | 7 neighbours |
| --- | --- | --- |
| wake for every packet (commit 3e54037) | 25.3, 26.0 (57, 60) | 30.0, 32.2 (71, 73) |
| **read when the exchange is next due, at least every 80 ms** | 21.0, 21.2 (40, 38) | 22.2, 24.4 (40, 39) |

The exchange measures a link's rate from the gap between two packets, and would take packets that were read
together for a very fast link. So each packet is given the kernel's arrival time. That is done on Linux only;
elsewhere packets are read at once. The price is up to 80 ms a hop, so a robot pays it only while it is
measuring and not catching up: never while the fleet settles. `exchange-ticks.md` takes this further.

## Acknowledgements beside a busy engine

The engine has its own thread, but shares the interpreter, and a post gives that up at every system call.
With an engine that runs Python all the time (120 posts):

| switch interval | 5 ms (default) | **1 ms** | 0.2 ms |
| --- | --- | --- | --- |
| median, p99 in ms | 15.7, 56.7 | 8.8, 20.3 | 9.6, 21.0 |

A second process would avoid the sharing, but would copy every record and measurement, and add wake-ups. It was
not built.

With 16 clients asking for a 7,500-landmark map without pause, the p99 was 147 ms. The switch interval can't
interrupt one long C call, and turning a whole map into lists is one. Encoding 64 landmarks at a time brought
the p99 to 48 ms (19 ms in a later run). In that flood the switch interval made no difference that we could measure (p99 of 34, 48
and 30 ms for the three above): the event loop is busy sending megabytes.

Queries that were waiting at the same hand-over are answered from one belief, so a flood shares its solves.
An answer is cached without its heading, since the ages in that go on growing while the belief stays the same.

## Another robot's poses

A 2D pose is 301 bytes of JSON and 72 as doubles. It travels in 22 to 27: differences of means rounded to 10⁻⁷,
and single-precision covariances, sorted by byte and deflated. Plain rounding could make a thin ellipse
tighter, so each variance is padded by the rounding errors of its row. The asker names the parts that it lacks,
so an owner never streams at a robot that has gone.

## A short lane for posts

Timed in place at one post a second, a post of 70 measurements cost about 2.9 ms: 0.5 to parse, 0.2 to deflate, 0.6 for
SQLite and the sync, and the rest in aiohttp, the event loop and the hand-over to the engine.

I did not want a whole HTTP server of our own, with its chunked bodies, encodings and pipelining. `robot/api/lane.py`
answers only a plain post that succeeds, inside the read callback, and gives any other connection to aiohttp for good.
A refusal changes nothing, so aiohttp can simply try the same bytes again and word the error. A batch is also decoded
once where it was decoded three times: if it has no more colons than its kinds need keys, it has no extra fields.

| a robot with no neighbours, ms/s, 16 of each side by side | 1 post a second | 10 |
| --- | --- | --- |
| `v1` | 4.6 | 18.6 |
| f331935 | 3.8 | 14.5 |

About 1.4 ms/s of each figure was the exchange's ticks. The gain is smaller than I had guessed, for 80 lines, and a client
that also sends queries over its posting connection doesn't get it. What is left is mostly the sync and the wake-up.

## Memory

A robot with an idle engine has 11 MB of private memory, nearly all of it pages copied from the nursery. The engine's
thread had its own malloc arena, 45 of a robot's 93 MB in a 400-robot run, and `malloc_trim` can't shorten such an
arena; there is now one. The cache of answers went from 16 to 2 MB, and a large answer is sent in parts, not copied.

A solve of a 400-robot map leaves about 20 MB of freed heap, and trimming it takes 3 to 5 ms and then 5,000 page faults.
That happens 3 s after the last large job, or every 15 s if they never stop. Trimming at once would make a sampled peak rarer but no lower.

A full collection before each trim cost 2 to 20 ms and found at most 97 objects: the engine makes hardly any cycles. So it
went, and young objects are collected 30 times less often.

The largest surprise was kernels that the nursery had not run, and that each robot then loaded, or compiled, for itself.
That is most likely why 20 robots had 45 MB each just after a change to the kernels, where like fleets had 28 to 33.
