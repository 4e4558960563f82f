"""Many sharp closures on a few metres of two paths, on which belief propagation is slow to agree."""

from tests.engines.clustered.fleet.table import Table, demo

SHARP = {"mine.length_m": 40, "mine.tunnel_m": 40, "duration_s": 30, "rates.poses_per_s": 10}
SHARP |= {"rates.closures_per_min": 120, "noise.closure_rad": 0.0007}


def test_robots_stop_writing_about_closures_that_are_flooded():
    table = Table(demo(2, 1, dimension=3, **SHARP))
    table.run_shift()
    table.run_for(25.0)
    sent = len(table.letters)
    table.run_for(30.0)
    assert len(table.letters) == sent and table.settled
    table.assert_exact()
