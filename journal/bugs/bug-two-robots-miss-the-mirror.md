# Two robots with ranges alone kept the wrong mirror image

**Found by** a tester, a model, on real processes.

**How it showed.** Every beacon was on the wrong side, 5 m and up to 153 sigma off.

**Cause.** The two paths bend to suit either side. So no beacon tied by itself, and only those that did were flipped together. Once that was mended, poses still missed by 13 or 14 sigma in 2 of 12 drives, since only beacons were covered.

**Fix.** All beacons are flipped together first, and later all those before or beyond each point of the path. Poses cover every minimum that ties and moves them beyond their gate.

**Tests.** `test_two_robots_with_ranges_alone_cover_the_mirror_image`.
