"""Among many robots, one that drives floods few states. Its neighbours get the rest, and pass the last on."""

import pytest

from driftmap.engines.clustered.peers import stating
from driftmap.engines.clustered.wire.topics import STATE_TOPIC
from driftmap.model.source import LinkEvent
from tests.engines.clustered.drives import drive
from tests.engines.clustered.fleet.table import Table, renumbered
from tests.engines.clustered.fleet.test_pose_reports import PRIOR, assert_judged_right, others
from tests.engines.clustered.fleet.test_where_the_others_are import passed_on

DRIVER, NEIGHBOURS, DISTANT = 0, (1, 2, 3), 4


@pytest.fixture(autouse=True)
def as_a_fleet_of_400(monkeypatch):
    monkeypatch.setattr(stating, "FEW_ROBOTS", 0)
    monkeypatch.setattr(stating, "_STATES_PER_S", 0.01)


def linked(pairs):
    logs = {robot: [] for pair in pairs for robot in pair} | {DRIVER: renumbered([PRIOR, *drive(2, 2400)])}
    return Table(logs, [LinkEvent(0.0, *pair, up=True) for pair in pairs])


@pytest.fixture
def table():
    return linked([(a, b) for b in NEIGHBOURS for a in range(b)] + [(NEIGHBOURS[-1], DISTANT)])


def newest_pose(table, robot):
    return others(table, robot)[DRIVER]["id"]


def test_neighbours_hear_of_each_piece_and_distant_robots_of_every_third(table):
    for now_s in range(20, 120, 4):
        table.run_until(now_s)
        assert others(table, NEIGHBOURS[-1])[DRIVER]["age_s"] < 20
        assert others(table, DISTANT)[DRIVER]["age_s"] < 50
    assert sum((x.owner, x.topic) == (DRIVER, STATE_TOPIC) and x.first > 0 for x in table.records) == 3
    assert newest_pose(table.rest(), DISTANT) == 2399
    assert_judged_right(table)


def until_only_neighbours_have_a_report(table):
    table.run_until(52)
    pose = newest_pose(table, NEIGHBOURS[0])
    assert pose > newest_pose(table, DISTANT) + 500
    return pose


@pytest.mark.parametrize("fault", ["dies", "loses its disk"])
def test_every_robot_comes_to_have_the_newest_pose_of_one_that(table, fault):
    pose = until_only_neighbours_have_a_report(table)
    table.wipe(DRIVER, feed_again=False)
    if fault == "loses its disk":
        table.restart(DRIVER)
    table.run_for(15)
    assert newest_pose(table, DISTANT) == pose
    assert len(passed_on(table, DISTANT)) == 1
    table.kill(DRIVER)
    assert_judged_right(table, peers=[DRIVER])


def test_no_robot_is_settled_with_an_earlier_pose_of_one_that_has_lost_its_disk():
    """Its one neighbour has four others with lower ids, which have no report to pass on."""
    table = linked([(robot, 5) for robot in range(5)])
    table.run_until(52)
    assert (pose := newest_pose(table, 5)) > newest_pose(table, DISTANT) + 500
    table.wipe(DRIVER, feed_again=False)
    table.restart(DRIVER)
    listed = set()
    for _ in range(100):
        table.run_for(0.1)
        listed |= {newest_pose(table, DISTANT)} if table.status(DISTANT).state == "settled" else set()
    assert listed == {pose}


def test_what_was_passed_on_is_withdrawn_once_the_robot_has_flooded_a_newer_report(table):
    until_only_neighbours_have_a_report(table)
    table.isolate(DRIVER)
    table.run_for(15)
    assert passed_on(table, DISTANT)
    table.heal()
    assert [passed_on(table.rest(), robot) for robot in table.up] == [[]] * 5
