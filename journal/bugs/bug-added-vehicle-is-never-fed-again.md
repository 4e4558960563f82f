# An added vehicle with its own clock is never fed again

**Found by** a tester, a model, on real processes.

**How it showed.** A vehicle is added to a recording's fleet, and its client stamps with Unix times. In the next shift, under `up --robots 3 --from`, it is wiped.
None of its 366 measurements comes back from `earlier/`, and every post gets 503, so the client can't restore them either. It says "settled". With stamps from 0, they all come back.

**Cause.** `Earlier.end_t` leaves out an added vehicle's times, but `_Feed` lets the earlier shifts' measurements fall due at their `t` less that. So they are due in 57 years.

**Fix.** A measurement of an earlier shift is due at once, by its `seq`.

**Test.** `test_an_added_vehicle_is_fed_again_whatever_its_clock`.
