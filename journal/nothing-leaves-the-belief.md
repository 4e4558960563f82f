# After every datagram, a robot still uses all that it used before

**The problem.** One change by an owner reaches a peer as several records and increments, and a contact may end after any of them. [Stopping retirement](no-retirement.md) removed three quarters of the losses.
The detector (`benchmarks/ended_contacts.py`), two older tests and a tester, a model, showed five more causes. Each is mended on the holder, so that no datagram of an ordinary shift changes.

| cause | rule |
| --- | --- |
| [a relic kept out complete successors](bugs/bug-relics-displace-successors.md) | A relic never costs evidence |
| [a boundary grew before its path came](bugs/bug-boundary-outruns-its-path.md) | The last version whose needs were met stays in use |
| [a new pin was used roughly](bugs/bug-early-rough-pin.md), and [raw path went ahead of several terms](bugs/bug-losses-under-other-cuts.md) | Nothing is used early if the next message could put it out again |
| [a late sighting passed for a step](bugs/bug-late-sighting-outdates-a-pin.md) | Only another life can carry a path on past its conditionals |

## Pieces that arrive in parts

| option | result |
| --- | --- |
| drop an owner's relics once its live evidence is complete | 11 of 20 runs with late sightings still failed, since the loss comes while one relic is needed |
| hold successors back in the exchange until they span the old record | No run failed. But it needs two topics, two timers and a record for each step, and a fleet on a slow radio did not settle |
| **choose again without the relics that are outdone** | None of 30 failed. It costs two more choices, and only while a relic keeps out a live record |

## Boundaries

We built only the last of these.

- The exchange could hold an increment back until its needs are there. But sums need each other all along a mine, so a catch-up would have to be taken whole.
- The engine could put off the increment. That holds back the sum's inner side too, and a restart would undo it.
- The old boundary could be lifted as a receipt. Receipts are for good, and each makes a holder choose all its sums afresh.
- **The old boundary is a third side of the sum,** which counts wherever the boundary would. It costs a shallow copy for each increment, and a note while a need is missing.

## Results

On seeds 101 to 110, which no fix had seen, the detector made 550 runs. They include one shared channel, couriers, separator sums, and 150 runs from folders in which 0.5.0 had begun to retire. Five failed.

- Two, of one shift, had the cause of the late sighting. They pass with that fix, which came afterwards.
- Two, of one shift, were 13 mm off once a sum had brought three closures and no conditional had changed.
- One was 100 m off, by [a fault of the solve](bugs/bug-loose-path-folds-the-map.md).

The mine `stragglers` was added later. One of its first 12 runs was 17 mm off, and none lost anything. That has [since been mended](bugs/bug-late-term-outruns-an-end-pin.md).

Later runs, each on seeds that the code before it had not seen:

| after the fix for | runs | failed |
| --- | --- | --- |
| the folded map | 67 of all mines | 2, by late sightings |
| late sightings | 138 of all mines | 2 [lost one sighting](bugs/bug-newer-conditional-breaks-a-bridge.md), and 1 was 48 mm off by the first pin |
| the same | 64 of five mines, with four restarts of owners each | 2 of `halting` were 10 and 13 mm off early on, probably by the first pin |
| that lost sighting | 81 of `stragglers`, `recut`, `late` and `sparse` | none |

## What is left

The errors of 13 to 20 mm seem to have one root, which the [first pin's](bugs/bug-opening-pin.md) is known to have: a term changes a conditional, and can arrive without it.
Both known cases have since been mended by their owners, which leave [a step raw](bugs/bug-opening-pin.md) or [promote a closure](bugs/bug-force-outruns-a-bearing-pin.md) where that would be felt.
The full cure would be to let a term name a record as a need. It would wait in a boundary, with a former in its place.
That would not serve `recut-live-102`, where closures' forces change the conditionals of another robot than the term's owner. That robot may never hear that the term was added.
