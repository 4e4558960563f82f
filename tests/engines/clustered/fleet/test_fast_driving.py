"""Path is summed at a truck's speed as at a walk, on a spiral too."""

import numpy as np
import pytest

from driftmap.engines.clustered.contract import Subject
from driftmap.engines.clustered.wire.topics import subject_of
from driftmap.formats import open_source
from tests.engines.clustered.drives import drive
from tests.engines.clustered.fleet.table import Table, logs_in, renumbered
from tests.engines.clustered.owner import with_prior


@pytest.mark.parametrize(("mine", "speed_m_s"), [("levels", 3), ("levels", 7), ("underfold", 7)])
def test_no_path_on_new_ground_stays_raw(mine, speed_m_s):
    settings = {"rates.speed_m_s": speed_m_s, "rates.closures_per_min": 0, "mine.length_m": 400}
    source = open_source(mine, robots=3, seed=0, overrides=settings | {"duration_s": 240 // speed_m_s})
    table = Table(logs_in(source)).rest()
    table.assert_exact(within_m=0.002)
    assert not [record for record in table.records if subject_of(record.topic) is Subject.PIECE]


def test_a_stand_at_a_face_with_one_tag_in_view_is_summed():
    along_m = np.interp(np.arange(1300), [0, 200, 1100, 1300], [0.0, 28.0, 28.0, 15.0])
    log = [m for m in drive(3, 1300, step_m=0.0, start_m=along_m[:, None]) if getattr(m, "landmark", 0) <= 3]
    table = Table({0: with_prior(3, renumbered(log))}).rest()
    table.assert_exact()
    assert not [record for record in table.records if subject_of(record.topic) is Subject.PIECE]


def test_a_piece_that_is_hinged_until_its_joint_comes_costs_no_other_evidence():
    source = open_source("levels", robots=4, seed=1, overrides={"duration_s": 60, "mine.length_m": 500})
    table, sizes = Table(logs_in(source)), []
    for tenths in range(600, 620, 2):
        table.run_until(tenths / 10)
        sizes.append(sum(last - first + 1 for first, last in table.included(3)[0]))
    assert sizes == sorted(sizes)
