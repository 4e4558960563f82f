# One flipped bit in a cache's schema crashed the robot at every start

**Found by** a tester of faults, a model.

**How it showed.** `UnicodeDecodeError`, naming no file, in 37 of 1,060 random flips of a small archive.

**Cause.** Python's `sqlite3` raises that, and no `sqlite3.Error`, when a message or a column's name is not UTF-8. A flip that
left a valid but other name was no better: "no such column" is an `OperationalError`, which a save took for a full disk, for good.

**Fix.** One tuple of errors serves all three files. A failed save is trouble only if its code is one of room, rights, I/O or a lock.

**Test.** `tests/robot/test_flipped_bits.py` damages the words of each schema in turn. **Cost.** None.
