"""After each post, every route that gives the newest pose is held against a full solve."""

import json
from itertools import groupby

import msgspec
import numpy as np
import pytest
from scipy.linalg import eigvalsh

from driftmap.exchange import Exchange
from driftmap.geometry import GROUPS
from driftmap.model.beliefs import local_frame_name
from driftmap.model.measurements import Odometry, Sighting
from driftmap.robot.errors import Refusal
from driftmap.robot.queries import JointQuery, PosesQuery, RobotsQuery
from tests.engines.clustered.drives import drive
from tests.engines.clustered.fleet.mixed_logs import HZ, healthy_log, mixed_logs
from tests.engines.clustered.fleet.table import Table, renumbered
from tests.engines.clustered.fleet.test_planners_covers import PRIOR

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


def joint_pose(table, pose):
    joint = json.loads(table.query(0, JointQuery((), (pose,))))
    return joint | {"id": pose, "mean": joint["pose_means"][0]}


def faults_in(seed):
    by_version = {}
    for table in turns(mixed_logs(seed)):
        front = table.robot(0).front
        pose, newest = quick_pose(table), front.newest_pose
        full = next(iter(json.loads(table.query(0, PosesQuery(newest)))["poses"]), None)
        yield from (f"pose {newest}: {fault}" for fault in faults_against(full, pose))
        if full:
            yield from (f"joint {newest}: {x}" for x in faults_against(full, joint_pose(table, newest)))
        for answers in (pose, full), (quick_pose(table), full):
            answers += (front.pulse(0.0).settled,)
            if by_version.setdefault(front.belief_version, answers) != answers:
                yield f"an answer changed under one version at pose {newest}"
    table.run_for(15.0)
    [heard] = json.loads(table.query(1, RobotsQuery()))["robots"]
    [own] = json.loads(table.query(0, PosesQuery(heard["id"], heard["id"])))["poses"]
    yield from (f"robots: {fault}" for fault in faults_against(own, heard))


@pytest.mark.parametrize("seed", range(6))
def test_every_route_agrees_with_a_full_solve(seed):
    assert list(faults_in(seed)) == []


@pytest.mark.parametrize(
    ("dim", "manner"),
    [(2, {}), (2, {"keyframe": 10}), (3, {"late": 10}), (3, {"has_prior": False})],
)
def test_a_healthy_vehicles_calls_seldom_wait(dim, manner):
    waits = []
    for table in turns({0: healthy_log(dim, dim, 200, **manner)}, poses_at_once=1):
        waits.append(table.robot(0).front.reckoned() is None)
        assert table.pose(0).frame == ("mine" if manner.get("has_prior", True) else "robot:0:0")
    assert sum(waits[HZ:]) <= 3


def test_nor_do_steps_whose_length_varies_with_their_time():
    for table in turns({0: healthy_log(2, 2, 100, jitter=0.2)}, poses_at_once=1):
        assert table.status(0).newest_pose < 3 or table.robot(0).front.reckoned()
        table.pose(0)


def test_a_misread_tag_widens_nothing():
    log = healthy_log(0, 2, 60)
    for sighting in [m for m in log if isinstance(m, Sighting)][60::40]:
        sighting.landmark = (sighting.landmark + 1) % 3
    assert max(table.pose(0).covariance[0][0] for table in turns({0: log})) < 0.05**2


def test_a_reckoned_pose_covers_the_gyro_bias_that_the_robot_has_found():
    log = [m for m in drive(2, 1000, step_m=0.15) if isinstance(m, Odometry) or m.t < 25]
    for step in (m for m in log if isinstance(m, Odometry)):
        step.value[2] += float(np.radians(1.0) / HZ)
    log = renumbered([PRIOR, *log])
    table = Table({0: [m for m in log if m.t < 25]}).rest()
    table.pose(0)
    post(table, 0, log)
    pose = table.pose(0)
    assert pose.reckoned_s == pytest.approx(25)
    assert abs(pose.mean[1]) < 2 * pose.covariance[1][1] ** 0.5


def test_a_caller_that_was_away_gets_the_wheel_error_that_tags_have_shown_since():
    log = [m for m in drive(2, 1550, step_m=0.15) if isinstance(m, Odometry) or m.t > 50]
    for step in (m for m in log if isinstance(m, Odometry)):
        step.value[0] *= 1.01
    log = renumbered([PRIOR, *log])
    table = Table({0: [m for m in log if m.t < 50]}).rest()
    table.pose(0)
    post(table, 0, log)
    pose = quick_pose(table)
    assert faults_against(json.loads(table.query(0, PosesQuery(1549)))["poses"][0], pose) == []


def test_once_late_sightings_show_a_spin_the_steps_since_are_covered_too():
    log = healthy_log(0, 2, 96, late=10)
    truth = Table({0: log}).rest().engine(0).poses(0, 95, 1).means
    for step in (m for m in log if isinstance(m, Odometry) and 60 <= m.to < 80):
        step.value[0] += 0.1
    for table in turns({0: log}, poses_at_once=2):
        if (pose := table.pose(0)).id >= 72 and pose.frame == "mine":
            assert abs(pose.mean[0] - truth[pose.id, 0]) < 5 * pose.covariance[0][0] ** 0.5, pose.id
    assert pose.frame == "mine"


def test_so_they_are_if_one_of_few_sightings_shows_it_and_is_rejected():
    log = [
        m for m in drive(2, 160) if isinstance(m, Odometry) or m.pose < 90 or (m.pose, m.landmark) == (112, 1)
    ]
    for step in (m for m in log if isinstance(m, Odometry) and m.to >= 100):
        step.value[0] += 0.1
    for table in turns({0: renumbered([PRIOR, *log])}):
        if (pose := table.pose(0)).id >= 112 and pose.frame == "mine":
            assert abs(pose.mean[0] - pose.t) < 5 * pose.covariance[0][0] ** 0.5, pose.id


def test_and_whichever_few_sightings_there_are():
    rng = np.random.default_rng(4)
    log = [m for m in drive(2, 280, spacing_m=6) if isinstance(m, Odometry) or rng.random() < 0.03]
    for step in (m for m in log if isinstance(m, Odometry) and m.to >= 200):
        step.value[0] += 0.1
    post(table := Table({0: []}), 0, [m for m in renumbered([PRIOR, *log]) if m.t <= 12.5])
    pose = table.pose(0)
    assert len(table.engine(0).evidence().rejected)
    assert abs(pose.mean[0] - pose.t) < 6 * pose.covariance[0][0] ** 0.5, "the truth is missed"


def test_the_version_changes_when_only_the_exchange_unsettles_a_robot(monkeypatch):
    table = Table({0: healthy_log(0, 2, 20)}).rest()
    before = table.status(0)
    monkeypatch.setattr(Exchange, "behind", True)
    table.robot(0).front.poll(table.now_s)
    after = table.status(0)
    assert (before.settled, after.settled) == (True, False)
    assert before.belief_version != after.belief_version
