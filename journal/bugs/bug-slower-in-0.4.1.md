# 0.4.1 settled later than 0.4.0, and missed the 30 s in halves. The bytes are open

**Found by** the lead, a model, in the release's last runs: the main job went from 16.5 to 23.5 s and from 37 to 49 ms of CPU a robot-second, and `halves` took 1 to 5 s longer.

**Tracing.** Both releases ran the same 40 robots in virtual time, for 240 s of `underfold` and 150 s of `halves`, with a profile and a count of all that the engines gave out.

| | 0.4.0 | 0.4.1 | cause |
| --- | --- | --- | --- |
| pieces screened | 1,640 | 3,058 | a joint now reaches until its hold has faded to 1e-4, which is 158 poses. The first try had 150, so nearly every piece was screened and fitted again with 300 |
| increments, kB | 38.2 | 48.2 | the finer angles of [a long dead end](bug-long-dead-end.md), which measured 22% for itself |
| on the air after the halves join, MB | 1.55 | 1.79 | mostly those; the floor of 400 robots rose by about as much |
| steps, solves, letters and increments | | the same, within 2% | |
| choosing the claims, on a disk of the main job | 16 ms | 35 ms | more rules for raw path. A whole solve is about 400 ms |

**Fix.** The first try has 200 poses. The second screening was 7% of the CPU in that profile, but a fleet of 400 spends more of its own on the radio.

**Much of the rest was the machine.** The feeders do the same work in both runs of the main job, and their CPU rose by 22%. One commit and seed of `halves` took 32.2 s on one machine and 35.8 s on another.

**Wrong guesses.** Closures that wait for their peer's path, and terms that are restated in parts: settling in virtual time took 4.0 and 4.25 s, and restating is about 1% more CPU.

**What failed, for the bytes.** The dead end was put down to the rounding of η, yet most of the new bits go to Λ, since one number sets both steps. We tried them apart, on six seeds of that dead end.

| more bits for an angle's Λ, and η | its end, mm | increments, B |
| --- | --- | --- |
| 0 and 3 | 2.2 to 11.2 | 520 |
| 3 and 4.5 | 0.5 to 5.5 | 620 |
| 6 and 3, as it is | 0.9 to 5.7 | 668 |

So Λ needs some of them too. The middle row would save 7%, for a new stored format. We left it.

**Now,** one run each on 32 cores, with 150 s of shift:

| | settled, s | floor for what was sent, s | for what differed, s | CPU a robot, s |
| --- | --- | --- | --- | --- |
| `halves`, seed 9203, 0.4.1 | 35.8 | 24.4 | 3.8 | 6.8 |
| the same, with the fix | 35.6 | 26.6 | 3.8 | 6.6 |
| `20-fragments`, seed 9109, with the fix | 56.6 | 38.7 | 6.8 | 5.9 |

So the fix does not bring `halves` back. The time is the tightest cut, and then 400 solves on 32 cores. In `20-fragments` the last 14 robots were over 10 s behind the rest, and we did not trace them.
A virtual fleet of 100 in 10 fragments ended the same way: seven robots hung from one link, which was nine tenths full.

**Tests.** `test_a_piece_is_screened_once`. `test_400_robots_settle_in_time_after_a_split`, with `-m long` on 32 cores, is an expected failure.
