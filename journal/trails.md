# Two bits of every measurement, for two neighbours

## The problem

A new drive on a copy of a running disk, whose `t` runs on, has no [break](writers-and-breaks.md). Marks are about a thousand `seq`s apart. So holders mix a shorter drive with the first if its robot dies,
and `rename` can't tell how much of the old log was posted again before it. Nothing that the fleet stores can tell, so any fix costs bytes in every ordinary shift.

## What was built

With each term, a robot sends two neighbours a *trail*: two bits of each measurement's checksum. They keep it in their history, and flood the part that a later life has not inherited.
That life states the trail of its own first 64. Holders compare the two, and `rename` cuts at the step before the first that differs. That passes both tests in `test_mixed_drives.py`.

| six robots of `underfold`, 90 s | seed 1 | seed 2 |
| --- | --- | --- |
| without | 378 kB | 260 kB |
| with trails | 401 kB | 285 kB |

That is about 45 B/s from each robot. None of 72 frozen schedules changed its verdict.

| other options, by reasoning | why not |
| --- | --- |
| the same in each flooded state | 400 robots would take over half of every link |
| only the later life sends a trail | the first has no mark within a short drive |
| compare the two lives' terms | they are cut at other `seq`s |

## What is left

It does nothing if those two neighbours are away or have lost their notes, if the first drive was made alone, or if more than two terms were posted again.
On raw path the cut is one step late one time in four.
