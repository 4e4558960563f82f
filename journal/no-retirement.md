# Raw records are no longer summed

**The problem.** Up to 0.5.0 an owner *retired* raw path and promoted closures once their ground was firm: it made terms of them, and withdrew the records.
One such change reaches a peer as withdrawals, an increment of a sum and new conditionals, in any order, and a contact may end after any datagram.
Two testers, both models, showed peers that lost up to 4,431 measurements for good with no fault at all, and said "settled".

**How we knew the size of it.** A detector judges a parked listener after every datagram (`tests/engines/clustered/contacts`).
Its first version failed 46 of 100 runs on 0.5.0. The one in the project, with other mines, failed 14 of 35.

| option | runs that fail, of 100 | what else |
| --- | --- | --- |
| 0.5.0 | 46 | |
| keep retirement, and have holders take each of an owner's steps whole | 3 | A closure that both robots report still counts twice. Relays must store a backlog before they pass it on: 132 s over ten hops, against 25.5 s |
| more rules for the reader in `evidence/choosing.py` | not built | Each earlier rule had only changed which schedules fail |
| **stop retiring** | 11, all with sightings 20 s late | Raw records grow again. The 11 have [another cause](nothing-leaves-the-belief.md) |

We chose to stop, since growth is less bad than loss. The writer is kept as [a patch](retirement-writer.patch). It may come back only as all or nothing on each holder, and only if it passes the detector.

**The cost.** Each row is one run of `benchmarks/raw_records.py` on seed 1, in virtual time. The columns give the live raw records at each fifth of the shift.

| shift | release | 1 | 2 | 3 | 4 | 5 | kB at the end | worst error |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `deep`, 3 robots, 10 minutes | 0.5.0 | 74 | 383 | 812 | 1,102 | 1,255 | 216 | 2.4 mm |
| | now | 74 | 415 | 930 | 1,247 | 1,443 | 308 | 1.9 mm |
| `underfold`, 6 robots in 900 m, `control.priors=0.2`, 15 minutes | 0.5.0 | 17 | 57 | 63 | 63 | 63 | 3 | 0.7 mm |
| | now | 404 | 522 | 585 | 626 | 653 | 76 | 1.5 mm |

So `deep` gains about 2,900 records a robot-hour, where it gained 2,500. With few priors there are ten times as many, and a solve takes 182 ms in place of 79.
Most are from the first minutes, but closures to that raw path go on adding some: 90 a robot-hour at the end, and falling. Nothing was run for an hour, or at full size.

**What stays.** Every reader stays: sealed sums, relics, stand-ins and the editions of a closure's ends. Stored folders need them, and so do backlogs.
`tests/engines/clustered/release_0_5` has three sets of folders that 0.5.0 left in the middle of a retirement.

**What retirement had been hiding.** Three tests passed only because a second look summed what the first had left raw.

- A restart out of range leaves one or two lone steps raw, each with two conditionals.
- Six misreads of one id in the last 35 poses of a piece look like a twin tag, so those 300 poses stay raw.
- Path that is driven before a robot is in the mine's frame stays raw, with the closures on it.

Each is an expected failure now, with the mark `stays_raw` of `test_raw_for_good.py`.
