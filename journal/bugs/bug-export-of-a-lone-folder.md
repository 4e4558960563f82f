# An export called a running robot's log damaged, and could not read another engine's folder

**Found by** testers, who are models.

**How it showed.** At 300 posts a second, one export in nine advised restoring a backup over a sound log. The folder of `robot --engine loopy` gave "negative shift count".

**Cause.** The files were copied in any order, so the mark could be newer than the log. A database and its write-ahead file were also copied at two moments, between which a checkpoint can fall.
A lone robot's disk names no engine, and the default one read it.

**Fix.** `fleet/offline.py` copies the mark first and the log last, and takes a database that may be in use through SQLite's backup, without writing to its folder. `export` takes `--engine`, and its message says so.

**Tests.** `test_a_robot_may_store_more_while_its_files_are_copied` and `test_a_lone_robots_folder_is_read_by_the_engine_that_is_named`.
