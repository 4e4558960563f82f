# Counting what grows

**The problem.** A fix that flooded a record for each replaced report of an absent robot cost nothing in a timed run of 200 robots for a minute. After six hours of 400 it had made 412,402 records, and the shift never finished.
No test could have seen that: runs in CI are short and mostly connected, and tests may not time anything.

**The choice.** One shift in virtual time, made of rounds that are all alike, in which everything is counted by kind. A kind with no line fails, so that a new kind of record, letter or note can't arrive unseen.
[The manual](../docs/contributing.md#the-budget) says how to use it.

| at the commit before the test | rounds 2 to 4 | rounds 6 to 8 | line |
| --- | --- | --- | --- |
| testimonies held | 8.1 | 17.7 | 3 |
| ranges in the sums' accounts | 339 | 504 | 200 |
| accounts in memory, kB | 77 | 88 | 40 |

## What I tried

A robot-second costs about 25 ms however the shift is set, since pieces and terms dominate. So four minutes buy 7,000 robot-seconds, and the question was how to spend them.

| try | result |
| --- | --- |
| 8 robots, one long split in each round of 4 minutes | 6 minutes of CPU for six rounds, and 10 testimonies |
| 4 or 5 poses a second, to save time | It saved none. With so few sightings much path stayed raw, and 400 raw records hid all else |
| a cut every minute | Hearsay needs a cut between a report and its term. With 6 robots it made 1 to 4 in a quarter of an hour |
| **and slow robots, with the main job's rates** | That widens the gap, and made 11 to 22 in 24 minutes on each of seven seeds |
| counting every step's calls | The profiler doubled those robots' time. Every third step is counted, for two robots |
| solves every 10 s, as a small map has them | They were 40% of the time. The shift solves once a minute, as a large map does |
| the same lines for any mine | Another mine is mapped later, so its belief still grows in round 4. The mine is fixed, and `--seed` changes only the order of events |

**Memory** is a walk of the objects that a robot's process can reach, each charged to the part through which it is first reached. So a cache needs no counter to be seen. Caches at a module's level are shared by all
virtual robots, and are not counted. **Calls** are those that the package's own code makes, so another NumPy changes none. They don't show a NumPy pass over many rows, which is why rows have lines too.

**Noise.** Any change to the engine acts like another seed. Over four seeds the accounts' rows varied by a third, flooded terms by a factor of two, and rare kinds from none to a few. My first table failed on a relic that
came late by chance. So rare kinds have only a ceiling, and growth must exceed both 30% and a quarter of the line.

**What it can't see.** A slope of under about 2% of a line a minute, and costs that follow the square of the fleet. The path's memory rises by a sixth in this shift while bounded caches fill, and would hide a leak of that size.
The longer and larger runs of the benchmark are for those.

## Still growing

A closure to a robot that is dead or away waits with about 8 kB, most of it the piece's shape, by which its strength is weighed when the answer comes. That is 270 kB late in this shift, and an estimated 2.4 MB
after four hours with a twentieth of 400 robots dead. Dropping that and making it again, as a restart does, would put a fit for each into the seconds after a heal. Moving it to the scratch file would leave
2 kB each. Neither is built, and the line is marked as open.
