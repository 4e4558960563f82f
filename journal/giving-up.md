# Giving up, and saying so

**The problem.** A robot checked that it had finished, and never that it had given up. Searches ran out of tries in silence, and a belief could lose evidence and still be "settled".
And the searches nest, so their bounds multiply: 8 anchors, 8 stretches, 8 passes and 24 rivals. Of 500 [odd logs](odd-logs.md) of 60 poses, 10 held a robot up for over 10 s.

## One allowance

I hoped for one cause, and traced nine slow beliefs. Three had a value of 10⁴ to 10⁸ m in a piece or a trusted measurement, so that no solve converged. One converged every time, and spent 15 s
in resections. The rest had a few hundred solves, of which about half did not converge. No one search was at fault, so all now share one allowance, in `gaussian/effort.py`.

| option | result |
| --- | --- |
| a limit in seconds | Not built. Robots with the same evidence would stop at different places |
| count only solves that don't converge | Not built. It misses the resections |
| 15,000 steps | It would stall a test's sound belief of 35 claims, which takes 20,574 |
| 25,000 steps | 15 of about 630 odd logs still took over 10 s on a busy machine, since a step of 400 claims costs twice one of 35 |
| steps that fall with the size of the map, from 30,000 to 10,000 | 21 of 1,500 odd logs took over 10 s. I chose it, and was wrong: one robot of six with a tag size 3.5% off takes 13,598 steps |
| **30,000 steps** | Chosen. A stall after an ordinary fault is worse than a slow solve of nonsense |

What must be done is still done once the allowance is spent: each growth, the loss of trust and the last solve. That has taken up to 17,000 more steps.

**How often it fires.** These counts took each search's own bound for giving up too.

| runs | beliefs | most steps | gave up |
| --- | --- | --- | --- |
| the tests of `outliers` and `gaussian` | 1,666 | 20,574 | 0 |
| fleets with ranges alone, mirror images, near passes and a real log | 214 | 2,378 | 0 |
| 54 fault schedules, 6 small scenarios and 3 public pose graphs | 3,932 | 722 | 0 |
| larger public pose graphs, with up to half of their closures false | 38 | 2,590 | 0 |
| fleets of up to 12, and a robot's disk from a shift of 400, at minute 15 and at hour 4 | 638 | 722 | 0 |

Those runs had no wrong tag size, and the whole suite then showed what I had missed. With a size 1.2 to 2% off, every pass finds a few more suspects, and four fleets that must settle stalled on the bound of 8 passes.
With no bound they took up to 16 or more. With 3.5%, the bound on rivals was reached too. So those two bounds were no flaws. The one on rivals [has since gone](rivals-in-a-row.md). The bounds on anchors and on rounds are.

**What it costs.** Eight odd logs that gave up at the smaller allowance were solved again with no allowance. Three converged after 10 to 15 s, with as many rejections as the bounded search had. Such logs would have settled, and stall if they need more than the allowance.
Three still did not settle, and two took over 30 s.

`Growth.drop` had no bound at all, and could forgive what it had just dropped. It now stops growing after 60 rounds, or when the allowance is spent, and then only drops.

## Evidence that shrinks

Each life notes all that its beliefs have used. The first rule stalled on any shrinkage. In 319 tests of lost disks, second lives and brief contacts, it stalled robots in six, and in each the belief had indeed shrunk.

In five, a robot had dropped only its own closures to a robot that had died. They are still in its log, `left_out` lists them, and promise 4 doesn't ask for closures to outsiders. But it does ask that the
group settles. So the rule that was kept stalls only for what no robot in reach has in its log. The dropped closures are an expected failure in `test_giving_up.py`.

In the sixth, a robot lost 240 measurements of a dead peer's and said "settled", and its test accepted that. It now says `stalled`.

A pull of release 0.2 is excused. It is dropped on purpose once it is stale, and an upgraded fleet would otherwise stall for a gone robot's five closures.

The note is not kept on disk. A power loss may take the last 5 s of what a robot has heard, and a lost archive takes all of it, so a robot could then stall for good through no bug. So a restart ends this stall.
