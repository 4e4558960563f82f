# A detector's wrong clock passes if it is put right in the bag

**Found by** a tester, a model, with the unchanged programs.

**How it showed.** The tags' stamps are 3 s in the future for 20 s of a 30 s bag. `convert` accepts it, and 259 of 389 sightings are up to 3.9 m off.

**Cause.** `_require_one_clock` in `formats/bags/sightings.py` tests the least lag, so one timely detection vouches for all. A stalled detector explains a stamp in the past, but not one in the future.

**Fix.** Stamps that are over a second from their arrival are tried both ways, and the bag is refused if the tags stay stiller by the time of arrival. A rule on steady lags was tried first. It refused a full queue, and missed an uneven latency.

**Test.** `tests/formats/test_bags_of_a_fleet.py`.
