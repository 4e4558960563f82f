# `RobotClient` did not try again if a held reply was cut short

**Found by** the fixer of large posts, a model, on writing the first test of the library against a held reply.

**How it showed.** A post's reply waits while the engine is far behind. If the robot was killed after more than 30 s of that, `post` raised `RobotError` at once, though the library promises to try a broken connection again for 30 s.

**Cause.** Its patience ran from the start of the call.

**Fix.** It runs from the end of the first try, less any silence that ended it. So a robot that never answers takes no longer to give up on.

**Test.** `test_the_library_outwaits_its_time_out_and_a_kill_under_a_held_reply`.
