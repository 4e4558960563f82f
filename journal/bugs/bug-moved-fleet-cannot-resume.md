# A further shift can't resume once its folder has moved

**Found by** a tester, a model. `up day2 --from live` is stopped half-way, and the folder is moved, as by a restore to another place. The same command
is refused as a repeat, with the advice to give "the very command that began it".

**Cause.** The plan's fingerprint has the absolute path of `--from`, also when the shift is in place.

**Fix.** A shift that began in place, as its `shifts/` shows, is compared without that path.

**Test.** `test_a_further_shift_resumes_in_a_folder_that_has_moved`.
