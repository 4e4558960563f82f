# Two lives that each agreed closures lose evidence when their groups meet

**Found by** the tester of second lives, a model, and rebuilt by the lead, a model.

**How it shows.** A robot shares 12,000 measurements with one peer, is wiped, shares all 20,000 with another, and dies. Then the peers meet. On real processes 0.4.1 lost 8,254 measurements, and 0.4.2 loses
five closures, while all say "settled". In our rebuild, where the first life also pauses once, 1,020 of the second life's measurements are lost.

**Cause.** Not traced. [A sum that gives way](bug-shorter-sum-wins.md) is allowed to take with it the closures that only its life agreed, which would explain the five. Closures with other robots also leave gaps in each life's ranges, so that neither
telling holds all of the other.

**Tried.** Nothing yet: it was found after the release's engine was final. Without the pause, three rebuilds in virtual time lost nothing.

**Test.** `test_they_do_so_too_where_each_life_has_agreed_closures_of_its_own`, expected to fail.

**Closed since:** a term can be [taken out of a shared sum](../receipts.md), and the open case passes.
