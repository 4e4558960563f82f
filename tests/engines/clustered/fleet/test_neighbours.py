"""A robot's "settled" speaks for every neighbour that it has, however many, slow or newly met."""

from driftmap.model.source import LinkEvent
from tests.engines.clustered.fleet.table import Table
from tests.engines.clustered.fleet.test_mishaps import closure, located


def test_a_hub_joins_seventy_robots_that_hear_nobody_else():
    robots = range(71)
    logs = {robot: located(40, robot) if robot in (1, 70) else [] for robot in robots}
    table = Table(logs, [LinkEvent(0.0, 0, robot, up=True) for robot in robots[1:]])
    table.run_for(12.0)
    assert {len(table.status(robot).peers) for robot in robots} == {70}


def test_a_robot_back_from_a_split_is_not_settled_on_what_its_peer_said_before():
    log = located(600, 1)
    table = Table({0: located(100, 0), 1: log[:300]}, [LinkEvent(0.0, 0, 1, up=True, delay=1.5)])
    table.run_for(30.0)
    table.isolate(0)
    table.give(1, log[300:])
    table.run_for(60.0)
    table.heal()
    while not ((status := table.status(0)).peers and status.settled):
        table.run_for(0.05)
    assert table.included(0)[1] == [[0, len(log) - 1]]


def test_links_that_take_six_seconds_only_cost_time():
    links = [LinkEvent(0.0, robot, robot + 1, up=True, delay=6.0) for robot in range(2)]
    table = Table({robot: located(300, robot) for robot in range(3)}, links)
    table.give(0, [closure(100, 2, 100, [0, 0, 0])])
    table.run_for(150.0)
    assert table.settled
    table.assert_exact()
