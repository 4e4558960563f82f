"""A term that is given up before its owner has once seen it count as shared."""

import numpy as np
from msgspec.structs import replace

from driftmap.geometry import GROUPS
from driftmap.model.measurements import Sighting
from tests.engines.clustered.fleet.table import Table
from tests.engines.clustered.fleet.test_mishaps import located


def with_a_tag_moved(m):
    if not (isinstance(m, Sighting) and m.landmark == 2):
        return m
    moved = GROUPS[2].cartesian(np.array(m.value)) + np.array([1.0, 0.0])
    return replace(m, value=GROUPS[2].polar(moved)[0].tolist())


def backlog(seed):
    """Its times show that it is older than the robot's life, so its term is flooded."""
    return [replace(m, t=m.t - 8 * (m.seq < 100)) for m in located(150, seed, spacing_m=4.0)]


def test_every_answer_has_the_robots_own_measurements():
    table = Table({0: backlog(1), 1: []}).rest()
    assert table.total("terms_on_their_way") == 1
    table.kill(0)
    table.reboot(1)
    table.give(1, map(with_a_tag_moved, backlog(2)))
    everything = [[0, len(table.logs[1]) - 1]]
    table.run_shift()
    for _ in range(10):
        table.run_for(1.0)
        assert table.included(1)[1] == everything
    table.restart(0)
    assert table.rest().included(0)[1] == everything
