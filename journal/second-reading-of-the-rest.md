# A second reading of the remaining changes

The reader was a model that wrote none of this. It read the changes to existing tests, judges, budget lines and promises from be734d71 to 83e85f2e, and looked for those that the three other readings had not covered.
It ran only what this page says, and no fleet of real processes.

No change to the code is refused. One test is refused as evidence, and one row is agreed only once it is among the limits.

## Was any test put aside?

No. We collected all tests at both commits, 6,359 and 6,586, and compared their marks by name. No test that kept its name has gained a mark for an expected failure, a skip or `long`.
The expected failures fell from 69 to 55. Four of them are new cases: two faint moves of a tag, a long dead end, and a drag under a lever.

Eleven names that were unmarked are gone. Two half-heard folders were only renamed, and four cases of absent keepers, one of a peer's name and one of an unfinished bag were rewritten.
Three were deleted with the code that they tested: two of a large fleet's report, and one of `Series.begin_again`. The other readings agreed to those.

## The changes

| change | what was read or run | verdict |
| --- | --- | --- |
| The audit judges a long log's odometry on stretches (0fc9dd5b) | We scaled it down to an eighth of each of eight logs. Where only the first eighth is rough, the whole log excuses 1 to 3 times the stated variance more, the stretches 0 to 3, and the first poses 15. Sound logs get no excuse. Logs that are rough throughout get about the same as from the whole, or less | Accepted. It is a sample, so one log may get more than from the whole, as two of six with a rough eighth did in the smallest trial. Logs of up to 40,000 poses are judged as before |
| Its test, `test_the_stretches_show_the_noise_that_the_whole_log_does` | We put back the rule of the first poses, and **both cases still passed** | **Refused as a test of that mend.** It needs a log that is rough only at its start |
| The tests of absent keepers are rewritten (25c92da8) | All four pass. With the count of lacking forces held at zero, the constructed test fails. It demands exactly three forces, where one to four would do before | Accepted |
| The mark on the thin link's open bug has another pattern (1de6a666) | The new pattern also needs a closure that its owner does not use, and no other check may fail. At the limit the owner lacks 123 of its own closures, and its peer 68. We played on, and 11 s later both had settled with all of them, within 0.3 mm | Accepted. It is the same fault, which the other robot now shows first. The commit's 68 is only the peer's count |
| The planted survey bug passes keywords through (68b37dca) | We ran it, and the bug is caught by the same check | Accepted |
| The line `[memory] issuing` rises from 48,000 to 64,000 bytes | The budget's shift holds 47,500 early and 51,400 late, and keeps every line. The new checksums are of two blocks, which is 16 kB. The line still forbids growth | Accepted. It is looser by what the new store can hold, and the commit says why |
| `test_such_a_level` allows 0.5 mm above 1.5 times the batch's level, for 0.1 | The test is newer than be734d71. In 2D the worst level is 0.18 mm over, and the manual has allowed 1 mm all along. With a margin of 0.9 or 1.6 in place of 1.2, the test fails | Accepted. The safe side is unchanged |
| A move that one look shows is undecidable | The test passes. The tag is 1.9 sigma from its old place and **50 sigma from its new one,** and is not `disputed`. The same log with that look called false is the second world. The promises had this limit at be734d71 | Agreed, **once `limits.md` has its row,** with that size. It has none, and the known issue that gave the 50 sigma now names only faint moves |
| The test of an unfinished ROS 1 part now gives that file a header | An empty one is no longer refused, and it holds no measurement | Accepted on reading |
| The wider limit on drags is undone (83e85f2e) | The module and its test are again those of be734d71 | That lifts the earlier refusal |
| A settling that nobody watched is not timed | Its new test passes | Accepted |

## What followed

`limits.md` has the row. `test_wheels_that_are_rough_only_at_first` was added, and fails with the rule of the first poses put back.
