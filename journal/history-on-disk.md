# A robot's own history stays on its disk

**Problem.** A start read every note, checked it, and copied most into a scratch file with an index in memory. Notes grow by 2.2 MB an hour.
Receipts and keepers had since added 3,000 small notes an hour, which made it worse than at f84919f.

**Method.** Three robots in `underfold` with 0.3% misread tags, seed 11, in virtual time, profiled at minutes 30 and 120, with a restart at each.
Also a real folder from hour 4 of 400 robots. Every figure is one run on a busy machine, under the profiler unless it says otherwise.
Other changes to the engine came between the runs before and after.

| notes at minute 120 | count | kB | a start now |
| --- | --- | --- | --- |
| the snapshot's segments | 717 | 1,975 | reads those of one sweep, at most 260 |
| copies of terms | 4,216 | 756 | reads none |
| copies of neighbours' closure ends | 1,697 | 142 | reads one note for each life that it has copies of |
| its own closure ends | 561 | 1,488 | **still reads all** |
| blocks, times of storing, digests, poses' times | 943 | 125 | **still reads all** |

## Decision

A note whose key begins with `history/` is not given to an engine at its start. It is read by key, through the notes that wait to be written, so a
full disk changes nothing. A copy's key has its owner and its seqs, so SQLite's index is the only one. Each such note makes sense alone, so a damaged one costs only itself.
Old folders' notes are renamed once, in `upgrade/history.py`.

| change | before | after |
| --- | --- | --- |
| History by key: building the engine at minutes 30 and 120 | 31 and 198 ms | 9 and 18 ms, with the next |
| Pages of times are unpacked in one call | 12 ms of the 198 | under 6 |
| The same two on the folder of hour 4, with reading the notes | 208 ms | 29 ms |
| Which summed surveys have been checked against the log is noted | 33 ms of a start at minute 120 | gone from the profile |
| Only pages of ends that lack a copy are looked through after a start | every page | not measured alone |
| Pose numbers come from the blocks at hand | 0.14 and 0.68 ms a robot-second | no longer grows |
| So do the segments' checksums | 0.01 and 0.10 ms a robot-second | 0.01 and 0.02 |
| Solved forces are on a shelf | 0.7 MB an hour, with 400 robots | 0.2 MB an hour, with 3 |
| A shelf's index is packed, 16 places to an object | 0.2 MB an hour | a sixth, by arithmetic |

The price: if the file of notes is destroyed while a robot runs, its copies for others are gone at once, and no longer only at its next start. A snapshot that
needs an earlier life's segments waits for a write of notes that is under way.

| option | why not |
| --- | --- |
| Let the engine's factory name the prefixes to skip | Every wrapper of a factory would have to pass them on. A key says it by itself. |
| Keep the shelves, and fill them at first use | The start is as quick, but the index still grows, and the first overlap pays for the whole shift. |
| Keep only the newest solved forces | The sweep goes over 50 blocks every 10 s, at about 1.2 ms a solve: 6 ms a second. |
| Leave a robot's own closure ends on disk too | A new life sends each peer a digest of all their ends, so it needs running digests by peer first. And a damaged page must count as lost notes at the start. They cost about 4 ms for each hour. |

## Wrong guesses

- The two large kinds of notes were expected to lead. The cost goes by the count: the copies of terms were 135 of the 198 ms, and the segments 14.
- In virtual time the disk is a dictionary that is copied at each sync, which looks like growth of 0.2 ms a robot-second for each hour. A real robot doesn't pay it.
- The largest object was not history. `Burden` remembers 2,000 closures, which is 2.6 MB, and takes about two hours to fill.

## What still grows

Without the profiler, a second start takes 0.34 s at minute 15 and 0.86 s at hour 4. Of that difference, about four fifths are raw records and a tenth is the
[accounts](short-accounts.md). Blocks, hints, times and the bases of segments and forces take about 0.5 MB an hour of memory. After 8 hours in virtual time they were 3 MB, and over half of that was the bases of forces.
