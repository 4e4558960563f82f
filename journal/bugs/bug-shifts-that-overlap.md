# W6: a further shift counted measurements twice

**Found by** the operator's tester and the tester of real use, both models. A recording that was cut a second later, or had its robots swapped, counted again.
A later tester, a model, found the opposite: a robot that had logged only its dock's prior got every later day refused.

**Cause.** A repeat was one log being the beginning of another.

**Fix.** `fleet/folders/likeness.py` hashes windows of values, by kind,
keeps those that a log has just once, and looks for many that lie the same way in an old log and a new one, on any robots.

**Wrong guess.** Eight single values on one diagonal seemed proof. The seeded test refused 4 honest days of 12: with readings
rounded to a centimetre, two drives of one tunnel agree in one sighting of twelve. Windows of eight cured that.

A whole day that only repeats an earlier one is refused however short it is, since nothing new is lost by that (`tests/fleet/test_short_days.py`).

**Left.** Values that were rounded again pass. For shorter stretches, see `bug-few-repeats-in-a-new-day.md`. Two drives with no noise at all over the same poses are refused.

**Tests.** `test_any_stretch_that_was_taken_in_is_refused_and_a_new_day_is_not` and the next three in `tests/fleet/test_succession.py`.
