# A lift, or a spin against four closures, was beyond `protection_m`

**Found by** a tester, a model.

**How it showed.** After a lift with nothing known beyond it, a pose was 30 m off with a `protection_m` of 0.66 m. After a spin that four rejected closures showed, it was 1.95 m off with 0.88 m.

**Cause.** Both are [believed](../limits.md), since they look like parking and a false run. But the level allowed only for the steps that their owner had doubted.

**Fix.** The judge names each stand that nothing checks, and the unchecked path by which agreeing closures fail. The level allows for those, so it is null beyond them. `evidence.doubtful` lists their steps, and the audit follows that list.
The cost is that a robot which truly parks out of sight of tags has a null level too, until something checks the path.

**Test.** `test_a_lift_with_nothing_known_beyond_is_within_the_protection_level` and `test_a_spin_that_only_four_closures_show_is_within_the_protection_level`.
