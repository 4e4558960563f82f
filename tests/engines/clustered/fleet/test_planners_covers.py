"""What a planner is told beside spins, late cameras, closures and loose steps."""

import json

import numpy as np
import pytest
from msgspec.json import encode
from msgspec.structs import replace

from driftmap.model.measurements import Closure, Odometry, PosePrior, Sighting, Survey
from driftmap.robot.queries import JointQuery, Place, RelativeQuery
from tests.engines.clustered.drives import drive, tag_at
from tests.engines.clustered.fleet.table import Table, renumbered
from tests.engines.clustered.fleet.test_calibration import seen_late

PRIOR = PosePrior(seq=0, t=0.0, pose=0, value=[0, 0, 0], sigma=[0.02, 0.02, 0.002])


def open_bug(name):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=f"journal/bugs/bug-{name}.md")


def spun(log, first, steps, metres):
    """The spin rises and falls smoothly."""
    for m in log:
        if isinstance(m, Odometry) and first <= m.to < first + steps:
            more_m = 2 * metres / steps * np.sin(np.pi * (m.to - first + 0.5) / steps) ** 2
            yield replace(m, value=[m.value[0] + float(more_m), *m.value[1:]])
        else:
            yield m


def untagged(poses):
    return [m for m in drive(2, poses) if isinstance(m, Odometry)]


def closure(t, pose, peer_pose, ahead_m):
    value, sigma = [ahead_m, 0, 0], [0.05, 0.05, 0.01]
    return Closure(seq=0, t=t, pose=pose, peer=0, peer_pose=peer_pose, value=value, sigma=sigma)


def test_the_newest_pose_covers_own_closures_that_refute_it():
    log = renumbered([PRIOR, *spun(untagged(200), 120, 40, 1.0)])
    table = Table({0: log}).rest()
    table.pose(0)
    closures = [closure(10.0, a, b, 0.05 * (b - a)) for a in (179, 189, 199) for b in (80, 90, 100)]
    table.robot(0).post(encode(renumbered(log + closures)[len(log) :]), 0.0)
    pose = table.pose(0)
    assert abs(pose.mean[0] - 0.05 * 199) < 5 * pose.covariance[0][0] ** 0.5


def test_relative_covers_the_edges_of_a_spin():
    table = Table({0: renumbered([PRIOR, *spun(drive(2, 500), 390, 10, 1.0)])}).rest()
    for pose in range(388, 405):
        told = json.loads(table.query(0, RelativeQuery(Place(True, pose - 3), Place(True, pose), pose - 3)))
        assert abs(told["mean"][0] - 0.15) < 6 * told["covariance"][0][0] ** 0.5


def test_a_spin_is_covered_at_one_look_a_second():
    log = [m for m in drive(2, 500) if not (isinstance(m, Sighting) and m.pose % 20)]
    poses = Table({0: renumbered([PRIOR, *spun(log, 360, 40, 2.0)])}).rest().engine(0).poses(0, 499, 1)
    poses = poses.where(np.array(poses.frames) == "mine")
    assert (abs(poses.means[:, 0] - 0.05 * poses.ids) / poses.covariances[:, 0, 0] ** 0.5).max() < 6


def test_a_joint_answer_takes_a_cameras_lag_for_one_error():
    surveys = [
        Survey(seq=0, t=0.0, landmark=tag, value=tag_at(2, tag).tolist(), sigma=[0.005] * 2)
        for tag in (0, 4, 8)
    ]
    closures = [closure(pose / 20 + 1, pose, pose + 5, 0.75) for pose in range(20, 480, 12)]
    late = sorted([*seen_late(drive(2, 500, seed=1, step_m=0.15)), *closures], key=lambda m: m.t)
    logs = {0: renumbered([PRIOR, *surveys, *drive(2, 500, step_m=0.15)]), 1: renumbered(late)}
    ids = tuple(range(200, 400, 2))
    told = json.loads(Table(logs).rest().query(1, JointQuery((), ids)))
    errors_m = np.array(told["pose_means"])[:, 0] - 0.15 * np.array(ids)
    along = np.array(told["covariance"])[::3, ::3]
    if (errors_m**2 > 25 * along.diagonal()).any():
        pytest.fail("the lag is not even covered pose by pose")
    assert abs(errors_m.mean()) < 5 * along.mean() ** 0.5


def test_one_step_with_an_unmeasured_axis_leaves_a_peers_tags_sharp():
    for step in (99, 150, *range(10, 200, 20)):  # Rounding decides which of them show it.
        log = [replace(PRIOR, value=[0, 50, 1.9]), *untagged(200)]
        log[step] = replace(log[step], sigma=[1e9, 0.002, 0.0005])
        table = Table({0: renumbered(log), 1: renumbered([PRIOR, *drive(2, 200)])})
        table.run_shift()
        settled_s = table.settle(30.0)
        assert table.snapshot(1).landmarks.covariances.max() < 0.1**2
        assert settled_s is not None
