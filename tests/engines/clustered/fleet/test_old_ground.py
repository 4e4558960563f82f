"""What a robot holds should stop growing once no ground is new."""

from driftmap.formats import open_source
from tests.engines.clustered.fleet.table import Table, logs_in
from tests.open_bugs import open_bug


@open_bug("raw records grow", "the few that lie beside a prior stay raw")
def test_tight_closures_on_old_ground_leave_no_raw_records():
    settings = {"duration_s": 240, "mine.length_m": 60}
    table = Table(logs_in(open_source("tight-closures", robots=2, seed=12, overrides=settings)))
    table.run_for(120.0)
    half_way = table.status(0).engine["raw_records"]
    table.run_shift()
    assert table.status(0).engine["raw_records"] < 1.25 * half_way, "raw records grow"


def test_a_crowd_that_holds_its_poses_better_than_the_tags_do_comes_to_rest():
    """At a blind end, among pins. The rounds of drags must not overshoot there."""
    settings = {"duration_s": 240, "mine.length_m": 60}
    table = Table(logs_in(open_source("tight-closures", robots=2, seed=12, overrides=settings))).rest()
    assert 0 < table.total("closures_promoted") < 40
    table.assert_exact(within_m=0.005, within_rad=5e-4)
