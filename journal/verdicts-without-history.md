# A verdict has no history

**Problem.** On a real drive with tags and four surveys, cut in two, one robot was queried while its peer's path arrived. With the same 268 claims, it kept two
slipped steps, rejected two true sightings and disputed three tags. Its peer, and any restart, rejected the steps and one survey. Their maps were 0.64 m apart, and both said "settled".

**Cause.** The last selection was a start for the next ([warm rulings](warm-rulings.md)). It gave way to a cold one wherever we had thought that history could show, by a list of about
fifteen tests. Each earlier fault of this kind had added one. History entered in six ways:

- the last values were the start of the solve, which picks among minima;
- what was in was presumed in, so whatever came later had to pass against it;
- a rival was only looked for, and a conflict only listed, if one of its sides was news, even in a cold selection;
- the gate's scale, the provisional runs and the landmarks that were not to be merged were carried over;
- the last selection's doubt decided whether the next might guess;
- a verdict on whether a flooded term clashes with a sum was kept while that sum grew.

## Options

| option | what it showed |
| --- | --- |
| one more test on the list | not built. It would mend this drive, and the list had failed in the same way before |
| keep only the last values, as the solver's start | not built. Tests are made on rough solves, so a start tips near ties, and a folded path has several minima |
| **carry nothing** | a belief is a function of its claims by construction, and the source is about 190 lines shorter |

A summed mine already began with a guess that needs no history. Only maps that closures or lone sightings shape lose anything.

## What it costs

CPU milliseconds for a belief and its map, on one shared core. Runs differ by a third.

| case | with history | without |
| --- | --- | --- |
| a robot's disk from minute 15 of 400 robots (7,387 tags): first solve, later solves | 235, 180 | 213, 133 |
| the made-up mine of `benchmarks.belief`: clean; with a false prior; with a moved, surveyed tag | 133; 108; 255 | 99; 117; 307 |
| the same with one slip, first and later solves | 1,468, 153 | 130, 124 |
| the same with a conflict, which was always cold | 1,214 | 1,334 |
| one robot's beliefs every 3 s: `underfold` with 16 robots; `outliers` with 12; `dense-closures` with 8 | 8; 10; 11 | 7; 9; 12 |
| `demo` with 12 robots, a moved tag and two wrong surveys | 48 | 58 |
| **`untagged` with 12 robots** (1,472 claims at the end): mean, and at the end | **15, 26** | **39, 69** |

The made-up mine was timed after [the one cost](one-cost.md) too. Without that, a slip would have made every solve cold, since only history excused a step that fails.
The price is on pose graphs: every belief of one is now a cold growth, which takes 0.1 to 3 s on the public sets. If that ever matters, the guess should learn to start from closures. History should not come back.

## The law, and wrong guesses

`tests/outliers/test_history.py` gives random small mines their claims in random order, with queries and a withdrawal, and compares the end with a cold start. The old code fails 6 of 300 such mines, and the new one none.

- Our first two generators found nothing in hundreds of trials, though they were full of near ties among closures, sightings and surveys. The old tests did cover those. It took doubtful steps.
- One failure that we took for history was a crash, in both versions: an axle's made-up pose has a robot id of 2⁶³, which overflowed beside a disputed tag.
- We suspected the order in which raw records arrive. Reversing all of a robot's items changed its conditionals in most fault schedules, but that also reversed the versions inside one record, whose order is part of it. Reversing only the records changed no claim in 49 schedules.
