# Damage to `earlier/` locks out a fleet whose disks are sound

**Found by** a tester, a model. A further shift is stopped, and a page of `earlier/1/log.sqlite` is zeroed, or that file is deleted. The same command
is refused, so the rest of the day can't be fed. Without `earlier/shifts.msgpack`, no next shift can start either.

**Cause.** `FurtherShift._stream` reads earlier shifts only from the copy, though the robot's own log begins with them. `kept_earlier` has no way
round a lost summary.

**Fix.** The robot's own log stands in for a lost copy, and the summary has a spare, `earlier.msgpack`.

**Test.** `test_sound_disks_resume_without_the_copies_in_earlier`.
