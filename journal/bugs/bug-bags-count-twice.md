# A drive that was given twice counted twice, and a bundle passed for its tag

**Found by** a tester, a model, with made-up bags.

**How it showed.** `a.bag` with its `a.orig.bag` gave a sigma of 20.2 mm for 28.6. A tag and a bundle that held it were one landmark in two places. Two bags that overlapped lost their timing beside a third.

**Cause.** Bags were compared by their paths, a bundle always took its lowest number, and overlap was all or nothing.

**Fix.** `together.py` compares bags by their readings, and decides on bundles and timing for the whole fleet. Equal odometry alone is no proof where there are detections, since simulated robots may have it.

**Tests.** `test_a_drive_that_is_given_twice_is_refused`, the company `detected_twice_and_in_bundles`, and `test_bags_that_overlap_keep_their_timing_beside_one_that_does_not`.
