# Closures were sent after the wrong drive

**Found by** a tester, a model, on real processes. After a `rename`, later closures to the vehicle that kept the id went to the renamed one, whose true prior was then rejected. Tags were 50 m off with a sigma of 0.13 m.
A peer that was wiped and fed again, or only posted late, sent its old closures the same way, and tags moved 126 m. All said "settled".

**Cause.** The owner sent a closure after a drive if it had been stored since that drive began. A move had no end, and a second post changes when a closure was stored.

**Fix.** Every belief [tests the closure against each drive](../closures-by-evidence.md).

**Test.** `tests/engines/clustered/fleet/test_two_drives.py`, `test_each_closure_goes_to_the_drive_that_it_fits_whichever_is_renamed`.
