"""A robot has heard that records were replaced, but not by what, and their owner is dead."""

import pytest
from msgspec.structs import replace

from driftmap.model.source import LinkEvent
from tests.engines.clustered.fleet.contact import lost
from tests.engines.clustered.fleet.table import Table
from tests.engines.clustered.fleet.test_mishaps import closure, located
from tests.engines.clustered.fleet.test_settled import untagged


def with_holes():
    """Robot 1 has robot 0's old records, and robot 2 some of the new ones. They have not met."""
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
    return table


@pytest.mark.parametrize("is_driving", [False, True])
def test_it_gets_the_old_ones_from_a_neighbour_that_still_has_them(is_driving):
    table = with_holes()
    if is_driving:
        priors = [
            replace(located(2, seed)[0], t=table.now_s + seed, value=[seed / 1e4, 0, 0]) for seed in range(40)
        ]
        table.give(1, priors)
    table.heal(1)
    table.run_for(20.0)
    assert 0 not in lost(table.snapshot(1), table.snapshot(2))


@pytest.mark.parametrize("kbps", [5, 100])
def test_it_is_not_settled_beside_that_neighbour_until_it_has_them(kbps):
    table = with_holes()
    table.run_for(10.0)
    table.set_link(LinkEvent(table.now_s, 1, 2, up=True, kbps=kbps))
    table.heal(1)
    verdicts = []
    for _ in range(300):
        table.run_for(0.1)
        if (status := table.status(2)).settled and status.peers:
            verdicts.append(lost(table.snapshot(1), table.snapshot(2)))
    assert verdicts
    assert not any(verdicts)
