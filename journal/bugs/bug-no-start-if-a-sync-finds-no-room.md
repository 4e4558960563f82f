# A robot can't start on a full disk that fails its syncs

**Found by** a tester, a model, on real processes, with a preloaded library that fails writes and syncs with `ENOSPC`. A network file system or a thin volume may fail a sync in that way. The restarted robot ends with a traceback,
though the manual says that a robot on a full disk starts and answers. If only writes fail, it does.

**Cause.** `SqliteDisk` first syncs what the last life wrote, and lets any error through. That sync matters only for what is beyond `log.mark`, since the rest was synced before it was acknowledged.

**Fix.** The failure counts only if the log goes beyond its mark. The robot then still does not start, with a clear message, since it would acknowledge what may not be on the disk.

**Test.** `test_a_robot_starts_though_a_sync_finds_no_room`.
