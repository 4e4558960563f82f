# `--overwrite` deleted a user's own folder

**Found by** a tester of the operator's tools, a model, by reading: a folder named `receipts` went with the run. Going through every removal then showed
the same for `shifts`, `logs`, `answers`, `poses` and `samples`, for a backup beside the robots' disks, for a second day in `input/`, and for `backups`, `fleet` and
`radio` in a check's folder. A resume emptied `samples` and `input/` too.

**Cause.** A run owned names, and took whatever lay under them. Each release that added a name took more.

**Fix.** A run removes the entries that have the form in which it writes them, and a folder only if nothing else is in it. `robots`, `earlier` and `input` are needed whole,
so a stranger there is named, and nothing is touched. A check does that for all its folders.

**Left.** A user's file under the very name of a result, such as `map.g2o`, is replaced. So is whatever lies inside a robot's disk or a shelved shift.

**Tests.** `tests/fleet/test_users_files.py`. **Cost.** None.
