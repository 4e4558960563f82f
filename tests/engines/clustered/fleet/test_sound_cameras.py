"""Wrong wheels and a biased gyro are not blamed on a sound camera."""

from io import BytesIO
from itertools import takewhile

import numpy as np
import pytest

from driftmap.engines.clustered.path.issued import Issued
from driftmap.engines.clustered.path.store import Store
from driftmap.engines.clustered.sensors.calibrating import pool_at
from driftmap.formats import open_source
from driftmap.geometry import GROUPS
from tests.engines.clustered.fleet.table import Table, renumbered


@pytest.fixture(scope="module")
def deep():
    return open_source("deep", robots=20, seed=83105, overrides={"duration_s": 200})


def logs_of(source, robots, end_s):
    logs = {x: takewhile(lambda m: m.t < end_s, source.measurements(x)) for x in robots}
    return {x: renumbered([m for m in log if getattr(m, "peer", x) in robots]) for x, log in logs.items()}


def test_a_turn_by_the_gyros_bias_lengthens_no_gap_beyond_an_untagged_tunnel(deep):
    log, tags = logs_of(deep, [8], 20)[8], deep.truth().landmarks
    store = Store(GROUPS[3], lambda first, last: log[first : last + 1], BytesIO, [])
    store.add(log)
    [shown] = pool_at(store, Issued(), store.newest).shown
    assert shown.gaps
    for (one, other), length_m, variance in shown.gaps:
        assert abs(length_m - np.linalg.norm(np.subtract(tags[one], tags[other]))) < 3 * variance**0.5


def test_so_the_vehicles_of_that_level_name_no_tag_size(deep):
    table = Table(logs_of(deep, [1, 8, 19], 80)).rest()
    assert not any(table.status(robot).tag_sizes for robot in table.up)
