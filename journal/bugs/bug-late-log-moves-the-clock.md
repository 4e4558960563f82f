# A log that comes late moves the other robots' exported stamps

**Found by** a tester, a model, on real processes.

**How it showed.** `up` on a recording with Unix times is stopped. The log of another vehicle, which set off 20 s before the rest, is copied in, and the same command resumes.
`export` then dates the first robots' poses 20 s early. If the newcomer set off after them, the stamps are right.

**Cause.** A recording's times count from its first, which has changed. `has_fed` ignores `t`, so the fleet resumes, and the new start is added to times that were counted from the old one.

**Fix.** The logs say how the day was counted, so a recording is read on their clock: `fed_later_s`. Any other input whose times have moved is refused. So is a recording in which only some robots' fed times were edited: at first the first robot's change was applied to all, as a second tester showed. I first meant to store the start in `run.json`, but then correcting every stamp by an hour would have held the feed up for that hour. `test_stamps_over_days.py` draws late logs, added vehicles and further days.

**Test.** `test_a_log_that_comes_late_moves_no_other_robots_stamps`.
