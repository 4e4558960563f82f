# A second reading of lost disks, states and the exchange

A model that did not write the changes read them. It took each row that was closed without a fix, and every changed test, judge, budget line and promise, from the differences since be734d71 and not only from the authors' lists.

It refused two changes, of which one was then mended.

## Lost disks and used ids

| change | what was read or run | verdict |
| --- | --- | --- |
| The search's spot check of a wiped robot waits until that robot would answer (34041) | The full check came 2.6 s later in that seed. With its answer narrowed to 0.85 of its sigmas, it failed the error bars. Meanwhile it must be right by one log, and no client gets that answer | Agreed |
| The judge tries the other log if the first leaves only a lesser violation | Read. The note stays unless one log passes whole, which is what the judge has always said that it demands | Agreed on reading |
| A repost that ends before its first reading is undecidable | We ran both tests. The other world has the same log up to there, and is held to the batch | Agreed |
| Seven folders of 0.5.0 leave out what that release used | Read. No such folder is among the tests, so we could not check that their answers are right. The evidence stays on the disk and is listed | Agreed on reading as no wrong answer. It **stays a known issue** |
| The schedule of absent keepers may now pass whole, beside a new test that is built to lack three forces | With the count of lacking forces switched off, the new test fails in 2D and 3D. A schedule that fails still meets every old assertion | Agreed |
| The newcomer's id in the half-heard folders; two marks removed; a lower ceiling on closures' memory | Read. No assertion changed | Agreed |

## States

| change | what was read or run | verdict |
| --- | --- | --- |
| A new limit: a true closure to a distant robot may be rejected if that robot moves at over 20 m/s | We let a peer be carried 2 km in 300 s, which is 6.7 m/s, and named its 20th and 100th pose after the break. **Both true closures were rejected,** and with a letter both passed. The pause had been spread over all the poses between two reports | **Refused, and agreed after a change.** A pose may now be at any time between its reports, and six such rides at up to 18 m/s lose nothing. It is still a limit that the promises did not have, accepted for speed |
| Among over 100 robots, a drag is restated from 4 mm, not 2.5 | The test's new case drags far beyond both limits, and gives the same errors with either. So we loosened its priors in 36 steps and seeds. Seven differed by the limit, and all were within 0.7 mm and 0.18 mrad | We agreed at first, but those drives have no lever. The search then found [a pose 10.1 mm off](bugs/bug-drag-under-a-lever.md) under the *old* limit, and the new one lets 25 m of blind path do the same. **Refused** until the limit allows for that. No test tells the two limits apart |
| The test of a report has lost its case for a large fleet | That form of report is no longer made. The other cases assert more, and the new tests of large fleets are judged by the audit | Agreed on reading |
| Distant robots' reports are up to 50 s old in a large fleet | The manual says so, and a test bounds it | Agreed on reading |

## The exchange

Its tests were only added to. The nonsense that one of them sends now also claims to be deflated, which is stricter. The mark on the thin link's open bug now names its cause, for either robot. No judge, budget line or promise changed. We read the tests, and did not repeat the replays.
