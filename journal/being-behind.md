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
| every other robot's sums, while any term has waited for two pieces | 66 | 56 | 26 |
| **the rule as built** | 22 | 21 | 20 |

My first guess was the third row. It fails because the owner moves on to the next best sum, whose custodian is as slow, and leaves a few terms with each.

The rule as built counts 30 s in place of two pieces, since a fast vehicle cuts a piece every few seconds. It also holds after any step of the owner's own that took over 15 s, so a fleet that is slow all over
sends no terms at all. Such an owner also keeps the sum that it is adding to. Otherwise it would give that to the slow custodian each minute and open another, which is how an [earlier rule](the-last-increment.md#a-custodian-that-takes-nothing) ended with 1,443 sums.
At first it handed over none at all, and in the real fleet below the sums then rose for as long as the cores were full. So it now hands over those that it has left.

**A loop of my own making.** With 30 s alone, four robots that stepped every 12 s still had 9 sums five minutes after their restarts, where they used to have 2. Their custodians were joining what the restarts had left,
so terms waited for up to 12 steps, and their owners opened more sums to join. Waiting for 6 of the owner's own steps as well left 10 sums, and waiting for 10 left 2. The rule has 12, which an engine that keeps up takes well within the 30 s.
That came after the table's last row was measured.

Its own sum is the "fewer and larger terms" that a slow custodian needs: that one later takes it in one increment. The evidence also reaches peers after one slow step, where it took three.

**The cost** is one or two more sums for each robot that is behind, and separator sums for the closures between them. In the last row there were 71 sums a minute after the cores came back, 18 after two minutes and 12 after three.
More closures go through separators, and those that stay in a boundary keep their rows: 1,720 ranges at the end, against 152 before and 478 with enough cores. That is the price, and it lasts.

Not built:

- **Addressing a term again** when its custodian has gone. A fifth of the disk's flooded pieces were in their sums already, unknown to their owners. Each would be counted twice, and need a receipt for good.
- **Adding waiting terms up** into one. A belief could then no longer give a moved tag its own place in one piece, and one clash would make all of it raw.

## Real processes

`benchmarks/overload.py` gives 75 robots, which need three of its four cores, one core for ten minutes. The fleet is cut in halves for one minute in three. Each row is one run on a busy machine.

| | raw records: before; as the cores come back; 2, 4 and 6 minutes later | sums, at the same times | engines behind at the end, s: median, most |
| --- | --- | --- | --- |
| before | 226; 259; 481, 791, 826 | 58; 63; 60, 49, 65 | 65, 154 |
| with the rule, but handing no sum over | 185; 204; 208, 227, 224 | 51; 100; 138, 162, 208 | 36, 215 |

Every robot answered every status in both, and a map took up to 353 s and 299 s. The old fleet flooded its terms only after the cores were back, when its engines saw the splits, and one disk then held 572.
**Neither fleet was back at its usual cost within five minutes.** The comparison is rough. My own tests took most of a core from the second for four minutes of its recovery, although they ran at idle priority,
and its usual cost was 43 ms a robot-second where the first had 35. With so little slack it could hardly have worked off seven minutes of backlog. The final rule has been run only in virtual time.

## The rule fed itself

The first whole run of the main job with this rule collapsed. Its machine was about a tenth short of cores from minute 2, and the feed lagged by 10 to 25 s. CPU rose from 57 to 104 ms a robot-second, and 200 s after the stop no robot had settled.
One then held 1,131 places and **3,328 separator sums**, where a fleet that keeps up has 132 and 224. Half of the places had a single owner. Every sum costs every robot in offers, in its index of tags and in each choice of evidence, so more robots fell behind, and kept to themselves.

I had seen the sums rise in the real fleet above, blamed the handing over, and tried the mended rule only on fleets of 4 and 14, in mines too small to have many pairs of places. In this table 24 robots of `underfold` take steps of 12 to 30 s for five minutes, in virtual time, and are cut in halves for one of them.

| | the most sums | terms flooded | rows of accounts at the end |
| --- | --- | --- | --- |
| no rule | 21 | 124 | 970 |
| the rule | 61 | 41 | 8,903 |
| **the rule, while there are under 16 sums and one for each 16 tags** | 49 | 120 | 1,833 |

So for a whole fleet that is behind, the rule trades flooded terms, which are summed at the next heal, for nine times the rows, which last. With the bound it still serves the case of a few slow robots: twelve in a small mine flood 50 terms with or without it, and 217 with no rule.
The bound is on what costs, and every robot sees the same count, so it needs no message.

Not built: issuing no path while terms wait, as a window of a transport does. The disk's pile was only 3.5 pieces for each owner, which is about one round trip of such slow steps, so a window would save a half at most.

## What a flooded term costs

| cost | how it showed | now |
| --- | --- | --- |
| Its owner tested it against every version of every sum there, and against every other flooded term | 10.2 s of the 161 s of the second row, against 2.2 s with enough cores | In mid-shift it is tested when a sum gains a tag or doubles. The rest waits for the stop, and each belief makes its own tests meanwhile |
| Its withdrawal may come before its sum. Holders then keep it as a relic, and flood that in turns of 2 s, which slow robots all overrun | 13,320 withdrawn relics on the disk | In mid-shift a turn is a minute. The first begins at once: after a wait of a minute, or even of 10 s, a neighbour lacked a dead robot's path for longer than `test_holes.py` allows. The figures here are with that minute. Only withdrawn terms wait that long. When raw records did too, three steps of a dead robot came after a peer's standby had ended, and left its map (schedule 217 of `test_minorities.py`). Flooding only at rest would leave a newcomer without a dead robot's path for hours |
| Each withdrawn relic stayed, since its span is a checksum | the same | Withdrawals merge, as those of terms do, so an owner has at most one more than it has live relics |
| While any such relic was held, every step chose all the evidence again | 6 s a step on that disk, and 0.09 s without | Mended apart from this: a step now chooses only among the evidence of the robots concerned, in 0.5 s with 50 such relics |

**Left.** Terms that are on their way when a custodian dies stay flooded for good: at most half a minute's for each owner, with the closures that later name that path.

**Tests.** `test_being_behind.py`. In its fleet of four none is flooded now. Before, 44 were, with steps as rare but not as late.
