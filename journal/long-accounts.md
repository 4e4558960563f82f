# Accounts that are a shift long

**Problem.** After 5.9 hours of 400 robots, one robot's sums listed 903,576 ranges and 297,641 needs. With its [hearsay](hearsay.md) gone, that robot still took 310 MB to start.
Stack samples of two such robots in hour 5 had a third of their time in `Holdings.add`, and most of that in choosing all sums afresh.

`python -m benchmarks.saved_disk` now holds a folder's last 200 increments back, and gives them to the robot four to a step, with a solve after every tenth step.
All times here are CPU on one core of a machine that other work kept busy, where they vary nearly twofold. So compare within a row.

## What the rows are

| | hour 5.9 |
| --- | --- |
| holes that closures leave in their owners' ranges, while they wait to be agreed | 592,000, of which four fifths are in the last hour |
| closures between two sums: a hole, a row in the separator sum, and two needs | 132,000 closures, so 517,000 rows |
| joints in boundaries, with their holes and needs | 23,000 joints, so 91,000 rows |
| rejections; copies of surveys | 81,541; 17,209 |

I had taken the rows for visits, and the 594,653 ranges of the evidence for the work of flooded terms. Both were wrong. Half the rows are of a fleet that had fallen behind with its closures, and are real gaps in the evidence.
Most of the rest are closures. At hour 4 of an earlier release the evidence had 2,613 ranges.

## What was slow, and what each change gains

| cause | change | gain by itself |
| --- | --- | --- |
| One receipt, void side or outcast sent every later choice down a path that took 1.2 million rows one by one in Python | One path. It merges all sides at once, and takes them in turn only for robots whose sizes don't add up | A choice took 8.3 s under the profiler, and takes 0.43 |
| With one receipt anywhere, every join of two sums chose afresh. So did every increment to a sum that a receipt still waited for | Only if the sum that goes has lifted terms, is skipped or has a rival, or if an increment brings a waiting receipt's rows | In 300 increments with 27 joins, 70 needless choices for none |
| Each step checked all 12,767 needs that boundaries meet, and let go of each wanting boundary row by row | `sums/needs.py` looks for a need only until it has come, and lets go of just the rows that a former lacks | At a start that took 1.9 s under the profiler, and is now part of the 0.43 |
| Every conditional was held against every flooded term | An index by owner | In a trial, a solve went from 4.4 to 2.9 s |
| What a belief leaves out, and each peer's newest seq, were worked out from lists of all rows | Kernels, and only each robot's last 256 seqs | In a trial of the same, 1.7 s of a solve became 0.1 |
| A step chose among the whole fleet's evidence if any one flooded term was in a sum in part, or in a boundary that waited | It chooses for those owners alone, and for their closures' peers. A term in a boundary that is not believed is no rival | With the index in place, a step went from 246 ms to 97, and then to 39 with the smaller changes below |
| The standby's note listed the evidence row by row, and a start kept those lists | [Packed rows](#the-standbys-copy) | 81 MB |
| Ranges and needs took 24 bytes a row | An account of over 256 rows is held packed, and unpacked for whoever asks | 257 MB for 220 |

Two more followed. A flooded joint was tested against every sum with its tags, though the verdict counts only if a choice adds it to one: 5,073 tests, and 10.6 s of the first solve under the profiler. It is now tested then.
And any boundary that came to wait made a robot check the forces of all its cached closures, which was 7% of a solve, though the former had kept all that was believed. Now only a real loss does.

The smaller ones: a set difference gallops on from its last place, two coverages are compared from where they first differ, and each owner's flooded terms are looked at again only when they or its sums have changed.
A start makes only the newest former that serves, where it made 1,233. A receipt no longer makes a start decode every sum's table.

`tests/engines/clustered/test_long_accounts.py` holds all this against plain sets, which choose afresh after every increment.

## Where it stands

The folder from hour 5.9 was run after its conversion. "Before" is with the hearsay gone, and at hour 5.9 is one run. The others are the range of three runs, taken in turns or side by side. On idle cores the start at minute 15 took 0.53 s.

| | minute 15, before | minute 15 | hour 5.9, before | hour 5.9 | the same without its 3,905 flooded terms | aim |
| --- | --- | --- | --- | --- | --- | --- |
| a start, s | 0.7 to 0.9 | 0.6 to 1.0 | 13.3 | 5.4 to 6.0 | 5.0 to 5.4 | 3 |
| the first step, with a solve, s | 0.5 to 0.6 | 0.5 to 0.6 | 28.8 | 9.2 to 11.3 | 6.8 to 8.4 | |
| a step, ms | 5 to 6 | 6 to 7 | 2,450 | 38 to 51 | 35 to 45 | |
| the slowest of 50, ms | 108 | 97 | 11,242 | 1,306 | 179 | |
| a solve, s | 0.43 to 0.49 | 0.45 to 0.54 | 8.0 | 1.3 to 1.8 | 0.9 to 1.1 | 0.7 |
| memory after five solves, MB (one run each) | 48 | 48 | 331 | 216 | 162 | 160 |

With the hearsay, a start took 75 s and left 460 MB. All three saved folders give the same map as before, with as many measurements and rejections.
The times at minute 15 also have the same day's new covers in them, and the memory was measured before those.

**None of the three aims is met.** What is left:

- **A start.** A quarter decodes the accounts, a sixth reads 1,825 waiting closures from the log one by one, a sixth decodes raw records, and a tenth chooses the sums.
  Another tenth recovers formers for the increments that the benchmark holds back.
- **A solve.** Accounts are now about a tenth of it. The rest follows the 7,200 raw records and flooded terms. The folder from hour 4 has few rows, but 5,757 raw records where this has 3,307, and takes 2.2 s.
- **Memory.** The flooded terms take 55 MB, and the evidence's gaps 10 MB in each of two or three copies.
- **A step** still has passes over what this robot had waiting: its terms on their way, and its closures. Half of the first step takes those closures up again.

## The standby's copy

The note had 9 MB: 5 of sums and raw records, and 4 of evidence as lists. It was written, and synced, whenever a flooded term met a boundary that waited for a need, which is common in a fleet that lags.
Such a term is in use, so nothing is displaced. Now only a true overlap writes the note, and that takes a lost or copied disk.
Its bound is one copy of what the archive holds of sums and raw records, and about three bytes for each range of the evidence. The first solve that lacks nothing deletes it.

## Can rows be made not to accumulate?

Not without a new format, and none was landed. These are the bytes of all sums, each coded whole, as an empty disk would fetch them. A link carries 10 kB a second.

| design, kB | minute 15 | hour 4, an earlier release | hour 5.9 |
| --- | --- | --- | --- |
| today | 217 | 620 | 2,599 |
| drop the needs that are met for good | 213 | 586 | 2,191 |
| rows only for the last hour, and one list for all sums below that mark | 217 | 539 + 3 | 1,561 + 126 |
| the same for the last 15 minutes | 217 | 496 + 3 | 1,067 + 525 |
| no accounts at all: tables and heads | 183 | 247 | 591 |
| of today's: rejections and copies | 13 | 221 | 292 |
| of today's: heads, with the names of absorbed sums and authors | 2 | 7 | 236 |

**So no way of folding ranges makes the download flat.** Rejections must be listed exactly, and grow by 50 kB an hour. Names grow by 40 kB an hour in a split shift. And the list below a mark has a row for each closure that waits.
Dropping needs gains a sixth, and is unsafe besides: a need is met for good only for a holder that has the other sum.

The design that would be flat sends the rows behind the tables, and lets a count and a checksum stand for them meanwhile.

1. A body gets a third part, with the rows that are older than a robot's last visit, the rejections and the absorbed names. It is stored apart, fetched last, and decoded only on demand.
2. The first part has, for each robot in the sum, a count and a checksum of those seqs. The checksum adds up, over ranges, a hash of each end less a hash of each start, so ranges that touch cancel and it needs no order.
   There are 21,600 such pairs of a robot and a sum, so that is about 150 kB. It follows the map and the fleet, and not the hours.
3. An owner's state vouches for its summed seqs below a mark: the ranges themselves, which are few unless closures wait. If the counts and checksums of the sums held add up to that, they hold it just once, and every need below the marks is met.
4. If they don't add up, the holder lacks a sum or has an overlap. It then fetches and reads the rows of that robot, as today, and until then leaves those sums out.

An empty disk would have the map after about 500 kB at hour 6, and a start would not decode 1.2 million rows, which is a fifth of it.
The costs are why it waits. A newcomer that hears only part of the sums can use none of them until their rows have come, so promise 5 needs the rows of its surroundings first.
A snapshot must wait for the rejections. Each dead owner needs a stand-in to vouch for it. And the exchange must learn of a body that comes in two instalments, which changes every stored sum.

A cheaper step comes first: fewer closures between sums. They make five sixths of the ranges and needs of a fleet that keeps up. This map had 288 places where minute 15 has 132, since splits leave rivals faster than they are joined.

## Tried or considered, and left

- **Keeping each quiet owner's choice** from solve to solve. A trial gained 97 ms of 1,025 at hour 4 and nothing at hour 5.9, for 210 lines and a second way to choose.
- **Folding raw claims onto their tags** in private. A trial took hour 4 from 897 to 381 ms, and hour 5.9 from 1,300 to 1,104. But it hid a spoilt piece from the calibration in one of 90 drawn faults, and the calibration has since gained the mount's unknowns.
  It is what the solve needs next: the judge and the algebra of raw records are now nearly half of it.
- **A lazy choice for a step,** made only when a closure of a doubtful owner is asked about. A query could then fix its moment, and so change what is sent.
- **Rows as 32-bit numbers.** That halves them where packing takes an eighth, and every kernel would be compiled twice.
