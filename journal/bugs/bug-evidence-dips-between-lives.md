# A robot's evidence shrinks for a while. Open

**Found** by the fault search, once it compared each robot's evidence with all that it had held before.

**How it shows.** A robot whose own disk is sound answers without 1 to 700 measurements that it had used. About 20 frozen schedules showed it, nearly all after some robot had lost its disk or a cache.
Most have the evidence back at the end, which is all that the search used to ask. In 8100129 and 291, 79 measurements and one did not come back.

With a backup and a new drive (`--aim new-drives`, seeds 105, 114 and 7311), peers dropped the backup's part of the log along with the new drive. If only the second life had shared that part, it left the map for good.
The search had not looked while one id named two drives.

**Cause.** Not traced, seed by seed.

**Tests.** `tests/open_schedules.toml` lists those that still fail, under `shrinks`. The losses for good in 8100129, 291 and 7311 have been mended since.
