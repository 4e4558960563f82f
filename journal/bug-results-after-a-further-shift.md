# R1, R4, W24: pages, exports and ages after a further shift

**Found by** the tester of real use and the operator's tester; the grid by a later tester. All are models.

| showed as | cause | fix |
| --- | --- | --- |
| pose errors of 108 m on the pages | renumbered ids were looked up in the day's own truth | the further shift takes its offset off |
| TUM stamps from 0 | no shift's clock was kept | each shift's offset is, and a pose's `seq` says which applies |
| a map 7,570 km off, with `--crs` | the grid came from the day's input alone | it goes on with the fleet |
| paths through the rock | one line for each robot | a line ends where no odometry leads on |
| `peer_age_s` back at 0 | a fast shift's clock ends ahead of the wall's, and the next start forgot by how much | the lead is kept, and never falls |
| a gzipped set lost its truth | the copy looked for `NAME.g2o_nodes_groundTruth.dat` | `.gz` is taken off first |

**Cost.** Each fast further shift puts the robots' time of day further ahead of the wall clock. Only a robot that is later run alone, on
such a disk, shows it. Shifts that 0.3.0 shelved have no clock on record, so their stamps stay as they were.

**Tests.** The last three in `tests/fleet/test_next_shift.py`, and `tests/fleet/test_resuming.py`.
