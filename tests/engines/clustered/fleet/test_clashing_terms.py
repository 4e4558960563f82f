"""A tag has moved, and the term that says so is flooded by an owner that dies before it can know."""

import numpy as np
import pytest
from msgspec.structs import replace

from driftmap.engines.clustered.wire.terms import CHANNEL
from tests.engines.clustered import drives
from tests.engines.clustered.fleet.contact import lost
from tests.engines.clustered.fleet.table import Table
from tests.engines.clustered.fleet.test_mishaps import located


def test_its_two_places_are_not_believed_as_one(monkeypatch):
    first, tag_at = located(1200, 0, at_once=False), drives.tag_at
    monkeypatch.setattr(
        drives, "tag_at", lambda dim, tag, gap: tag_at(dim, tag, gap) + np.eye(2)[0] * (tag == 6)
    )
    second = [replace(m, t=m.t + 30) for m in located(1200, 1, at_once=False)]
    table = Table({0: first, 1: second, 2: located(500, 2, at_once=False)})
    table.isolate(0)
    table.at(55.0, lambda: setattr(table, "loses", lambda letter: letter.channel == CHANNEL))
    table.run_until(120.0)
    assert table.status(1).engine["terms_on_their_way"]
    table.kill(1)
    table.heal()
    table.run_for(10.0)
    for robot in table.rest().up:
        tags = table.snapshot(robot).landmarks
        assert 6 in tags.disputed or abs(tags.means[6] - tag_at(2, 6)).max() < 0.15


@pytest.mark.parametrize("moved", [6, 7])
def test_a_dead_robots_path_stays_though_a_tag_in_it_has_moved_since(moved, monkeypatch):
    """Robot 0's terms were for a sum of robot 2's, which had just gone out of range."""
    logs, tag_at = {0: located(1160, 0), 1: []}, drives.tag_at
    monkeypatch.setattr(drives, "tag_at", lambda dim, tag, gap: tag_at(dim, tag, gap) + 1.4 * (tag == moved))
    logs[2] = located(1600, 2)
    early = {
        robot: sum(getattr(m, "pose", getattr(m, "to", 0)) < 500 for m in logs[robot]) for robot in (0, 2)
    }
    table = Table({0: [], 1: [], 2: logs[2][: early[2]]}).rest()
    table.give(0, logs[0][: early[0]])
    table.rest().isolate(2)
    table.give(0, logs[0][early[0] :])
    table.run_for(10.0)
    before = table.rest().snapshot(1)
    table.kill(0)
    table.give(2, logs[2][early[2] :])
    table.rest().heal()
    table.run_for(5.0)
    after = table.rest().snapshot(1)
    assert (lost(before, after), after.landmarks.disputed.tolist()) == ({}, [moved])
    table.assert_right()
