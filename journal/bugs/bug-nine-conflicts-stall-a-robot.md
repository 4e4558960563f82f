# Nine conflicts on separate ground stalled a robot

**Found by** a tester, a model, on real processes. It came with the trials of unchecked anchors, and was never released.

**How it showed.** A robot made nine short drives, each with a prior and one false survey. It did not settle, and said that its search had given up.
With eight drives, or with the earlier code, it settled.

**Cause.** Each unchecked anchor took a trial of its own, and a search had only eight.

**Fix.** The anchors of separate regions are tried together. `test_many_drives_that_each_have_a_conflict_settle` shows it.
