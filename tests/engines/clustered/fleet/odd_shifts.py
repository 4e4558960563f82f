"""Plays odd logs to whole robots in virtual time, through a restart, and asks every kind of question."""

import json

import msgspec

from driftmap.robot.errors import Refusal
from driftmap.robot.pose_codec import PackedPosesQuery
from driftmap.robot.queries import (
    FixQuery,
    JointQuery,
    MapQuery,
    NearbyQuery,
    Place,
    PosesQuery,
    RelativeQuery,
    RobotsQuery,
    SnapshotQuery,
)
from driftmap.virtual.fleet import WALL_START_S
from tests.engines.clustered.fleet.odd_logs import odd_logs
from tests.engines.clustered.fleet.table import Table


def play(seed, table_type=Table):
    """It raises whatever a robot does. Some seeds post all at once, some ask early, and some restart."""
    logs = odd_logs(seed)
    table = table_type({robot: [] for robot in logs})
    for robot, log in logs.items():
        post(table, robot, log.measurements[: log.driven if seed % 2 else None])
    table.run_for(1.0)
    ask_everything(table, [0] if seed % 3 == 0 else [])
    table.run_for(6.0)
    for robot, log in logs.items():
        post(table, robot, log.measurements)
    table.run_for(8.0)
    ask_everything(table, table.up)
    if seed % 3 == 1:
        table.reboot(0, notes={} if seed % 4 < 2 else None)
        table.run_for(8.0)
        ask_everything(table, [0])
    return table


def post(table, robot, log):
    """At once, whatever its times are."""
    wall_s = WALL_START_S + table.now_s
    assert table.robot(robot).post(msgspec.json.encode(log), wall_s) == len(log) - 1
    table.resume(robot)  # That wakes it.


def ask_everything(table, robots):
    for robot in robots:
        newest = table.status(robot).newest_pose
        if newest is not None and json.loads(table.query(robot, PosesQuery(newest)))["poses"]:
            pose = table.pose(robot)
            assert b"null" not in msgspec.json.encode([pose.mean, pose.covariance])  # As a NaN is written.
        for query in SnapshotQuery(), MapQuery(), PosesQuery(), PackedPosesQuery(), FixQuery():
            table.query(robot, query)
        assert b"null" not in table.query(robot, RobotsQuery()).partition(b'"robots"')[2]
        for query in () if newest is None else _of_planners(newest):
            try:
                table.query(robot, query)
            except Refusal as refusal:  # A tag may be unseen, or in another frame.
                assert refusal.status == 404


def _of_planners(newest):
    pose, tag = Place(True, newest), Place(False, 1)
    return [
        NearbyQuery(newest, 20.0),
        JointQuery((1, 2), (newest,)),
        JointQuery((0, 3), (), newest),
        RelativeQuery(pose, tag, newest),
    ]
