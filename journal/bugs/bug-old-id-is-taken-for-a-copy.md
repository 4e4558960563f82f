# After a rename, the old id's own log is taken for a copy

**Found by** a tester, a model, on real processes.

**How it showed.** A wiped robot is fed its first shift again, makes a new drive out of range, and is renamed from `seq` 1,387. The old id is then fed its own log. It stalls, says that its log differs by `seq` 0, and refuses posts, even after its folder is emptied. If the new drive began on a backup, it settles.

**Cause.** By reading, `Lineage.reposts` takes any later life that begins as the renamed one did for a copy, though that beginning stayed with the old id. It showed with a beginning of 1,051 measurements, and not with 181.

**Fix.** Only marks of the part that has moved show a copy.

**Test.** `test_the_old_id_can_have_the_log_that_stayed_with_it`.
