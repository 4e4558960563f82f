# A log that comes late moves the other robots' exported stamps

**Found by** a tester, a model, on real processes.

**How it showed.** `up` on a recording with Unix times is stopped. The log of another vehicle, which set off 20 s before the rest, is copied in, and the same command resumes.
`export` then dates the first robots' poses 20 s early. If the newcomer set off after them, the stamps are right.

**Cause.** A recording's times count from its first, which has changed. `has_fed` ignores `t`, so the fleet resumes, and the new start is added to times that were counted from the old one.

**Test.** `test_a_log_that_comes_late_moves_no_other_robots_stamps`.
