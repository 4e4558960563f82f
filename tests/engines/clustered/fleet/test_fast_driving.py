"""Path is summed at a truck's speed as at a walk, on a spiral too."""

import pytest

from driftmap.engines.clustered.contract import Subject
from driftmap.engines.clustered.wire.topics import subject_of
from driftmap.formats import open_source
from tests.engines.clustered.fleet.table import Table, logs_in


@pytest.mark.parametrize(("mine", "speed_m_s"), [("levels", 3), ("levels", 7), ("underfold", 7)])
def test_no_path_on_new_ground_stays_raw(mine, speed_m_s):
    settings = {"rates.speed_m_s": speed_m_s, "rates.closures_per_min": 0, "mine.length_m": 400}
    source = open_source(mine, robots=3, seed=0, overrides=settings | {"duration_s": 240 // speed_m_s})
    table = Table(logs_in(source)).rest()
    table.assert_exact(within_m=0.002)
    assert not [record for record in table.records if subject_of(record.topic) is Subject.PIECE]
