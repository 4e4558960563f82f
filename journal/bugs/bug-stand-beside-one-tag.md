# Dead odometry was kept while one tag was in view

**Found by** the fault search.

**How it showed.** Odometry said that the robot stood for 30 steps, from the middle of a turn. Only the last 13 were rejected.

**Cause.** The robot turned about the one tag in view, which looks just like standing. So releasing the first 17 steps gained nothing.

**Fix.** When a rejected stretch begins or ends in a stand, the rest of that stand goes with it, as far as only one tag spans it. If the robot truly parked there, those true steps go too.

**Test.** Schedule 1010 of `tests/virtual/test_untraced_cases.py`.
