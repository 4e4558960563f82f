# Odd logs: looking for input that stops a robot

**The problem.** Two logs that robots had acknowledged stopped them for good. The tests had twelve fixed seeds of extreme numbers, always with two robots and no tilts.

**The generator** is `tests/engines/clustered/fleet/odd_logs.py`, and `python -m benchmarks.odd_logs` plays it. One to three robots drive 60 poses, in the plane or in space. Each has up to three of 17 quirks,
a few extreme numbers, and further measurements of every kind. Some fleets have extreme ids or times, or closures to poses that never come. Every kind of query is asked, and a third of the fleets restart a robot.
It checks that robots answer with finite numbers, and not that the answers are right.

| logs | crashes | over 10 s in one step or query |
| --- | --- | --- |
| the first 80 | 3, by [a lost gate](bugs/bug-gate-lost-in-rounding.md) | 1 |
| 500 more | 2, by [singular matrices](bugs/bug-regular-on-paper.md) | 10 |
| after those fixes: 700 short ones with up to 30 extreme measurements each, and a small allowance | 0 | 0 |
| 1,500 fresh ones, with an allowance of 10,000 to 30,000 steps | 0 | 21 |
| 1,000 fresh ones, with the allowance that was kept | 0 | 33 |

A log takes about 3 s of CPU. One that passes 10 s is abandoned, so a later crash in it would go unseen. Three were run to their end, and their longest steps took 21 s.
Times were taken on a busy machine, which had no room for the 5,000 logs that were planned.

I expected many different crashes, from NaNs above all. There were two kinds, and no NaN. Slowness was far commoner: see [giving up](giving-up.md).

## Eight places that a reviewer suspected

| place | what was tried | outcome |
| --- | --- | --- |
| an error in a query | every odd log asks all of them; planted errors | None occurred. One is now [contained](containing-failures.md) |
| nested searches | odd logs | Real. They share one allowance |
| a whole judgement for each stand-in | 99 pins on raw path that a second life has summed | 3,366 calls took 16 s in all, in a meeting of three robots. It ends, but it is slow, and is unchanged |
| a peer's record that can't be read | one planted in the exchange | Real: every robot fails on it, at a start too. It is contained. I found no input that makes one |
| the planner's retry when steps are blamed | odd logs, and reading | Not seen. Screening sees only steps with no verdict, and blames at least one, so each retry adds a verdict |
| `Growth.drop` | odd logs | Not seen to cycle, but nothing prevented it. It has a bound now |
| an unsound sum that only the tilts' solve finds | odd logs with tilts | Not seen. That solve is now inside the handler, with no test of its own |
| the Cholesky factor of a sum, and the loop that rounds it | 24,000 additions of terms of low rank, whose sizes differ by up to 10²⁰ | Not there. Each term is made definite first, and the loop took three rounds at most |
