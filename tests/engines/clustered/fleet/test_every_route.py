"""After each post, every route that gives the newest pose is held against a full solve."""

import json
from itertools import groupby

import msgspec
import numpy as np
import pytest
from scipy.linalg import eigvalsh

from driftmap.geometry import GROUPS
from driftmap.model.beliefs import local_frame_name
from driftmap.robot.errors import Refusal
from driftmap.robot.queries import JointQuery, PosesQuery
from tests.engines.clustered.fleet.mixed_logs import HZ, healthy_log, mixed_logs
from tests.engines.clustered.fleet.table import Table

FIELDS = "id", "t", "frame", "mean", "covariance"


def turns(logs, poses_at_once=4):
    """Posts robot 0's log a few poses at a time, and its peer's in two bursts, each of which it then shares.

    Yields after each post, and again once the radio and the engines have had their turn.
    """
    table = Table({robot: [] for robot in logs})
    table.run_for(4.0)
    for turn, batch in groupby(logs[0], key=lambda m: round(m.t * HZ) // poses_at_once):
        post(table, 0, list(batch))
        if 1 in logs and turn in (0, 8):
            post(table, 1, [m for m in logs[1] if turn or m.t < 1.5])
        yield table
        table.run_for(2 * poses_at_once / HZ)
        yield table


def post(table, robot, batch):
    table.robot(robot).post(msgspec.json.encode(batch), table.now_s)
    table.resume(robot)


def quick_pose(table):
    try:
        pose = msgspec.to_builtins(table.pose(0))
    except Refusal as refusal:
        assert refusal.status == 404
        return None
    return {name: pose[name] for name in FIELDS}


def faults_against(full, given):
    """Those of one route's answer, beside the full solve's."""
    if not (full and given):
        return [] if full == given else ["only one gives a pose"]
    if (given["id"], given["frame"]) != (full["id"], full["frame"]):
        return [f"pose {given['id']} in {given['frame']}, not {full['id']} in {full['frame']}"]
    if given["frame"] == local_frame_name(0, given["id"]):
        return []
    group, mean = GROUPS[2 if len(full["mean"]) == 3 else 3], np.array(given["mean"])
    gap = group.along_frame_axes(mean) @ group.difference(mean, np.array(full["mean"]))
    sigmas = (gap @ np.linalg.solve(given["covariance"], gap)) ** 0.5
    ratio = eigvalsh(full["covariance"], given["covariance"]).max() ** -0.5
    return [f"{sigmas:.1f} sigma off"] * int(sigmas > 4) + [f"{ratio:.2f} of the sigma"] * int(
        ratio < 1 / 1.05
    )


def faults_in(seed):
    by_version = {}
    for table in turns(mixed_logs(seed)):
        front = table.robot(0).front
        pose, newest = quick_pose(table), front.newest_pose
        full = next(iter(json.loads(table.query(0, PosesQuery(newest)))["poses"]), None)
        yield from (f"pose {newest}: {fault}" for fault in faults_against(full, pose))
        if full and not table.engine(0).provenance().conflicts:  # It covers each rival's very move instead.
            joint = json.loads(table.query(0, JointQuery((), (newest,))))
            joint |= {"id": newest, "mean": joint["pose_means"][0]}
            yield from (f"joint {newest}: {fault}" for fault in faults_against(full, joint))
        for answers in (pose, full), (quick_pose(table), full):
            answers += (front.pulse(0.0).settled,)
            if by_version.setdefault(front.belief_version, answers) != answers:
                yield f"an answer changed under one version at pose {newest}"


@pytest.mark.parametrize("seed", range(6))
def test_every_route_agrees_with_a_full_solve(seed):
    assert list(faults_in(seed)) == []


@pytest.mark.parametrize(("dim", "manner"), [(2, {}), (2, {"keyframe": 10}), (3, {"late": 10})])
def test_a_healthy_vehicles_calls_seldom_wait(dim, manner):
    waits = []
    for table in turns({0: healthy_log(dim, dim, 200, **manner)}, poses_at_once=1):
        waits.append(table.robot(0).front.reckoned() is None)
        assert table.pose(0).frame == "mine"
    assert sum(waits[HZ:]) <= 3
