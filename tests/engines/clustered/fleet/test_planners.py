"""Planners' answers come from the same belief as the map: they cover its conflicts, and know its hinges."""

import json

import numpy as np
import pytest
from msgspec.structs import replace

from driftmap.geometry import GROUPS
from driftmap.model.measurements import Odometry, PosePrior, Sighting
from driftmap.robot.queries import JointQuery, NearbyQuery, Place, RelativeQuery
from tests.engines.clustered.drives import drive, tag_at
from tests.engines.clustered.fleet.table import Table, renumbered

INSIDE = {2: 5.99, 3: 7.81}  # The χ² of a 95% ellipse.


def with_prior(dim, log, error=0.0):
    group = GROUPS[dim]
    value, sigma = group.exp(np.zeros(group.dof) + error), [0.02] * dim + [0.002] * (group.dof - dim)
    return renumbered([PosePrior(seq=0, t=0.0, pose=0, value=value.tolist(), sigma=sigma), *log])


def asked(table, robot, query):
    return json.loads(table.query(robot, query))


def chi2(error, covariance):
    return error @ np.linalg.solve(covariance, error)


def tag(number):
    return Place(is_pose=False, id=number)


@pytest.mark.parametrize(
    ("dim", "axis", "by"), [(2, 1, 3.0), (2, 2, 0.2), (2, 2, 1.0), (3, 0, 3.0), (3, 5, 0.2)]
)
def test_both_of_two_rival_priors_are_covered_and_what_they_agree_on_stays_sharp(dim, axis, by):
    group = GROUPS[dim]
    error = by * np.eye(group.dof)[axis]
    logs = [drive(dim, 400, seed, step_m=0.1, spacing_m=4.0) for seed in (0, 1)]
    table = Table({0: with_prior(dim, logs[0], error), 1: with_prior(dim, logs[1])}).rest()
    joint = asked(table, 1, JointQuery((7,), (399,)))
    between = asked(table, 1, RelativeQuery(tag(2), tag(7)))
    assert len(table.snapshot(1).evidence.rejected) == 1
    covariance, tags = np.array(joint["covariance"]), np.array([tag_at(dim, n, 4.0) for n in (2, 7, 10)])
    for side in group.exp(error), group.exp(0 * error):
        (first, second, _), pose = group.from_local(side, tags), group.from_local(side, 39.9 * np.eye(dim)[0])
        assert chi2(joint["landmark_means"][0] - second, covariance[:dim, :dim]) < INSIDE[dim]
        own = slice(dim, 2 * dim)
        assert chi2(joint["pose_means"][0][:dim] - pose, covariance[own, own]) < INSIDE[dim]
        assert chi2(between["mean"] - (second - first), between["covariance"]) < INSIDE[dim]
    [ahead] = asked(table, 1, NearbyQuery(399, 3.0))["landmarks"]
    assert np.abs(ahead["mean"] - tags[2] + 39.9 * np.eye(dim)[0]).max() < 0.05
    assert np.trace(ahead["covariance"]) < 0.05**2


def test_poses_beside_a_slip_that_any_of_ten_steps_may_be_cover_the_walls():
    log = [m for m in drive(2, 400, step_m=0.1, spacing_m=4.0) if isinstance(m, Odometry) or m.pose % 10 == 0]
    at = next(i for i, m in enumerate(log) if isinstance(m, Odometry) and m.to == 205)
    log[at] = replace(log[at], value=np.add(log[at].value, [0, 0.5, 0]).tolist())
    table = Table({0: with_prior(2, log)}).rest()
    for pose in range(201, 210):
        true = tag_at(2, 5, 4.0) - [0.1 * pose, 0]
        relative = asked(table, 0, RelativeQuery(Place(is_pose=True, id=pose), tag(5), pose))
        [near] = [each for each in asked(table, 0, NearbyQuery(pose, 4.0))["landmarks"] if each["id"] == 5]
        assert max(chi2(each["mean"] - true, each["covariance"]) for each in (relative, near)) < 4**2
    assert np.trace(asked(table, 0, RelativeQuery(Place(True, 300), tag(7), 300))["covariance"]) < 0.05**2


@pytest.mark.parametrize("dim", [2, 3])
def test_a_tag_that_is_only_a_hinge_is_given_as_the_robot_sees_it(dim):
    stranger = drive(dim, 100, 1, start_m=20.0, spacing_m=25.0)
    assert {m.landmark for m in stranger if isinstance(m, Sighting)} == {1}
    table = Table({0: with_prior(dim, drive(dim, 400, step_m=0.1, spacing_m=25.0)), 1: stranger}).rest()
    snapshot, true = table.snapshot(1), tag_at(dim, 1, 25.0) - 24.95 * np.eye(dim)[0]
    assert set(snapshot.landmarks.frames) == {"mine"} != set(snapshot.poses.frames)
    [near] = asked(table, 1, NearbyQuery(99, 50.0))["landmarks"]
    for answer in near, asked(table, 1, RelativeQuery(Place(is_pose=True, id=99), tag(1), 99)):
        assert np.abs(answer["mean"] - true).max() < 0.05
        assert 0.002**2 < np.trace(answer["covariance"]) < 0.05**2
    assert asked(table, 1, JointQuery((1,), (99,)))["frame"] == "robot:1:0"
    assert asked(table, 1, JointQuery((1,), ()))["frame"] == "mine"


def test_a_tag_with_two_places_is_nearby_at_both():
    log = drive(2, 800, step_m=0.1, spacing_m=4.0)
    log = [replace(m, landmark=3) if isinstance(m, Sighting) and m.landmark == 17 else m for m in log]
    table = Table({0: with_prior(2, log)}).rest()
    for number in 3, 17:
        near = {each["id"]: each for each in asked(table, 0, NearbyQuery(40 * number, 3.0))["landmarks"]}
        assert near[3]["disputed"]
        assert chi2(np.subtract(near[3]["mean"], [0, -2]), near[3]["covariance"]) < INSIDE[2]
    assert [each["id"] for each in asked(table, 0, NearbyQuery(400, 3.0))["landmarks"]] == [10]
