# What a robot holds and does late in a shift

**Problem.** In a fleet of 400, a robot's memory rose from 87 to 146 MB in the first hour, where the aim for hour 8 is 160. And after the last news each robot must solve and give a snapshot, which has every 20th pose of its whole path.

**Method.** `benchmarks.saved_disk` on real robots' disks from minutes 64 and 158 of that fleet, and on one from hour 6 of a fleet that had collapsed. Stacks were sampled, and allocations traced by line.
The machine was shared, and like runs differed by a third. No disk of hour 8 was at hand.

## Memory

At minute 64 an engine's objects were 60 MB. The belief was 26 of them, and the decoded sums 16.

| change | gain by itself | price |
| --- | --- | --- |
| A belief is let go in the first step after news has outdated it. It had been kept until the next solve, minutes later, though nothing could use it | Between solves, 65 MB to 38 at minute 64, and about 220 to 175 at hour 6. The peak is as it was | A solve takes its pages afresh. Two pairs of runs gave 329 and 279 ms before, and 345 and 339 after. The system's share of a solve is now about 8% |
| The standby's copy keeps no decoded sums | By the trace, up to 10 MB once the sums have moved on. Not measured in a fleet | It decodes them if it is ever used |

Dropping every decoded sum too would save about 10 MB more, and cost the last solve about 50 ms. Touching 40 MB takes 19 ms here, with or without asking for the pages in one call, and 1 ms with huge pages. Those would count whole in a robot's memory, and were not tried again.

## A snapshot

The map bends about 2% of a path's segments too far for their stored gains, and each snapshot fits those again, at 2 to 3 ms each. Each fit also needs the calibration of its stretch, which takes twenty fits more.
Those were on a shelf, which a restart loses. A segment now carries its calibration's few numbers in its note.

| minute 158, the first snapshot after a restart, with the belief at hand | s |
| --- | --- |
| with notes that lack the numbers | 2.26 |
| with them | 0.72 |
| any later snapshot | 0.15 to 0.19 |
| with no notes of segments at all | 13.2 |

At hour 6 that part was 2.3 of 4.1 s. What remains is solving all closures' forces once, and it still grows with the path. So does a later snapshot: 0.37 s at hour 6.

My first version stored one bit, for a sound calibration. But a young path is seldom sound, and no vehicle with a biased sensor is. The second left out how sure the calibration was, which would have widened poses among tags. No test that I ran saw that, and I found it by reading.

When one closure left the evidence, the forces of all blocks were thrown away, which is 0.7 s at hour 6. Now only those go that it bore on.

## From the last news to the answer

In [the first whole shift of 400](borrowed-machines.md#the-whole-shift-on-fifty-machines) most robots answered at 30 to 33 s. Two groups showed where the time went.
The 13 that had given a snapshot before were mostly 1 to 3 s ahead of the others on their machines, and the 8 that had restarted a quarter of an hour earlier were up to 5 s behind. So cold caches cost about as much as the solve.
That run's segments also lacked their calibrations, which explains much of the second group.

Each row is the minute-158 disk after a restart, from the choice of evidence to the end of the first snapshot. The three versions ran at once, three times, on a busy machine. Every snapshot had the same bytes.

| | all, ms | of which the snapshot |
| --- | --- | --- |
| before | 1,660, 1,230, 1,640 | 610, 480, 590 |
| Steps and answers share one cache of the closures' forces. Answers had their own, so a first snapshot solved the whole path's again | 1,380, 1,150, 1,620 | 480, 410, 530 |
| **That, and a robot that is only waiting for its peers lays out its sums and sweeps its path** | **1,160, 900, 990** | 250, 220, 230 |

The second row understates the shared cache, since this robot had just started, and its steps had solved only part of the path. In the third, 280 to 360 ms are spent while it waits, in steps of about 100 ms, so that letters are not held up.
It does that for 30 s after a pause, and only if its path is longer than one sweep, which is 43 minutes. In a short shift the cores are full at that moment, and there is little to prepare. Neither change was timed by itself in a fleet.

| considered | why not |
| --- | --- |
| Solving while it waits | Any later increment makes that solve useless, and it holds up letters and sums for 2 s. It gains only if the last thing to come is a mere word |
| Putting a snapshot off until the robot is done | No step runs during a snapshot, and one robot on a starved machine was so blocked from 18 to 23 s. But a user in a heal should not wait for its end |
| Answering from a forked copy | The copy would share scratch files and databases with a robot that goes on writing them |
| Larger writes to the socket | I expected 220 writes, each waiting for the interpreter, to cost seconds. Beside a solve, 5 MB took 13 to 32 ms, and 4 alone |
| Fewer collections | The sampler blamed them, but its own allocations had set them off. A solve has at most one, of 7 to 23 ms |

What is left is the solve, at about 0.5 s on that disk, and a snapshot's refits, which need the belief.

## A start

At hour 6 a start read some thousands of single closures from the log, and each read fetched 32 batches and decoded one whole. It now fetches one, and decodes one measurement. That start went from 3.9 and 4.4 s to 3.2 and 3.4, where the aim is 3.
The rest is decoding the sums' accounts and the raw records. Its first step then takes 6 s more, half of it for those closures.

Two more cuts took out 0.25 s by the profile: lists of a sum's first body that nobody read, and a lookup of the log's real path for each read. The clock can't show them: 3.1, 3.4 and 3.7 s before, and 3.1, 3.4 and 3.4 after.

## What is left

| | minute 15 | minute 64 | minute 158 | hour 6, collapsed |
| --- | --- | --- | --- | --- |
| raw records; flooded terms | about 2,000 | 2,319; 21 | 4,951; 7 | 3,307; 3,905 |
| a solve, ms | 250 | 220 to 420 | 700 | 900 to 1,050 |
| a start, s | 0.6 | 0.7 | 1.6 | 3.3 |
| MB after a solve; between solves | 49 | 67; 38 | 111 to 132; 86 | 217; 175 |

So the aims at hour 6 are missed: a solve takes four times that of minute 15, and not 1.5. The solve's profile is flat at every age, and it follows the number of claims. I found no pass over the robot's own path in it of more than 3%.
The collector is under 2%. Only fewer raw records would change this, or [folding them in private](cost-of-a-solve.md#tried-or-considered-and-left).
