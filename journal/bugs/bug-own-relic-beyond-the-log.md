# A robot with a short log has less of its own path than its neighbours do

**Found by** fault schedules aimed at second lives (301 and 337): 2 in 400.

**How it shows.** After a wipe and an old disk that is not fed again, its neighbours use some 30 of its measurements that it doesn't. All say "settled".

**Cause.** Its short log's records have replaced a longer raw piece of an earlier life. Neighbours prefer that relic. The owner doesn't if its log has any of it, since its answers go by its path as it is cut now.

**Why it stays.** Preferring the relic may take the owner's newest pins out of its belief, and it would not know which of its poses the lost part sways. A first try, on [another schedule](bug-short-log-withdraws-a-piece.md), left out measurements of its own log.

**Test.** Case 301 of `tests/virtual/test_lost_disks.py`, an expected failure.

**Closed since:** the owner now [chooses as its neighbours do](../receipts.md#the-owner-is-not-special), and the tests pass.
