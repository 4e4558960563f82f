# Fixed radios are robots with no log

**The problem.** Mines hang radios along their tunnels, and watch from the surface. A scenario had neither. Tried as a mine's engineer would, a recording could fake them with
empty logs, but that took an 80-line simulator of one's own, and each such relay solved the whole map, in 130 MB. The number of radios to buy (21, for 3.4 km) came from that script, not from a sweep.

## What a station is

| option | verdict |
| --- | --- |
| a repeater in the link model, with no process | not built. It costs nothing, but has no counterpart outside the simulator, and keeps nothing for a vehicle that passes later |
| a process with the exchange and no engine | not built. It couldn't answer, and the engine is what keeps copies of terms and relics. Every rule that counts on a neighbour would need an exception |
| **a whole robot that solves only when asked** | chosen. The audit, the faults, `--from`, many machines and the history checker took it with no change to their rules |

Their ids count from 10,000, above any scenario's vehicles, so a fleet can grow between shifts without a vehicle inheriting a radio's id. The report keeps their CPU and memory
apart: in `deep` they are a third of the processes, and would have lowered the median for each robot. For the same reason the run's own kill strikes a vehicle, which has a log to lose.

## What a relay's status says

"Settled" means within 1 cm of the batch, and only a solve shows that. A relay could say it as soon as it holds everything, but would then be wrong wherever the vehicles say "stalled".
So a call for the status counts as a question, and causes one solve. The price is that a lone `driftmap status` shows relays as catching up, and that the fleet's live page makes them solve while it is shown.
`run` asks them nothing until the measurements stop, and then judges each like any robot.

## Figures

From `python -m benchmarks.stations`, in virtual time. Each row is one run on a busy machine, where the same vehicles' CPU differed by 14% between two runs. CPU is in ms for each second of the shift.
The first five rows are `underfold` with 12 vehicles, a range of 100 m and 120 s. The last two are `deep` with 4 vehicles for 90 s, before it had tilts.

| radios | vehicle | relay | on air, kB a vehicle-second | portal in reach | age of a pose in the control room: median, p95 | settled in |
| --- | --- | --- | --- | --- | --- | --- |
| the portal's alone | 11.2 | | 0.32 | 30% | 10, 25 s, of those ever heard | 1.8 s |
| 17, no backbone | 15.8 | 4.1 | 1.79 | 98% | 9, 16 s | 11.0 s |
| the same, with relays made to solve | 13.9 | 4.8 | 1.80 | 98% | 10, 16 s | 10.5 s |
| 17, wired as a tree | 12.8 | 3.3 | 0.92 | 100% | 8, 16 s | 6.5 s |
| 17, every pair wired | 15.8 | 5.2 | 0.88 | 100% | 9, 16 s | 6.2 s |
| `deep`, 4 | 53.4 | 5.9 | 2.43 | 100% | 8, 15 s | 5.2 s |
| the same, with relays made to solve | 54.7 | 10.3 | 2.43 | 100% | 8, 15 s | 5.2 s |

Not solving saves 43% of a relay's CPU in 3D, and little on a small flat map. The rest is the exchange, and taking in records. With real processes a relay took 28 MB beside a vehicle's 36, after 30 s of `deep`.
It still holds all the evidence, so it grows as that does. Once asked it needs a vehicle's memory: after 150 s, the audit's questions took both to 121 MB.

**The backbone is a tree of least cable.** Wiring every pair settled no sooner, gives each pair a whole cable's rate, and in `deep` would give each radio 49 wired neighbours, where the exchange
keeps at most 48 sessions. The tree's weakness is a daisy chain's: a station that is down cuts it.

**Placing.** Each radio goes a spacing on from another, towards the spot that is furthest from any. Walking the tunnels outwards from the portal was set aside on paper: it hangs a radio a few metres into
whichever cross-cut comes first. The rule chosen needs about 50 radios for the 30 km of `deep` at 250 m, where one for every 250 m of tunnel would be 120. It is not stable as a mine grows: 12 m
more of one heading took the example mine from 5 radios to 6. Drawn radios stay put.

**A mistake.** The first backbone's wires were numbered among the stations, and read as numbers among all robots, so they joined the first vehicles instead. Every promise held, and 95 to 98 of 100 vehicles
were in one group. It showed only as a station that was alone in a report's radio groups. A test now names the wires' ends.

## The control room's page

The fleet's page draws the truth from the simulator and asks every robot directly, past the radio. A robot's own page is one static file, whose script calls that robot's public API, so it can
show nothing that a client couldn't get. Drawing on the server, as the fleet's page does, would have put that work and its imports into every robot. The two share the map's scripts, which moved to `pages`.
A browser can't send a token for a typed address, so off loopback the page itself is the body of the 401, and asks for one.
