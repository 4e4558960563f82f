# A robot on an old disk gave no poses, though its evidence was just its disk

**Found by** the fault search, once its robots closed loops of their own.

**Cause.** Such a robot leaves out the last poses if the evidence has path of its own that the log has lost, since that would move them. A closure
between two lost poses counted as that, though no belief could use it. With 40 poses left, all were among the last.

**Fix.** Only what the belief uses counts. **Cost.** None. **Test.** `tests/engines/clustered/fleet/test_old_disk_loops.py`.
