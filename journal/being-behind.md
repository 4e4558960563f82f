# An owner that is kept waiting keeps to itself

**The problem.** In hour 6 of a shift of 400 robots, one robot held 3,905 flooded terms and 14,320 withdrawn records, and the fleet never caught up again.
The terms were blamed on custodians that were too slow to take them. But since [an earlier fix](slow-custodians.md), slowness alone floods nothing.

**What the disk showed.** Of its 1,417 flooded pieces, 1,383 were addressed to another robot's sum, and one custodian had 205. A slow custodian lets terms pile up, and then the fleet splits, as a long
shift does all the time. Every term that was waiting is flooded at that moment, with its joint, and then with the closures on it. Each costs every robot work, so more custodians are slow at the next split.

A term is addressed to one sum for good, so the cure has to come before it is addressed.

## Options

Fourteen robots in virtual time took steps of about 45 s (log-normal, 0.7) for eight minutes, and were cut in halves three times. Each row is one run of one seed.

| an owner stops using | terms flooded | the most that a robot held | the most sums, while behind |
| --- | --- | --- | --- |
| (the same shift with enough cores) | 72 | 16 | 20 |
| nothing, as before | 228 | 203 | 12 |
| a custodian that has kept a term waiting for four of its pieces | 230 | 162 | 28 |
| the same, for two pieces | 219 | 152 | 36 |
| **every other robot's sums, while any term has waited for two pieces** | 66 | 56 | 26 |

My first guess was the third row. It fails because the owner moves on to the next best sum, whose custodian is as slow, and leaves a few terms with each.

The rule as built counts 30 s in place of two pieces, since a fast vehicle cuts a piece every few seconds. It also holds after any step of the owner's own that took over 15 s, so a fleet that is slow all over
sends no terms at all. Such an owner hands no sum over either. Otherwise it would give its sum to the slow custodian each minute and open another, which is how an [earlier rule](the-last-increment.md#a-custodian-that-takes-nothing) ended with 1,443 sums.

Its own sum is the "fewer and larger terms" that a slow custodian needs: that one later takes it in one increment. The evidence also reaches peers after one slow step, where it took three.

**The cost** is one or two more sums for each robot that is behind, and separator sums for the closures between them. In the last row there were 50 sums a minute after the cores came back, 17 after two minutes and 2 after three.
More closures go through separators, and those that stay in a boundary keep their rows: 2,006 ranges at the end, against 152 before and 478 with enough cores.

Not built:

- **Addressing a term again** when its custodian has gone. A fifth of the disk's flooded pieces were in their sums already, unknown to their owners. Each would be counted twice, and need a receipt for good.
- **Adding waiting terms up** into one. A belief could then no longer give a moved tag its own place in one piece, and one clash would make all of it raw.

REAL

## What a flooded term costs

| cost | how it showed | now |
| --- | --- | --- |
| Its owner tested it against every version of every sum there, and against every other flooded term | 10.2 s of the 161 s of the second row, against 2.2 s with enough cores | In mid-shift it is tested when a sum gains a tag or doubles. The rest waits for the stop, and each belief makes its own tests meanwhile |
| Its withdrawal may come before its sum. Holders then keep it as a relic, and flood that in turns of 2 s, which slow robots all overrun | 13,320 withdrawn relics on the disk | In mid-shift a turn is a minute. Flooding only at rest would leave a newcomer without a dead robot's path for hours |
| Each withdrawn relic stayed, since its span is a checksum | the same | Withdrawals merge, as those of terms do, so an owner has at most one more than it has live relics |
| While any such relic was held, every step chose all the evidence again | 6 s a step on that disk, and 0.09 s without | Mended apart from this: a step now chooses only among the evidence of the robots concerned |

**Left.** Terms that are on their way when a custodian dies stay flooded for good: at most half a minute's for each owner, with the closures that later name that path.

**Tests.** `test_being_behind.py`. In its fleet of four, 44 terms were flooded before, and none is now.
