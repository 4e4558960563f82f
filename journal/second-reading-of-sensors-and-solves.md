# A second reading of the work on sensors, verdicts and solves

A model that wrote none of these changes read them. It took every row that was closed as undecidable, wrongly judged or only cautious, and every changed test, budget line and promise.
It read the differences from be734d71, and not only the authors' lists, and drew fresh seeds where that was cheap. It planted no errors in the code.

Nothing is refused. Two rows are agreed only if the manual says what they leave.

## Sensors

| change | what was read or run | verdict |
| --- | --- | --- |
| A slight mount that the log shows by under 4.4 sigma is undecidable | 80 fresh drives with 0.7 to 1.1°, beside the oracle. In the 37 that it sees, the worst miss is 4.9 sigma. In the rest it is 6.1 | Agreed |
| So is such a roll that only surveys show | 40 fresh drives with 1 to 2.5°. In the 8 that the oracle sees, the worst miss is 3.2 sigma. The rest miss by **up to 14.7**, where the author had 10 | Agreed, **if the limit says so:** on a straight drive a roll of 2.5° mostly goes unseen |
| A robot is sure of an error from 4.0 sigma on | 60 fresh drives with a gyro's bias. All 33 that the oracle sees are covered | Agreed |
| One COSMO-Bench log need hold only 66% of the truth, where a marked test asked for 80% | We ran the author's oracle again. With the stated noise it holds 43% given the labels, and 40% on the robots' verdicts. The one false closure that is kept shows by 2.8 sigma, and 23 others fit worse. The old figure took the labels, which no robot has | Agreed that 80% was wrong. But 66% is today's figure, so the test now only guards against a decline. **The manual must still say that this log's 95% ellipses hold two thirds** |
| True tilts and closures between different mounts are only cautious | The two new cases pass, and the marked test stays | Agreed |
| The test of raw path that is issued again has a mount of 1.4°, for 1.7° | Its assertions, which include that the path is issued twice, are the same. The old drive is still covered | Agreed |
| Marks were removed | Each such test has its old case, the same assertions or more, and mostly more seeds | Agreed |

## Verdicts

| change | what was read or run | verdict |
| --- | --- | --- |
| A move that one look shows is undecidable | The test asserts that there is just one, that it alone is rejected, and that the answers cover the mine in which it is false | Agreed |
| A surveyed tag's move is promised to be seen from six sigma, for seven | 60 fresh fleets, with the χ² of two batch solves. Of the 51 over 36, one is missed, and it has a single look. Four more are missed, at 10 to 26 | Agreed: stricter, and kept |
| The marked test of unseen moves has two other seeds | The old three pass in a test that asks both robots. The new two miss by 29 and 34 sigma at be734d71 too, so no new failure is hidden | Agreed |
| A new test of protection levels allows 0.5 mm above 1.5 times the batch's, where it first had 0.1 | The audit allows 1 mm, and the lower bound, which is the safe side, is unchanged | Agreed |

## Solves

| change | what was read or run | verdict |
| --- | --- | --- |
| `/v1/pose` may lack 10 s of peers' news | The interface already lets it rest on the last solve. In ten fleets with repeated heals, false closures, a moved tag, a biased gyro or a wrong tag size, we set 59 such answers beside a solve of the same moment. The farthest was 1.4 of its own sigma off. One was under half as wide as that solve, whose error bars were 7 times the batch's. In 2,031 calls to a settled robot, none lacked news | Agreed. The fault search asks for a snapshot first, so it never examines such an answer |
| The budget has a line for garbage, counts kernels' arrays, and allows a solve fewer calls | Read | Agreed: stricter |
| The mark is gone from the test of waiting calls | Read | Agreed |
