# Warm rulings that agree with cold ones

This design is gone: [a verdict now has no history](verdicts-without-history.md).

**Problem.** A restarted robot solves from nothing and must match peers that decided step by step. Yet 400 robots
can't each afford a cold ruling per belief: in a profile of real processes, `decide` took 30% of a robot's CPU.

**Choice.** The cold ruling is the definition. The warm one is the same code started from the last verdict, and
gives up wherever history could show: an accepted claim fails, a test is within 3% of its limit, a frame loses its
support, or a rejected claim would pass without a weakly held accepted one and cost about as little.

Replaying the 24-robot mine with 10% false closures, with and without known starts, and two COSMO runs in 20
steps each, 69 of the 76 rulings after the first were warm, and each of the 69 matched a cold ruling on the same
claims. An earlier version differed in 6; see the test of runs in `outlier-judging.md`.

Where there are sums, the last verdict is no longer the first start: see [the snapshot's cost](snapshot-cost.md).

## Clashes: split first, then tie

A shared id can't be trusted, and solving with a false one bends the map before any residual can be read. So
paths share a landmark untested only through a matching simplex of neighbours. Every other sharing gets its own
node and a tie, and the closures' machinery judges it. That is sound, and was slow:

| Warm ruling, synthetic 400 robots, 600 new claims | Solves | The judge's own time |
| --- | --- | --- |
| A tie for every unmatched landmark | 3 to 5 in most rulings | 67 to 167 ms at full size |
| Merge sites that coincide once placed (48e37bc) | 3 in most | 47 to 141 ms |
| Take near ties and surveys on hope, and check afterwards (a780115) | 1 | 26 to 39 ms |

The guess that most ties were between copies centimetres apart was only half right. While a mine is being
explored, nearly every ruling has a real loop that closes through one tag, up to 15 m open. A hoped tie needs no
node: its strain is the force on the landmark times the gap that it closed. If that is too large, the ruling is
made again with real ties. Times are CPU times on a loaded machine, and vary by a factor of two.

## A prior that fails in a warm selection

Two robots of 400 came back from an outage, and rejected three true priors. A run of four false closures had hung an
island of three robots on the map before their priors could be tested, and the priors then failed by hundreds of
metres. The linear test for rivals can't see that far. A cold selection lets priors in first, so a prior or a step
that newly fails now ends a warm one.
