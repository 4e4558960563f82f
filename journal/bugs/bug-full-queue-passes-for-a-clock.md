# A detector's full queue passes for another clock

**Found by** a tester, a model, with the unchanged programs.

**How it showed.** A latency that grew to 1.5 s and stayed there got a sound bag refused. The advice, `clock=log`, put sightings 2.1 m off. The code before the last fix read the bag exactly.

**Cause.** `_require_one_clock` takes any steady lag for a clock, and a bounded queue that is full has one too.

**Fix.** Stamps that are over a second from their arrival are tried both ways, and the bag is refused if the tags stay stiller by the time of arrival.

**Test.** `test_a_detector_whose_queue_fills_is_read`.
