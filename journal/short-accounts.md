# Shorter accounts

**Problem.** A sum lists the ranges that it covers, what its boundary needs, its rejections and its copies of surveys. At hour 4 of 400 robots those were
35,000, 32,000, 69,000 and 12,000 rows: 373 kB, beside 247 kB of tables. **They still grow,** though far more slowly in memory.

## A boundary that never ended

A robot that returned to three robots in 120 m of tunnel fetched 881 B of sums after 100 s, and 2,143 B after 400 s. The guess was accounts, but they were only 109 B.
After 800 s it fetched 995 B, so it wasn't time either. In the second run, two sums of the first seconds had been joined, with one joint in a boundary.
At 5 poses a second a joint's hold reaches back over the last joint, so it needs that one, and went into the boundary too. So did all 27 of that robot's: a second full table, and three rows for each piece.

| option | result |
| --- | --- |
| **Add a boundary to the inner side once its own sum has all that it needs** | The sum has 1,234 B for 2,127, and 2 rows for 84. The returning robot gets 4,908 B in all for 5,627, against 3,597 after 100 s. |
| End a joint's tail at the last joint | Not tried. It cuts a hold that has not faded, and those errors add up along a tunnel. |
| Don't list needs whose hold has nearly faded | Not tried. Without the far joint the term would tie frames that nothing joins, which is too tight. |

It happens as a sum is absorbed. A host's own boundary takes a new name, since a side never shrinks: that floods the sum once more, and only absorbing gives cause for it.
Between two places that stay apart, such a chain of joints still goes into the boundary. In `underfold` it is rare: it has 22 ranges a robot-hour, for 240 pieces.

## Accounts in a solve

For every conditional, a solve built a set from all the rows of every sealed sum or term: 11,800 times in the first map of hour 4. It now bisects them. Under the profiler, choosing
the evidence went from 1,268 to 452 ms, and the map is the same. Without the profiler, the gain was lost in the machine's noise.

## What grows by the hour

Three robots drove `underfold` for 8 hours in virtual time, with 0.3% misread tags (seed 11, one run). One robot's objects were walked at each hour.

| | hour 1 | hour 4 | hour 7 |
| --- | --- | --- | --- |
| rows: ranges, needs | 24, 4 | 69, 4 | 100, 20 |
| rows: rejected, copies | 1,620, 220 | 6,535, 800 | 11,547, 1,215 |
| the sums as stored, kB | 10 | 25 | 36 |

So the rows are nearly all rejections, 550 a robot-hour. Each took 24 B in its sum and 16 B in a set of them all, and every solve merged the lot twice.

## Rejections and copies are held packed

A held account keeps those two lists as varints of their gaps (`wire/packed_rows.py`), and unpacks them for whoever asks. It is still the whole account, so no reader can mistake a part for it, and no format changes.
The set of all rejections is gone. A robot keeps a packed list for each peer that it has asked about, and a solve looks only at the newest of each robot. Only a snapshot lists them all.

| made-up accounts of 40 robots in 14 sums, at those rates | hour 1 | hour 8 |
| --- | --- | --- |
| rejections | 21,840 | 174,720 |
| memory at f84919f, kB | 1,032 | 7,886 |
| **packed, with every peer asked about** | 250 | 1,154 |
| reading them at a start, ms, before and after (two runs each, alternately) | 5 and 3 to 5 | 28 and 21 to 29 |
| whole on the wire, kB | 54 | 425 |

On the folder from hour 4 of 400 robots, which has no misread tags, accounts and coverage went from 7.1 to 3.2 MB. The rest is ranges and needs.

| option | why not |
| --- | --- |
| Send and store the packed lists too, so that a start needn't decode them | They are 17% larger than the arithmetic code. And I had guessed wrongly that rows are a start's cost: at hour 4 the sums take 135 to 170 ms, of which the 81,000 rows are 15. Most goes on their 9,300 bodies, whose number follows the logarithm of the shift. |
| Epochs, and a third part of a body: see below | It would save the last 0.13 MB an hour, at the risk of counting evidence twice. |

**Still open.** A robot with an empty disk must fetch every rejection, since its snapshot lists them. At hour 8 of that fleet it is 34 s of one link, by arithmetic. A perfect code would only halve that.

## A design for the rest (not built)

A [later entry](long-accounts.md#can-rows-be-made-not-to-accumulate) has the bytes of this design and others, from six hours of 400 robots.

At hour 4 the accounts cost about 0.1 s of a start and, by their rows, 5 MB. Misread tags matter more than robots do: at 0.3%, a robot rejects an estimated 430 sightings an hour,
so 40 robots have as many rows after 8 hours as 400 had after 4.

1. **Ranges and needs.** Their union over all sums is a few rows a robot. Which sum has which range matters only to a robot that lacks a sum, skips one, or lifts a term.
   So a custodian could close an *epoch*: a mark for each robot, and the sums and versions that together hold everything below the marks just once. Whoever holds those versions keeps the marks
   in memory, and the rows on disk. An overlap below a mark reads them back. A robot that catches up believes the epoch whole, or fetches the rows.
2. **Rejections and copies** can't be shortened, since a snapshot lists them exactly, a dead owner's too. But a solve needs only the robot's own, those of closures on its path, and the set of surveys that have copies.
   They should be a third part of a body, which is fetched last, and decoded for a snapshot or an overlap.

Both change what a stored body is. Today the arithmetic code has the inner side's rejections before the boundary's ranges, so a reader can't skip them, and old sums need converting.
Over ten modules read accounts, and one that took a short one for whole would count evidence twice. That needs a long fault search, so no half of it was landed.

`test_what_a_robot_holds_of_known_ground_does_not_grow_with_the_shift` still fails, with 4,164 B after 360 s for 2,655 after 120. Of the difference, 934 B are raw records,
306 B are accounts, whose rows are mostly copies of surveys, and 230 B are a table that has more digits. Short accounts alone would not pass it.
It once passed by accident, when the links counted 1,000 B of the longer shift as repeats, so it now weighs what the archive holds. Those raw records are closures of the last half minute: five in one shift, and one in the other.

## Restarts after a death

This has [since been mended](joining-after-restarts.md).

A rehearsal of `by-the-hour` had 5 robots for 1,600 s, 24 restarts and a death. All five promises held, but it ended with 108 sums for 750 m of tunnel, and 274 flooded terms.

- A life copies an earlier life's sums only once it has met every robot, since an absent one may hold more of them. After a death that is never. So each restart leaves its sums for good,
  and each pair of them gets separator sums. Dropping the wait would let a robot with an old disk make two large sums overlap, which only receipts could then mend. That was not searched, so the wait stays.
  `test_the_sums_of_earlier_lives_are_joined` shows it.
- Most of the terms were sealed, and addressed to sums that never came to be: a backlog stays raw while it is small. Why so many were sealed was not traced.
- A start checked every earlier life's marks against the log: 96 ms for nine lives under the profiler. Their checksums are now noted, and only the highest is worked out again, to show another log beside those notes.
