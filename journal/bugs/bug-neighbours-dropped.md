# A robot with over 64 neighbours dropped the rest

**Found by** a tester, a model.

**How it showed.** With 71 robots that hear only one hub, all said "settled", and each named 64 or 65 peers. Closures with the others would wait for ever.

**Cause.** A list of links was cut off at 64, and a link counts only if both ends list it. A crowd keeps fewer sessions than that, but not with robots that have no other way.

**Fix.** Lists have no limit, and the table of routes widens to the longest.

**Cost.** None below 64.

**Test.** The first in `tests/engines/clustered/fleet/test_neighbours.py`.
