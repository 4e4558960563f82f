# An age is too high after a slow clock has been put right

**Found by** the fault search, in schedule 8700153. A robot gave a `peer_age_s` of 68 s for information that was 48 s old.

**Cause.** Its peer stored a piece while its clock was 20 s behind, and shared it some seconds after the clock was put right, with the old time. The lost notes in that schedule had no part in it.

**Fix.** Path is dated by the clock as it is when the path is shared, as a robot's last pose already was. What was shared before the step keeps its time, until the next piece.

That first followed steps back too, and the owner did not count those dates among the times that it may have to correct. A tester, a model, made a clock wrong by an hour just while the last path was shared.
`peer_age_s` then stayed 3,629 s for 29, or 3 s for 39. Now only steps forward count, and an owner corrects them as it does any time that is too late.

**Tests.** `test_nor_does_one_that_is_wrong_just_while_the_last_path_is_shared`, and `test_path_that_is_shared_after_a_slow_clock_has_been_put_right_has_its_true_age`. The schedule now gets further, and stalls on [a lost force](bug-unsettled-without-forces.md).
