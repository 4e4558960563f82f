# `rename` could never finish on a linked log

**Found by** a tester, a model, on real processes. With `log.sqlite` a link to another file system, every try exited with 1, after casting the log out.

**Cause.** The draft lay beside the link, and a rename can't cross file systems.

**Fix.** The draft lies beside the file itself.

**Test.** `tests/robot/test_renaming.py`, `test_the_new_log_is_drafted_beside_a_linked_one`.
