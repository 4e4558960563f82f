# W6: a further shift reused pose ids, and counted measurements twice

**Found by** the operator's tester and the tester of real use, both models. Old closures named poses that a dead robot never stored,
and the next day's poses took those ids: 573 m off. A recording that was cut a second later, or had its robots swapped, counted again.
A later tester, a model, found the opposite: a robot that had logged only its dock's prior got every later day refused.

**Causes.** Pose ids were counted on from the robot's own log. A repeat was one log being the beginning of another.

**Fix.** Ids start above all that any log names, for robots that are new too. `fleet/likeness.py` hashes windows of values, by kind,
keeps those that a log has just once, and looks for many that lie the same way in an old log and a new one, on any robots.

**Wrong guess.** Eight single values on one diagonal seemed proof. The seeded test refused 4 honest days of 12: with readings
rounded to a centimetre, two drives of one tunnel agree in one sighting of twelve. Windows of eight cured that.

A whole day that only repeats an earlier one is refused however short it is, since nothing new is lost by that (`tests/fleet/test_short_days.py`).

**Left.** Values that were rounded again pass. For shorter stretches, see `bug-few-repeats-in-a-new-day.md`. Two drives with no noise at all over the same poses are refused.

**Tests.** `test_any_stretch_that_was_taken_in_is_refused_and_a_new_day_is_not` and the next three in `tests/fleet/test_succession.py`.

**Open.** The old closure now names a pose that never comes. Its owner says `stalled`, "it holds 1 measurements that it can't place",
with a right map, and `run` can exit 3. Not tried: a closure whose peer has passed that id could be left out for good.
`tests/fleet/test_skipped_pose.py` is expected to fail.
