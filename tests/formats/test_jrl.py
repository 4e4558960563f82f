import json

import cbor2
import numpy as np
import pytest

from driftmap.formats import open_source
from driftmap.geometry import GROUPS
from driftmap.model.errors import InputError
from driftmap.model.measurements import Closure, PeerSighting, Sighting, Survey

A, B, L = (ord(letter) << 56 for letter in "abl")


def factor(name, keys, value, covariance):
    names = (
        {"key": keys[0], "prior": value}
        if len(keys) == 1
        else {"key1": keys[0], "key2": keys[1], "measurement": value}
    )
    return {"type": name, **names, "covariance": np.ravel(covariance).tolist()}


def between(first, second, x=1.0):
    return factor("BetweenFactorPose2", (first, second), {"x": x, "y": 0, "theta": 0}, np.eye(3) / 100)


def log(**by_robot):
    """An entry a second, from 1.7e9 s on."""
    return {
        "measurements": {
            robot: [{"stamp": 17 * 10**17 + i * 10**9, "measurements": m} for i, m in enumerate(entries)]
            for robot, entries in by_robot.items()
        }
    }


TWO = log(
    a=[[between(A, A + 1)], [between(A + 1, A + 2)]],
    b=[None, [between(A + 2, B, 2)], [between(B, B + 1), between(B + 1, A, 3)]],
)


@pytest.mark.parametrize(
    ("doubts", "trusted"),
    [(None, [False, False]), ({"a": None, "b": [[2, 1]]}, [True, False]), ({}, [True, True])],
)
def test_a_factor_that_the_log_does_not_doubt_is_trusted(write, streams, doubts, trusted):
    by_robot = streams(write("a.jrl", json.dumps(TWO | {"potential_outlier_factors": doubts})))
    assert [m.trusted for stream in by_robot.values() for m in stream if isinstance(m, Closure)] == trusted


def test_empty_lists_may_be_null_or_absent_and_the_log_may_be_cbor(write, streams, tmp_path):
    sparse = json.loads(json.dumps(TWO)) | {"groundtruth": {"a": None}, "outlier_factors": {"b": None}}
    del sparse["measurements"]["b"][0]["measurements"]
    sparse["measurements"]["c"] = None
    (tmp_path / "b.jrl.cbor").write_bytes(cbor2.dumps(sparse))
    assert streams(tmp_path / "b.jrl.cbor") == streams(write("a.jrl", json.dumps(TWO)))


def test_a_first_pose_is_dated_by_the_closure_that_introduces_it(write):
    source = open_source(write("a.jrl", json.dumps(TWO)))
    assert (source.start_s, [m.t for m in source.measurements(1)]) == (1.7e9, [1, 2, 2])


def test_landmarks_and_peers_are_sighted_by_bearing_then_range(write, streams):
    seen, noise = {"bearing": {"theta": 0.5}, "range": {"value": 7}}, np.diag([1e-4, 0.04])
    point = {"type": "Point2", "x": 3, "y": 4}
    factors = [
        factor("BearingRangeFactor2D", (A + 1, L + 3), seen, noise),
        factor("BearingRangeFactorPose2", (A + 1, B), seen, noise),
        factor("PriorFactorPoint2", (L + 3,), point, noise),
    ]
    lines = log(a=[[between(A, A + 1), *factors]], b=[[between(B, B + 1)]])
    path = write("a.jrl", json.dumps(lines | {"groundtruth": {"a": [point | {"key": L + 3}]}}))
    sighting, peer, survey = streams(path)[0][-3:]
    assert [type(m) for m in (sighting, peer, survey)] == [Sighting, PeerSighting, Survey]
    assert (sighting.landmark, sighting.value, sighting.sigma) == (3, [7, 0.5], pytest.approx([0.2, 0.01]))
    assert (peer.peer, peer.value, survey.value) == (1, [7, 0.5], [3, 4])
    assert open_source(path).truth().landmarks == {3: [3, 4]}


@pytest.mark.parametrize("point", [(4.0, 1.0, 2.0), (-0.5, 3.0, -2.0), (2.0, -3.0, 0.1)])
def test_a_3d_sighting_costs_what_gtsam_says(write, streams, point):
    gtsam = pytest.importorskip("gtsam")
    root = np.random.default_rng(2).normal(size=(3, 3))
    covariance, direction, range_m = root @ root.T, gtsam.Unit3(np.array(point)), np.linalg.norm(point)
    noise, values = gtsam.noiseModel.Gaussian.Covariance(covariance), gtsam.Values()
    actual = np.array(point) + np.array([1e-4, -2e-4, 3e-4])
    values.insert(0, gtsam.Pose3())
    values.insert(1, actual)
    expected = gtsam.BearingRangeFactor3D(0, 1, direction, range_m, noise).error(values)
    seen = {
        "bearing": dict(zip("ijk", direction.point3().tolist(), strict=True)),
        "range": {"value": range_m},
    }
    lines = log(a=[[factor("BearingRangeFactor3D", (A, L), seen, covariance)]])
    sighting = streams(write("a.jrl", json.dumps(lines)))[0][-1]
    residual = GROUPS[3].polar(actual)[0] - sighting.value
    assert residual @ np.array(sighting.information) @ residual / 2 == pytest.approx(expected, rel=2e-3)


def test_a_factor_that_robots_cannot_take_is_named(write):
    lines = log(a=[[between(A, A + 1), factor("RangeFactor2D", (A, L), {"value": 2}, [1])]])
    with pytest.raises(InputError, match=r"entry 0, measurement 1: .*skip_tags=RangeFactor2D"):
        open_source(write("a.jrl", json.dumps(lines)))
