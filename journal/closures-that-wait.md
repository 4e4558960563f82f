# A closure that waits for an absent peer keeps most of itself on the shelf

**The problem.** A robot prepares each closure when it issues the path under it, whether or not the peer is in reach. The closure then holds its pose's gains and the shape of its tags until the answer comes, which is about 8 kB.
If the peer is dead, that is for good. In the budget's shift it was what grew most.

| option | outcome |
| --- | --- |
| forget the preparation, as a restart does | Reasoned. It leaves the least in memory. But every piece with such a closure is fitted again when the peer returns, and a heal is when CPU is shortest |
| the same, only after a long absence | Reasoned. Short enough to matter, the wait would still catch the ordinary splits of a long shift |
| put the ask on the shelf too | Not built. Six rules read the asks that are parked, and each would have to fetch them |
| **put all but the ask on the scratch shelf** | Nothing that is sent changes, and a return costs one read for each piece |

One run each of the budget's shift, for one robot, in rounds 6 to 8:

| | before | after |
| --- | --- | --- |
| open closures, kB | 194 | 61 |
| all of `closures`, kB | 289 | 158 |

**What is left.** The ask and the measurement, about 2.5 kB for each closure, so the budget's line of 120 kB stays open. The shelf is not compacted: it grows by what was stowed, until the next start.
