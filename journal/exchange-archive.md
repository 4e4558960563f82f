# The archive in blocks

**Problem.** The archive had a row and two index entries for each record, and a shift has a million. A short profile
of real robots hid the cost, since nothing is filed until 2 MB have gathered, two minutes in. `benchmarks.archive` showed it,
and a restart reads every row.

Records already went to disk one owner at a time, a dozen together. They now go as one row, a *block* of up to 4 kB
(`84c852d`). The awkward case is a new record that overlaps a filed one. The old code marked single rows as deleted and
patched every query. Now the whole block is taken back into memory, where the ordinary rule applies, and is filed again later.

| A million records of 75 bytes on average, one run each on a busy machine | rows | blocks |
| --- | --- | --- |
| CPU for each record, µs | 29 to 35 | 17 to 21 |
| a save of 160 records, median and 99th percentile, ms | 2.6, 25 | 1.1, 18 |
| memory, MB | 4.9 | 3.0 |
| disk, MB | 144 | 138 |
| opening, and reading them all, s | 0.86, 3.39 | 0.62, 0.90 |

What it costs: one damaged byte loses a block, not a record, and neighbours mend that. A save now comes every 4 s, not every
second, so a crash leaves up to 4 s of records to fetch again. The check of the file's structure at opening stays. It could
go only if a robot could take back records that it has already handed to its engine.
