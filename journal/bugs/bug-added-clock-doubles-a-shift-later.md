# An added vehicle's clock is doubled after a further shift

**Found by** a tester, a model, on real processes.

**How it showed.** Two days' recordings have Unix times, as have the posts to a vehicle that was added on the first. After the second day, `export` writes its `t` of 1,800,000,010 as 3,600,000,010. After the first it is right.

**Cause.** `_Reader._time_s` knows a client's stamp only if it is later than the last day's start. Any other gets its own day's start added.

**Fix.** `Earlier` keeps the range of `t` that each day's feed used, and one rule, `is_on_clock`, serves all days. It also mends a client's stamps that are a little before the day's start. `test_stamps_over_days.py` draws such days.

**Test.** `test_an_added_vehicle_keeps_its_clock_after_a_further_shift`.
