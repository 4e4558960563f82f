# L5: an undamaged archive was deleted

**Found by** the operator's tester, a model.

**How it showed.** A robot that held the last copy of a dead peer's 1,425 measurements was stopped cleanly, and started on a
disk with no free inode. It deleted `archive.sqlite`, and held none of them ever after.

**Cause.** The archive was thought of as a cache, so any `DatabaseError` but a lock discarded it. A clean stop removes the
`-wal` file, so opening needs a new one, and that failed. The notes had the same mistake (a lock dropped them too), and they
hold the forces of dead peers' closures. So did every read in a running robot.

**Fix.** `system/databases.py` tells damage from trouble, for all three files.
- A file that can't be written is opened to read, with no lock and no room, and each save tries again to open it for writing.
- An archive that can't be read is left alone. The robot goes on from its peers, and says `stalled` with the file's name.
- SQLite reports a read that failed with EIO as `SQLITE_CORRUPT`, and `quick_check` reports it as a finding. So that code
  proves nothing until the whole file has been read once more and has failed a second check.
- Notes that can't be read stay until the first notes of the new life replace them all, in one transaction.

**Test.** `tests/robot/test_disk_trouble.py`.

**Cost.** None in a healthy robot. With an unwritable archive it stops fetching raw records at 16 MB, as on any full disk.

**Wrong guess.** Switching to an unreadable file as soon as it opens again looked kind, but the robot would have to start a
new life to read it, and a file that opens and then fails would restart it every four seconds.
