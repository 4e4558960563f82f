# A retired robot's kept log is not handed over again

**Found by** a tester, a model, on real processes.

**How it showed.** Robot 1 retires on Tuesday, and `robots/` is then lost. On Wednesday robot 0 is fed again, but the map has none of robot 1's 1,640 measurements, and 3 tags of 10, though `earlier/1` has them all. `run` exits with 0.
If `robots/` is lost a day sooner, the map is whole.

**Cause.** `Succession.lacking` names only the robots of the last input, so one that retired before it gets no stand-in.

**Fix.** If no disk of the last shift is whole, every kept log is handed over again.

**Test.** `test_a_log_that_only_earlier_has_is_handed_over_on_any_day`.
