# Where the settle time goes with sums

All runs are 400 processes on four 8-core machines, in real time. They are single runs, mostly shorter than the
15-minute cases, and were made while the code changed. Current figures are in docs/results.md.

| run | settled, s | what we learnt |
| --- | --- | --- |
| `underfold`, 240 s | 57.6 | 1% of poses stayed raw, and were twice the bytes of the sums |
| `underfold`, 360 s, those poses summed | 32.1 | the floor for what was sent was 29.4 s, and for what differed 4.1 s |
| `halves`, 200 s | 34.8 | floor 31.0 s |
| `halves`, 900 s | 50.4 | floor 33.0 s; a snapshot took 5 s in the median, and up to 20 |
| `20-fragments`, 150 s | 46.4 | floor 37.9 s |
| `20-fragments`, 200 s and 900 s | over 60 | snapshots of up to 30 s |
| `connected`, 150 s, fewer conditionals | 25.5 | the radio was quiet after 15 s; the rest was 400 solves on 32 cores |

## Bytes

We logged what each robot published and sent, by kind, in `underfold`. In mid-shift a robot sent 8.7 kB/s, and a link
carries 12.5. Everyone must hear everything, so a robot behind one link has little to spare for catching up.

| kind | kB/s |
| --- | --- |
| fresh increments | 4.0 |
| raw records' bodies, mostly conditionals | 1.4 |
| differences between sums | 0.8 |
| heads of increments | 0.7 |
| offers of sums, and of records | 0.8 |
| the rest | 1.0 |

A robot makes 4.9 increments a minute, of 118 B each. We had expected sums to shrink the mid-shift flood. They don't:
there are three robots to a sum, on different ground, so nearly every increment is one piece. Sums only bound what
a robot that has been away must fetch. To get nearer the 4 s floor, far robots must be sent fewer versions, or
coarser ones. Neither is built.

## CPU

The settle time ends when the slowest robot has answered, and all 400 are asked together. Each 80 ms of a snapshot is
so one second.

We took the slow snapshots after a partition to be a queue for cores. Booting one robot's disk showed the cause: the
judge ran its cold selection, 2.8 s, because it would guess that the claims agree only if there were fewer closures than
sums. There were 502 promoted closures and 124 sums. The guess gives the same belief in 0.2 s. It is now tried whenever
the sums' landmarks outnumber the closures, and also after a warm start has failed.

What remains in a heal of 20 fragments is spread thinly: 38 ms a robot-second in the event loop and the exchange, and
30 in the engine, of which decoding raw records and taking in sums are the largest parts. 32 cores give each robot 80.

## Fifteen minutes

At b709199, before the [fault in rounding](sums.md#rounding-that-left-a-sum-indefinite) was found, `wiped` settled in 48.6 s
(floor 17.8) and `connected` in 90.1 (floor 27.1). Three `underfold` runs, `halves` and `killing` were overloaded, and
`20-fragments` and `one-returns` had not settled after 60 s. Even in `connected`, a robot's CPU rose from 23 to 46 ms a second
over the shift. We don't know how much of that the fault explains: no 15-minute run has been made without it.

Nothing stops an overloaded fleet from getting worse. A robot solves the whole map every minute or two, only to learn whether
it may sum, and a cold selection makes that cost seconds.
