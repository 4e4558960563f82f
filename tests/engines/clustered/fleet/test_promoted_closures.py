"""Promoted closures beside agreed ones."""

from functools import cache
from itertools import takewhile

import pytest
from msgspec.structs import replace

from driftmap.formats import open_source
from driftmap.model.measurements import Closure, Odometry, PosePrior, Sighting
from tests.engines.clustered.fleet.table import Table, renumbered

TURN = range(10_000, 11_000)


@cache
def turning_together():
    """Two robots of the main job turn at a dead end with one tag in view, among 30 closures."""
    source, logs = open_source("underfold", seed=731), {}
    for robot, peer in (288, 12), (12, 288):
        log = list(takewhile(lambda m: m.t < TURN.stop / 20 + 1, source.measurements(robot)))
        start = source.truth([robot]).poses[robot][TURN.start]
        logs[robot] = [
            PosePrior(seq=0, t=0.0, pose=TURN.start, value=start, sigma=[0.02, 0.02, 0.002]),
            *(replace(m, t=m.t - TURN.start / 20) for m in log if is_in_the_turn(m, peer)),
        ]
    return {robot: renumbered(log) for robot, log in logs.items()}


def is_in_the_turn(m, peer):
    if isinstance(m, Odometry):
        return m.from_ in TURN and m.to in TURN
    if isinstance(m, Closure):
        return m.peer == peer and m.pose in TURN and m.peer_pose in TURN
    return isinstance(m, Sighting) and m.pose in TURN


@pytest.mark.parametrize(("scale", "promoted"), [(1.0, range(1)), (0.55, range(1, 15))])
def test_poses_are_right_where_some_closures_are_promoted_and_others_agreed(scale, promoted):
    logs = {
        robot: [replace(m, sigma=[scale * x for x in m.sigma]) if isinstance(m, Closure) else m for m in log]
        for robot, log in turning_together().items()
    }
    table = Table(logs).rest()
    assert table.total("closures_promoted") in promoted
    table.assert_exact(within_rad=2e-4)


def test_agreed_closures_feel_the_pull_of_trusted_ones():
    logs = {
        robot: [replace(m, trusted=m.pose % 3 == 2) if isinstance(m, Closure) else m for m in log]
        for robot, log in turning_together().items()
    }
    Table(logs).rest().assert_exact(within_rad=2e-4)


@pytest.mark.parametrize("robot", [12, 288])
def test_that_pull_is_agreed_again_after_lost_notes(robot):
    table = Table(turning_together()).rest()
    table.reboot(robot, notes={})
    table.rest().assert_exact(within_rad=2e-4)
