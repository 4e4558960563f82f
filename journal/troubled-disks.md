# Answering on a disk that is empty, damaged or slow

Three failures were seen under load. A wiped robot in a fleet of 30 answered 503 for 50 s. Nine of ten small damages to an archive discarded it whole, with no word.
With syncs of 1 s, `nearby` took 5.9 s.

## An empty disk

I suspected that a busy fleet never let the robot count as caught up. That was wrong: the links bound it. These are 30 robots in virtual time, with a wipe at 300 s.

| scenario | neighbours | raw records | sums | it had 95% of the tags after | it refused for |
| --- | --- | --- | --- | --- | --- |
| `underfold` | 4 to 23 | 11 to 12 kB | 14 kB | 3 to 5 s | 4 to 7 s |
| `chaos` | 6 | 276 kB | 16 kB | about 4 s | 13 s |
| `chaos` | 2 | 272 kB | 16 kB | 7 s | 30 s |

The last is 10.5 kB/s, where one link carries 12.5, and 8% of it came twice. So the fetch was left alone, and near sums already come first.
The robot now holds its queries as an old disk does, but for 4 s, and then answers. It refuses only the map, a snapshot, and a name that it lacks.
Giving a part of the map would have been simpler, but a caller may take that for the whole.

It also used to refuse again after it had answered, when a paused peer woke (`check chaos`, seed 90417). The first map that it gives now ends the refusals.
A flap during which nobody asks still ends nothing. The search now judges a fetching robot as soon as it answers.

## A damaged archive

Every row had a checksum, but damage to the journal's rows, an index or the header removed the file. It is now set aside, given a fresh header, and read
row by row into a new archive. It goes only once that is synced. In the test, each of 45 flipped bits, and each page of rows that is zeroed, keeps over 95% of the records.
The robot's output and `links.archive_damage` say what happened, also for the blocks and pages of sums that were skipped in silence.

That still went by the schema, so damage to it, to the version or to a table's root page cost a table or all of them. Now the first page is replaced by an empty one, and every
other page is read as if it were a table's root. A row's shape and checksum say which table it is of. SQLite does the parsing, which spared us a reader of its pages and its write-ahead file.
The version has a second copy in the header. Flipping two bits of each byte of the header and schema then showed two silent losses: a table's name in another case passed for a missing
table, and a relics' row that failed its checksum was skipped with no word. Worse, damage that a start met in a block set the file aside twice, and the second time deleted it. With those mended, none of these flips costs a row. A lost page of sums leaves those sums at an older version.
Correcting one bit by its CRC was not built: a page of 100 kB with worse damage would pass as corrected once in 5,000 times.

## A slow disk

The log and the archive were synced on the event loop, and the notes on the engine's thread. Two threads now do the waiting. A step is split into thinking,
writing and applying, in the old order, and queries are answered during the second. The archive stays on the event loop, and only the sync of its write-ahead file leaves it.

With syncs of 1 s, two robots and a post every 0.5 s for a minute, on busy cores, in one run of each side by side:

| | answers | median | p99 | worst |
| --- | --- | --- | --- | --- |
| status, at f84919f | 71 | 3 ms | 2,231 ms | 2,822 ms |
| status, now | 294 | 2 ms | 15 ms | 19 ms |
| `nearby`, at f84919f | 46 | 66 ms | 4,780 ms | 4,948 ms |
| `nearby`, now | 270 | 2 ms | 209 ms | 381 ms |

Treating a slow write as a refused one would have reused the code for a full disk, but each retry brings new notes to sync, so no term would ever leave.
Three syncs still block the loop: the archive's checkpoint after each 4 MB, the ceiling during a post of over 20,000 measurements, and a refusal of another log.
What the hand-overs between threads cost at 400 robots was not measured.

## A lost letter

With a third of all letters lost, a closure's waits of 2, 2, 4, 8 and 16 s missed the 30 s. Backing off only when the peer says that it is busy sent a silent peer
19 probes in 200 s, where its test allows 7. At rest the gaps now stay level for 20 s, and then double.
