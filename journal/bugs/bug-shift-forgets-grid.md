# After a further shift, `export --crs` put the map 7,570 km off

**Found by** a later tester, a model.

**Cause.** The grid came from the day's input alone.

**Fix.** It goes on with the fleet.

**Test.** `tests/fleet/test_next_shift.py`. **Cost.** None.
