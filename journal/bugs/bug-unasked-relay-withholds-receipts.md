# A relay withholds a moved tag's receipts until somebody asks it

**Found by** a tester, a model. Robot 0 passes a tag, glimpses it again once it has moved by 0.1 m, and dies. Only a relay keeps its terms. Robot 1
then passes, and settles. A status of the relay changes robot 1's evidence, and moves its map by 3 mm (in 3 of 6 seeds; by about 5 cm in the test).
With an idle vehicle in the relay's place, the receipt comes unasked.

**Cause.** `Mapper.review` looks for misplaced terms only after a solve, and a relay solves only when asked. So a query changes what is sent.

**Fix.** [The same as for the keepers](bug-unasked-keepers.md).

**Test.** `test_asking_a_relay_changes_no_other_robots_map`.
