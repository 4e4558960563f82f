# Raw path is a waiting room

**The problem.** Path that was cut in a local frame, or on floppy or barely known ground, stayed raw on every robot for good. Every later closure on it was promoted and cut it again.
In four hours of 400 robots, such path and its closures were 2,050 of 5,942 raw records.

**The design.** With each new piece, the owner takes back up to two pieces' worth of its oldest raw records, and issues those poses as if they were new (`path/retiring.py`). Every test of new path applies,
and sightings are screened afresh. If no term comes of it, nothing has changed, and they wait as long again as they are old. One raw step between two summed pieces becomes a joint in the same way.

It needs no new message and no note. A sum could already turn up for raw path after a lost disk, so peers keep the withdrawn records as relics. The terms go to a sealed sum, which a belief does without until the conditionals come.

| `underfold`, 8 robots of which 2 or 3 have priors; raw records at | 100 s | 200 s | 300 s | 400 s | from the batch |
| --- | --- | --- | --- | --- | --- |
| path retires, with conditionals for its closures | 577 | 849 | 925 | 925 | 0.6 mm |
| and those closures retire too | 570 | 133 | 35 | 26 | 0.4 mm |

A quarter of that path was raw at first, and all of it was summed by 300 s. With nothing retiring, a shift of 160 s had 917 records and was gaining 13 a second.
Retired path crosses the links twice, so the first minutes get no cheaper.

## What was tried

| option | result |
| --- | --- |
| linearise by other robots' raw passes too, from a small solve of their records | I expected a deadlock without it: no sum knows a place where every first pass fails. But cuts fall at random, and sums creep in from both sides. In `levels` at 8 m/s the same pieces retired. With [two sensors](bugs/bug-two-sensors.md), 5 robots kept 278 pieces in place of 391, for 1.6 times the time. **Deleted** |
| after a failure, try the second half of the stretch | Left small islands of summed path, and put the rough gyro's mine 3.4 mm off in place of 1.2. **Deleted** |
| retire any remnant, however short | 11 poses before a blind gap saved 3 records, and put that mine 2.3 mm off. Their term was faithful, so I blame the looser pin. A remnant now retires only if it closes a gap |
| retire at rest too | Not built. The fleet would wait for it before it settles |

**Under faults.** The fault search's mines were made 60 to 100 s long, and all ground was held floppy for the first 30 s. 68 schedules with 542 faults and 284 retirements broke no promise.

## A wrong guess that lost evidence

At first the terms went to ordinary sums, and I trusted stand-ins to bring the pins meanwhile. The search above missed that they often can't. A tester ended a contact after each message in turn:
where the sum came before its conditionals, the peer dropped closures that it had been using, and for good if the owner then died.

| fix | contacts that lose evidence |
| --- | --- |
| none | 11 of 18 |
| give the records a start of 5 s | 11 of 18. It mends two cases of peers in reach, but one that catches up still gets sums first |
| make stand-ins from relics too | 11 of 18 |
| **seal the terms,** so that their sum waits while it would cost a pin | 2 of the 17 that were run |

Those two dropped the raw path just after the sum, which waited only for pins that records name. It now also waits for a pin that ties raw path, if the belief then uses more.
Of 18 contacts in that mine and five fresh ones, one still dropped one measurement (seed 5 of `test_retiring_in_part.py`). The price of sealing is a sum or a few of its own for each robot that retires path.

I took that one for a closure, but it was the raw step just after the sum. All the conditionals had come but the one that ties it, and a rough pin was too rough there. The choice with rough pins never waited for a tie,
and it won by count, 2,272 to 2,268, since it could use closures on new pins. So old evidence was traded for new. Now both choices wait for a tie that no rough pin may serve (`_tied` in `choosing.py`).
They also wait whenever that covers strictly more, even if fewer closures can be used meanwhile. The two changes were only run together.

## What does not retire

- A dead owner's raw path. Its term would have to be made from rounded records, by exactly one holder, and joined to summed path that only the owner's log has. The path itself is bounded by what waited
  at the death.
- Path that a sum out of reach may have: a backlog, or what was lost from a sum in this life.
- Steps that are rejected or in doubt, and [path that no tag spans](untagged-stretches.md).

**Tests.** `tests/engines/clustered/fleet/test_retiring_path.py`.
