# `--overwrite` deleted a user's `map.g2o`

**Found by** a tester, a model, by reading. A file of that name in a run's folder went with the run, though the run had written none.

**Cause.** A run owned the name, whatever its input.

**Fix.** Only a finished `run` on a data set owns it. Elsewhere the command names the file and touches nothing.

**Test.** `tests/fleet/test_users_files.py`.
