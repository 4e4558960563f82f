# Closures near the end of a shorter telling stay out

**Found by** the fault search, in schedules 120119 and 120150, and by a tester, a model.

**How it showed.** Up to 39 closures stayed out after a lost disk. A robot that had dropped its own closures to a dead robot said "settled".

**Cause.** The guards on rough and unsure pins refused them. And a robot excused whatever it had dropped of an owner in reach, itself included, although only the dead robot could have given the pin.

**Fix.** The guards are [bolder where no better pin may come](../joining-two-tellings.md#what-a-guard-refuses). Sharp closures among rough sensors still stay out. A robot that holds measurements which it has used, and can't place now, says `stalled`.

**Tests.** Those schedules, `test_a_mild_closure_just_beyond_the_guard_is_used`, `test_sharp_closures_cost_the_holder_of_the_longer_path_nothing` and `test_a_robot_that_drops_its_own_closures_to_a_dead_robot_is_not_settled`.
