# An old fleet on a 3D g2o file could not resume, and forgot its tags' ids

**Found by** a tester, a model, on real processes. `up` again was refused, with the changelog's setting and without it. Under `--from` the next day's tags took other tags' ids: six were missing, and one was 24 m off.

**Cause.** The kept file was read with today's defaults, and so was no longer what the robots had been fed. Its table of ids was dropped along with it.

**Fix.** An earlier release's file is read with whichever of the three old defaults the logs bear out. The table of ids is kept even if none does.

**Test.** `tests/fleet/test_old_g2o_fleets.py`.
