"""A forward camera loses each tag before it finds the next, so only the map can test the steps between."""

import numpy as np
import pytest
from msgspec.structs import replace

from driftmap.model.measurements import Odometry, Sighting
from driftmap.model.ranges import within
from tests.engines.clustered.fleet.table import Table, demo

TUNNEL = {"mine.layout": "straight", "mine.length_m": 100, "rates.speed_m_s": 3, "rates.closures_per_min": 0}


@pytest.fixture(scope="module")
def log():
    settings = TUNNEL | {"tags.field_of_view_rad": 1.4, "noise.odometry_m": 0.0035, "duration_s": 215}
    return demo(1, seed=1, **settings)[0]


def test_later_passes_leave_no_records(log):
    table = Table({0: log})
    table.run_until(150.0)
    early = table.total("raw_records")
    table.run_until(213.0)
    assert table.total("raw_records") == early
    table.rest().assert_exact()


def steps_in_a_gap(log, from_s, until_s):
    """The seqs of those in the longest."""
    seen = np.unique([m.pose for m in log if isinstance(m, Sighting) and from_s < m.t < until_s])
    first, last = seen[np.diff(seen).argmax() :][:2]
    return [m.seq for m in log if isinstance(m, Odometry) and first < m.to <= last]


def test_wheels_that_spin_between_two_tags_or_at_a_dead_end_are_not_summed(log):
    """The second is only on the way in. A spin on the way out too would cancel it, and no log shows that."""
    gaps = steps_in_a_gap(log, 59, 68), steps_in_a_gap(log, 190, 200)[:15]
    more = {seq: [0.6 / len(gap), 0, 0] for gap in gaps for seq in gap}
    spun = [replace(m, value=np.add(m.value, more[m.seq]).tolist()) if m.seq in more else m for m in log]
    summed = Table({0: spun}).rest().engine(0)._mapper.in_sums()
    assert min(map(len, gaps)) > 10 and not within(summed, np.array([*more])).any()
