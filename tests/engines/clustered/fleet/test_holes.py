"""A robot has heard that records were replaced, but not by what, and their owner is dead."""

import pytest
from msgspec.structs import replace

from driftmap.model.source import LinkEvent
from tests.engines.clustered.fleet.contact import lost
from tests.engines.clustered.fleet.table import Table
from tests.engines.clustered.fleet.test_mishaps import closure, located
from tests.engines.clustered.fleet.test_settled import untagged

IN_MID_SHIFT = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="neighbours compare what they hold only when nothing is new"
)


@pytest.mark.parametrize("is_driving", [False, pytest.param(True, marks=IN_MID_SHIFT)])
def test_it_gets_the_old_ones_from_a_neighbour_that_still_has_them(is_driving):
    table = Table({0: untagged(3000, 0), 1: [], 2: []})
    table.isolate(2)
    table.rest().isolate(1)
    table.give(0, [closure(pose, 0, pose + 150, [7.5, 0, 0]) for pose in range(30, 1400, 70)])
    table.rest().heal()
    table.isolate(1)
    table.set_link(LinkEvent(table.now_s, 0, 2, up=True, kbps=5))
    while not table.status(2).engine.get("raw_records", 0) > 10:
        table.run_for(0.02)
    table.kill(0)
    table.isolate(0)
    if is_driving:
        priors = [
            replace(located(2, seed)[0], t=table.now_s + seed, value=[seed / 1e4, 0, 0]) for seed in range(40)
        ]
        table.give(1, priors)
    table.heal(1)
    table.run_for(20.0)
    assert 0 not in lost(table.snapshot(1), table.snapshot(2))
