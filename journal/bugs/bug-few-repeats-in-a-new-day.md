# `--from` counted a few old measurements twice

**Found by** the model that fixed W6, as what it had left: 15 of yesterday's measurements in the middle of today's file passed.

**Cause.** Single values agree by chance if readings are coarse, so only 16 windows of 8 counted as proof, however fine the readings were. Long logs were sampled besides.

**Fix.** The logs show how coarse they are: the share of the day's values that the old logs also have, outside the row in question, is the chance of one match.
A row is a repeat if the whole day would have one that long less than once in a million. That takes 4 measurements in a log of seconds, and 3 in one of minutes.
The kinds are also compared as one stream, and a robot's own old log is compared whole.

**Checked** on 24,500 pairs of honest drives of one tunnel, rounded to 1 cm or 1 mm: the new rule refused none. The older rule for one equal step at the seam refused up to
2% of the centimetre pairs that were a second long, and none of 15 s.

**Left.** One or two equal values can be chance, or a drive with no noise. Another robot's long log is still sampled, since a fleet's values don't fit in memory.

**Tests.** `tests/fleet/test_short_days.py`. **Cost.** A log of over 10,000 measurements is read a third time before a shift.

**What failed.** The last tester, a model, showed that the first fix refused honest days: the sightings of one scan from a fixed dock agree together. A row now needs an odometry step (`test_the_same_scan_from_a_dock_is_no_repeat`).
