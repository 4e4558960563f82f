# An export follows a dead robot that has a backlog

**Found by** a tester, a model, with the unchanged programs.

**How it showed.** A map rests on a prior that is 3 m off. A vehicle is cut off, drives on for a second, and dies. Three surveys then refute the prior, and the live map is right to 1 cm. But the exported tags are 3 m and up to 131 sigma off, and the two paths are 3 m apart. If the vehicle dies with nothing unshared, the export is right.

**Cause.** `results_in` in `fleet/results.py` takes the robot with the most measurements for the best informed. That one is never told what the others know, and they are not ranked again once they have heard from it.

**Fix.** If the best informed robot is down, the best running one hears from it too. If that moves the map, every robot is placed with both.

**Test.** `tests/fleet/test_export_of_stale_robots.py::test_a_dead_robots_backlog_brings_back_no_refuted_prior`.
