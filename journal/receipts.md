# Taking a term out of a sum

## The problem

A robot that loses its disk is fed its log again. Among robots that never heard its first life, it sums the same
measurements a second time. When the groups meet, two sums overlap, and a sum could only be believed whole. Sealing kept
most second lives out of shared sums, and a custodian added the rest of a skipped sum again. Three cases stayed open:

| case | lost for good |
| --- | --- |
| two shared sums overlap, and both custodians are dead | all of one sum, other dead robots' terms included |
| a shared sum ends inside a piece of the other life | 552 measurements |
| each life has agreed closures of its own | 1,020 |

Of 120 fresh schedules aimed at second lives, 19 broke a check. From A + X and B + X nobody can make A + B + X without X by
itself (`limits.md`), so the cure had to be more copies of X.

## Options

First in a model with no geometry, on 10,000 schedules. It has no pins, so it is blind to what they cost.

| design | schedules that lose evidence | of a robot whose disk never failed | shrink for a step | records left in each |
| --- | --- | --- | --- | --- |
| the old rules, with a perfect chooser | 195 | 54 | 788 | 9.0 |
| cuts by the log alone, so that two lives' pieces are equal or disjoint | 145 | 46 | 428 | 9.0 |
| two keepers, who build a skipped sum again | 110 | 30 | 690 | 9.0 |
| **receipts: two keepers, who flood the doubled term** | 18 | 1 | 606 | 9.5 |
| receipts, and no sealing | 53 | 9 | 1,789 | 2.6 |
| receipts, and cuts by the log alone | 5 | 1 | 241 | 9.5 |
| only a robot's first life sums | 0 | 0 | 0 | 18.4 |

Building a sum again needs a copy of every other term in it. A receipt needs one copy of the doubled term.

| not chosen | why |
| --- | --- |
| cuts by the log alone | It rewrites the planner and the joints. The last piece before a stop becomes a record, which we estimate at 3.7 s of settling. Not measured |
| only a first life sums | No disk can prove that it is the newest, so any robot that has restarted would flood its history for good |
| copies of the raw log | Each adds 57% to the radio, and the 80 MB of an eight-hour shift take 2.2 hours to fetch back |
| no sealing | It leaves most of the model's records, but two frozen cases were 1.4 and 1.25 mrad off without it in the first trial |

## What was built

- **Copies** (`recovery/keeping.py`). When a term leaves, its owner keeps it and sends it to its two nearest neighbours until they
  acknowledge it. It goes in parts: piece, joint, and each closure. Copies are in the notes and a scratch file, and not in memory.
- **Receipts** (`recovery/receipts.py`). If an overlap costs a third robot's evidence, or an owner's that can't issue it again, the
  keepers flood the terms that meet the doubled seqs. They take turns of 0.6 s by their role for that term. Turns by robot id, as
  relics take them, would be 17 s in a fleet of 400, and owners start to issue again after 5.
- **Lifting** (`sums/held.py`). A receipt's term is held as a tiny sum of one robot, and its sum's account leaves it out. So all the
  rules that choose among sums, and all that ask what is summed, work as before, and a sum with receipts still grows.
- **Subtracting** (`evidence/evidence.py`). Only the terms that the belief does without are subtracted, as one amendment to their sum.
- **A second wave.** If something is still left out, the keepers flood the terms that are, and those are believed without their
  sum. That replaces the custodian's adding again, and needs no custodian.

The first trial differed in three ways, each of which we dropped on paper:

| the trial | what is wrong with it |
| --- | --- |
| made a receipt's term a record | Only sums meet a boundary's needs. So it had to take out all of an owner's terms, and a sum with receipts could not grow |
| subtracted every receipt, and added it back | Two claims for each term in every solve, and a judge that moves a tag in one but not the other |
| subtracted a term that nothing replaced | A tag that only that term saw is left with the sum's rounding, and later joints lean on path that is not there. Now a piece is subtracted only where another telling has all of it |

**Which telling.** Taking the larger term first leaves holes where the cuts interleave. Taking the one that goes furthest
first follows the longer telling back from its end, with no search.

**We kept one thing that was to go.** A skipped sum of one robot is still offered as a term. It needs no copy, so it serves folders
of earlier releases, and the terms that a robot made alone.

## The owner is not special

An owner's belief went by what it thought it had issued, and its neighbours' by what they held. Each line was one change.

| what the owner did | shown by | now |
| --- | --- | --- |
| passed over its own relics if its log had any of them | case 301 | the rule is deleted |
| left out a term that it had flooded, when a rival record had won | 1138 | it uses every pending term that no live record has |
| let a draft of two singles hide a record of three | 13001064 | drafts of singles displace nothing |
| gave the poses of a draft term that it had barred | 13001071, 8400552 | it drafts that path raw |
| kept its raw pieces, where neighbours took a longer term than its log | 1115; aimed seed 1 | a short log's owner counts the terms of the common choice as summed |

A conditional that opens summed path is void where another's window reaches back over its pin. Without that rule, the trial gave
case 1115 0.97 of the batch's sigma. Using outdated conditionals instead put a tag out of tolerance.

## What failed

- **Two losses in place of one.** A sealed receipt displaced an earlier life's, and then had to wait for a pin itself, so neither
  was used: 4 of 120 aimed schedules with long logs. A skipped receipt now comes back whenever its rival is barred.
- **Raw path as a need.** So that a longer telling could win, records may meet a boundary's needs where sums overlap. At first raw
  path met any need of a closure. But a force that was agreed on summed path does not push the pins of its owner's raw path: 1.6 mrad.
  And such a force won over the record that its owner had issued in its place, so a restart moved a pose by 0.6 mm.
- **Copies of the time away.** A robot that came back sent a copy of every term that it had made alone. After 400 s apart, 9,289
  bytes came back to it, against 5,442 after 100 s, which breaks the promise that catching up follows the map. It now sends two at
  once, and one more with each new term: 7,709 against 5,240. That was too near the test's limit, and the next change of timing broke it,
  since its peers also sent it their newest copies. A link's first 5 s now carry none: 5,191 against 4,029.
- **Copies kept a custodian busy.** A robot that is short of CPU says so for any letter that waits, and an owner then never
  flooded a term whose own letters were lost. A copy is no longer repeated to a robot that says it is busy.
- **Relics, oldest first.** Two lives' relics have no order, and a short one kept out a longer (case 301 again). Where that loses path, the
  furthest are now tried first.
- **A joint's far needs.** A short log's owner issued its early path raw, which cost a later joint that it could not issue again (case 126).
  A joint whose own two pieces are summed may now lean on raw path further off.
- **The rule for conditionals was too eager.** Another life's conditional across a lone raw step voided the true one beyond it (seed 9101619).
  Only raw pieces had counted as gaps in summed path. Doubtful and rejected steps now do too.
- **A stale choice.** The owner kept its choice of telling until its own evidence changed. But another robot's term makes a sum a shared
  one, which can't give way. So what it sent depended on when it was asked.
- **A closure with no need.** One that was agreed on summed path, and sent after that path had become raw, named no need of it: 3 mrad.

## A sound sum that was annulled

In aimed seed 84024 two closures of a dead robot were lost. We first took their sum to be skipped for an overlap, but it had been annulled.

1. Two tags of the subtracted piece had a second track, from a short piece that was not joined yet. An amendment can't tell which track it
   means, so the judge leaves those rows out until it has decided. The remaining third of the subtraction took more than the sum had: along
   one direction, a curvature of −5.5 million against the sum's 2.1. The judge called that unsound, and an owner annulled the sum for good.
2. Living owners issued their parts again. The dead robot's had copies in reach, but receipts passed over void sums.

| change | by itself |
| --- | --- |
| Keepers flood the terms of a void sum whose owners can't issue them again | The seed passes, but the sum is still annulled, and a living robot's path is issued again |
| The same for a sum that is unsound and not void, as when all its owners are dead | Where every subtraction is made to fail, it saves 7,179 measurements of two dead robots |
| A subtraction names its sum (`Claim.taken_from`), and lies on that sum's tracks | No sum is annulled in that seed |

All three are in. We did not try to subtract inside the sum's own table, since rows with nothing but rounding would then enter its layout.
Where a tag ends up at two places, the last solve still gives the subtraction the place that its rows fit best.

## Measured

Sixteen robots of `underfold`, 120 s in virtual time, with and without copies:

| | without | with |
| --- | --- | --- |
| bytes on the radio, a robot-second | 879 | 954 |
| of which the copies' letters | 0 | 53 |
| notes written, bytes a robot-second | 6 | 88 |
| steps of the engines | 8,031 | 8,496 |
| CPU, ms a robot-second, three runs each on a busy machine | 12.6, 14.1, 14.1 | 12.1, 15.6, 13.2 |
| settling | 1.5 s | 2.0 s |

The new code itself is 1% of a profile. The trial's copies were 29 B, since it sent closures as one term and never repeated.
No receipt is flooded without an overlap. We did not run 400 robots, or real processes.

| schedules of `driftmap search --aim second-lives` | run | broke a check |
| --- | --- | --- |
| before, seeds 0 to 59 | 60 | 7 |
| the same seven, with receipts and the first four rules for owners | 7 | 2 |
| the same code, seeds 150 to 299 | 150 | 10, of which 9 for want of a pin |
| with the rest, and pins that borrow a conditional: long logs, no sealing, both, and 3D | 240 | 3 |
| with all that is on this page but the last two points above, fresh seeds 2000 to 2299 | 300 | 3 |

None of the last three lost evidence. One was the stale choice, and one the closure with no need, which is still 1.04 mrad off beside
another closure. The third is a true step that is listed as a conflict, with no lost disk at all. Those two are expected failures.

**Tests.** `tests/engines/clustered/fleet/test_receipts.py`, `test_two_tellings.py` and `test_forgotten_lives.py`.

## The rules against loss today

- Where two lives cut a path differently, a term or a sum of that robot alone gives way if the belief then uses more. The owner chooses by the same rules as its neighbours.
- The owner repeats each term to its two keepers until they acknowledge it. A robot that has been alone hands out the copies of that time gradually, along with new ones.
- Keepers flood receipts only if a doubled stretch costs evidence, or if a sum has a term at the wrong place of a moved tag. If no copy of a doubled term is in reach, one sum is skipped, and the keepers flood its other terms instead.
- A custodian is one life of a robot. After a restart, a robot copies its earlier sums once it has met most of the fleet, and nobody knows more of it than its disk did. Rival sums that a partition left are absorbed whole.
- A *sealed* sum holds one life's backlog alone, so that an overlap with an earlier life costs nobody else, or it holds path that was raw. It joins its place once every robot that may hold the same measurements in another form has been in reach for 30 s.
- A replaced record that is still in use is a *relic*, and is kept on disk too. If its owner is gone, one holder floods it for its whole group.
- A robot delays using a term or a sealed sum if that would remove a pin that a record names, unless another life's records place that pin well enough that no answer would feel the difference.
- Every record, term and sum names the lives that made it. A holder skips an outcast's records and the sums that it added to, whose other terms come back as receipts.
- After a start, a robot says that it is done only when all its log is shared or waits for a peer.
