"""What a robot does in its first moments on an old disk."""

from contextlib import suppress

import pytest

from driftmap.audit.auditor import Auditor
from driftmap.model.source import LinkEvent
from driftmap.robot.errors import Refusal
from tests.engines.clustered.fleet.contact import lost
from tests.engines.clustered.fleet.table import Table, renumbered
from tests.engines.clustered.fleet.test_mishaps import closure, located


def test_a_robot_on_an_old_disk_catches_up_before_it_answers():
    table = Table({robot: located(900, robot, at_once=False) for robot in range(2)})
    table.run_until(10.0)
    disk = table.backup(0)
    before = table.rest().snapshot(0)
    table.restore(0, disk)
    table.restart(0)
    front = table.robot(0).front
    while front.is_listening(table.now_s) or front.is_fetching_map:
        assert not front.is_fetching_map  # Only an empty disk may answer 503.
        table.run_for(0.1)
    assert 1 not in lost(before, table.snapshot(0))


@pytest.mark.parametrize("trouble", ["none", "alone", "one way"])
def test_the_wait_after_a_start_is_short_if_nothing_is_to_come(trouble):
    table = Table({robot: located(300, robot) for robot in range(2)}).rest()
    if trouble != "none":
        table.isolate(0) if trouble == "alone" else table.cut(0, 1)
    table.reboot(0)
    table.run_for({"none": 2.0, "alone": 1.0, "one way": 3.6}[trouble])
    front = table.robot(0).front
    assert not front.is_listening(table.now_s) and not front.is_fetching_map


def wiped_behind_a_thin_link():
    """Robot 1 has mapped where it is, and robot 2 has far more raw path than the link carries in 5 s."""
    logs = {0: located(20, 0), 1: located(600, 1), 2: located(6000, 2, reach_m=0.0)}
    logs[2] += [closure(pose, 2, pose + 1, [0.05, 0, 0]) for pose in range(0, 5900, 20)]
    links = [LinkEvent(0.0, 0, 1, up=True), LinkEvent(0.0, 1, 2, up=True)]
    table = Table({robot: renumbered(log) for robot, log in logs.items()}, links).rest()
    table.set_link(LinkEvent(table.now_s, 0, 1, up=True, kbps=20))
    table.wipe(0)
    table.restart(0)
    return table, table.robot(0).front


def test_a_wiped_robot_answers_for_its_surroundings_while_it_fetches_the_rest():
    table, front = wiped_behind_a_thin_link()
    table.run_for(1.0)
    assert not front.may_answer(table.now_s, of_whole_map=False)
    table.run_for(3.5)
    assert front.may_answer(table.now_s, of_whole_map=False)
    assert table.engine(0).landmarks_from(0, 1000.0).ids.tolist() == table.engine(1).landmarks().ids.tolist()
    own = Auditor(table.logs.get).examine(table.snapshot(0))
    assert own.compared and own.near and 1 <= own.smallest_ratio <= own.median_ratio < 1.1
    with pytest.raises(Refusal, match="fetching the map"):
        front.may_answer(table.now_s, of_whole_map=True)


@pytest.mark.parametrize("kbps", [20, 1000])
def test_a_newcomer_gives_no_map_until_it_has_its_neighbours(kbps):
    logs = {0: [], 1: renumbered(located(1500, 1, reach_m=0.0)), 2: renumbered(located(600, 2))}
    table = Table(logs, [LinkEvent(0.0, 1, 2, up=True)])
    table.wipe(0)
    table.rest().set_link(LinkEvent(table.now_s, 0, 1, up=True, kbps=kbps))
    table.restart(0)
    for _ in range(6000):
        table.run_for(0.01)
        with suppress(Refusal):
            if table.robot(0).front.may_answer(table.now_s, of_whole_map=True):
                assert table.included(0) == table.included(1)
                return
    pytest.fail("it never gave the map")


def test_but_it_has_lost_no_disk_so_it_never_refuses_and_its_callers_wait_8_s_at_most(monkeypatch):
    table = Table({robot: located(200, robot, at_once=False) for robot in range(2)})
    front = table.robot(0).front
    monkeypatch.setattr(front.exchange, "homecoming", lambda: "joining")  # As while neighbours keep ahead.
    answers = []
    for _ in range(81):
        table.run_for(0.1)
        answers.append(front.may_answer(table.now_s, of_whole_map=True))
    assert answers[-1] and not answers[0]


def test_once_it_has_given_the_map_it_never_refuses_it():
    table, front = wiped_behind_a_thin_link()
    table.run_for(1.5)
    assert front.is_fetching_map
    table.pause(1)
    while front.is_fetching_map:
        table.run_for(0.1)
    assert front.exchange.homecoming() == "interrupted" and front.may_answer(table.now_s, of_whole_map=True)
    table.resume(1)
    stages = set()
    for _ in range(100):
        table.run_for(0.1)
        if front.may_answer(table.now_s, of_whole_map=True):
            stages.add(front.exchange.homecoming())
    assert "fetching" in stages
