# Power losses on real machines

**The question.** Does every acknowledged measurement survive when a machine really drops its unsynced writes, and
are the answers still right afterwards? A killed process leaves the page cache behind, and the disks of virtual time
drop only what our own model of them drops. So one machine can't tell whether the log, its mark, the archive and the notes
are synced in an order that a real file system keeps. Four machines of robots and one for their clients are the fewest that
also allow a split into halves, with packets of 1,500 bytes.
