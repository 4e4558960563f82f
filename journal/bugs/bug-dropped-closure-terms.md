# Robots settled without 10 closures between live robots

**Found by** the tester of a batch of fixes, a model, in one recorded run of real robots with many wipes.

**How it showed.** All said "settled". A restart of the closures' owner brought them back.

**Cause.** In the record they are all of one piece's closures to one peer, and no answer ever had them. So one batch of terms was dropped on its way. Which event dropped it is not in the record.
But any would do: a robot only missed what it had once seen count as shared, and a closure's term doesn't count if an earlier life's sum overlaps it, or its piece is given up, before the next step. The [same mistake](bug-wipes-drop-own-evidence.md) had been fixed for path alone.

**Fix.** A closure's term is owed from the moment that it is made. And before a robot says that it is done, it checks that every `seq` of its log is shared, or is a closure that waits for something. Any other is issued again, once.

**Not reproduced** by faults alone, in 60 virtual schedules of wipes among closures. The tests drop a term themselves. The tester's load ran once more on real robots after the fix, and lacked nothing. In about 780 other tests the new check never found anything.

**Cost.** One difference of ranges for each step at rest.

**Tests.** `tests/engines/clustered/fleet/test_dropped_closures.py`.
