# In a recording on Unix time, what was stamped before the first line lost its time

**Found by** a tester of files, a model.

**How it showed.** With a first line stamped 2 s late, 40 of 60 exported stamps were wrong. Two link events from before the
start kept the file's order, and so left the robots unlinked.

**Cause.** The replay began at the first line's time, and earlier times became 0 before events were sorted.

**Fix.** It begins at the earliest pose, and events are sorted by their own times. An old survey still doesn't move the start,
since the replay would wait for hours.

**Test.** `tests/formats/test_unix_times.py`. **Cost.** None.
