"""False sightings at no tag's spot, which only the whole fleet can judge, cost no more than themselves."""

from msgspec.structs import replace

from driftmap.formats import open_source
from driftmap.model.measurements import Sighting
from tests.engines.clustered.fleet.table import Table, logs_in


def test_a_tag_that_two_false_sightings_contest_leaves_the_ground_around_them_firm():
    settings = {"duration_s": 70, "mine.length_m": 2000, "rates.closures_per_min": 0}
    logs = logs_in(open_source("underfold", robots=2, seed=1, overrides=settings))
    clean = Table(logs).rest().total("raw_records")
    for log in logs.values():
        m = next(m for m in log if isinstance(m, Sighting) and m.t > 2)
        log[m.seq] = replace(m, landmark=99_999, value=[4.0, 3.0])
    table = Table(logs).rest()
    table.assert_right()
    assert len(table.snapshot(0).evidence.rejected) == 1
    assert table.total("raw_records") <= clean + 2 * 2 * 2  # Each holds both sightings, and their pins.
