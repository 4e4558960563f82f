"""An engine does no work until it has caught up after a start. A large post must not pile up meanwhile."""

import msgspec
import pytest

from driftmap.engines.clustered import engine
from driftmap.robot import front
from driftmap.virtual.fleet import WALL_START_S
from tests.engines.clustered.fleet.table import Table
from tests.engines.clustered.fleet.test_mishaps import located

AHEAD = 3000


@pytest.fixture(autouse=True)
def small_parts(monkeypatch):
    monkeypatch.setattr(front, "MAX_AHEAD", AHEAD)
    monkeypatch.setattr(front, "_PART", AHEAD // 10)


@pytest.mark.parametrize("is_killed", [False, True])
def test_the_first_answers_do_not_wait_for_the_whole_post(is_killed):
    table, log = Table({0: []}), located(8000, 0)
    table.robot(0).post(msgspec.json.encode(log), WALL_START_S)
    if is_killed:
        table.run_for(0.5)
        table.reboot(0)
    table.run_for(engine.ALONE_S - 0.5)
    assert table.status(0).acknowledged < len(log) / 2
    table.run_for(10.0)
    assert table.included(0) == {0: [[0, len(log) - 1]]}


def test_a_robot_that_drives_is_never_held_back_however_long_it_takes_to_catch_up(monkeypatch):
    monkeypatch.setattr(engine, "ALONE_S", 1e9)
    table = Table({0: (log := located(2000, 0, at_once=False))})
    table.run_for(log[-1].t + 1.0)
    assert table.status(0).acknowledged == len(log) - 1 > 2 * AHEAD
