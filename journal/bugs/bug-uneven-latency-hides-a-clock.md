# An uneven latency hides a detector's wrong clock

**Found by** a tester, a model, with the unchanged programs.

**How it showed.** The tags' stamps are 3 s in the future for 20 s of a 30 s bag, and the detector's latency varies from 0.05 to 0.4 s. `convert` accepts the bag, and 259 of 389 sightings are up to 3.9 m off. With a steady latency it is refused.

**Cause.** `_require_one_clock` in `formats/bags/sightings.py` wants the lag to be steady within 0.25 s, to tell it from a backlog. No backlog explains a stamp in the future.

**Fix.** Stamps that are over a second from their arrival are tried both ways, and the bag is refused if the tags stay stiller by the time of arrival.

**Test.** `tests/formats/test_bags_with_rough_vehicles.py::test_a_fast_clock_shows_behind_an_uneven_latency`.
