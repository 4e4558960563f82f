import json

import numpy as np
import pytest
from hypothesis import given
from hypothesis import strategies as st

from driftmap.model.errors import InputError
from driftmap.robot.admission import Admitted, parse_batch
from tests.robot.toy import closure, odometry, prior, sighting, survey

POSE_3D = {"value": [1, 2, 3, 0, 0, 0, 1], "sigma": [0.1] * 6}


def admit(*measurements, admitted=None):
    admitted = admitted or Admitted(robot=3)
    admitted.admit(parse_batch(json.dumps(measurements).encode())[0])
    return admitted


def informed(matrix):
    return prior(sigma=None, information=matrix)


@pytest.mark.parametrize(
    ("measurement", "cause"),
    [
        (prior(value=[float("nan"), 0, 0]), "NaN"),
        (prior(t=float("inf")), "Infinity"),
        (prior(value=[None, 0, 0]), "value"),
        (prior(value=[1e9, 0, 0]), "within"),
        (prior(value=[0, 0]), "3 numbers"),
        (prior(sigma=[0, 1, 1]), "sigma must be positive"),
        (prior(sigma=[1, -1, 1]), "sigma must be positive"),
        (prior(sigma=[1, 1e-200, 1]), "sigma must be"),
        (prior(sigma=[1, 1e200, 1]), "sigma must be"),
        (prior(sigma=[1, 1]), "sigma needs 3"),
        (prior(sigma=None), "exactly one"),
        (prior(information=np.eye(3).tolist()), "exactly one"),
        (informed([[1, 0], [0, 1]]), "3 by 3"),
        (informed([[1, 0, 0], [0, 1], [0, 0, 1]]), "3 by 3"),
        (informed([[1, 2, 0], [2, 1, 0], [0, 0, 1]]), "positive definite"),
        (informed([[1, 1, 0], [1, 1, 0], [0, 0, 1]]), "positive definite"),
        (informed([[1, 1e308, 0], [1e308, 1, 0], [0, 0, 1]]), "positive definite"),
        (informed([[1, 0, 0], [0, 0, 0], [0, 0, 1]]), "positive definite"),
        (informed([[1, 0.5, 0], [0, 1, 0], [0, 0, 1]]), "symmetric"),
        (prior(value=[1, 2, 3, 0, 0, 0, 0], sigma=[0.1] * 6), "quaternion"),
        (sighting(0, 0, value=[-3, 0]), "range"),
        (sighting(0, 0, model="sonar"), "model"),
        (sighting(0, 0, model="pose"), "3 numbers"),
        (sighting(0, 0, **POSE_3D), 'needs "model":"pose"'),
        (survey(0, 7) | POSE_3D, 'needs "model":"pose"'),
        (prior(kind="guess"), "kind"),
        (prior(pose=-1), "pose"),
        (prior(pose=2**63), "pose"),
        (prior(seq=0.5), "seq"),
        (prior(note="x" * 20_000), "bytes"),
        (prior(note=json.loads("[" * 30 + "]" * 30)), "nested"),
    ],
)
def test_a_malformed_measurement_is_refused_with_its_cause(measurement, cause):
    with pytest.raises(InputError, match=cause):
        admit(measurement)


@pytest.mark.parametrize(
    "body",
    [
        b"",
        b"{}",
        b"[1]",
        b'[{"seq":0',
        b"[] []",
        b"\xff\xfe",
        b"[" * 100_000,
        b'[{"seq":0,"note":' + b"[" * 100_000 + b"]" * 100_000 + b"}]",
        b'[{"seq":0,"t":0,"kind":"start","pose":0,"note":"\xff"}]',
        b'[{"seq":0,"t":1e999,"kind":"start","pose":0}]',
    ],
    ids=range(10),
)
def test_a_body_that_is_no_array_of_measurements_is_refused(body):
    with pytest.raises(InputError):
        parse_batch(body)


@given(st.data())
def test_a_spoiled_body_is_either_read_or_refused(data):
    body = bytearray(json.dumps([prior(), informed(np.eye(3).tolist()), sighting(1, 0)]).encode())
    for _ in range(data.draw(st.integers(1, 4))):
        body[data.draw(st.integers(0, len(body) - 1))] = data.draw(st.integers(0, 255))
    try:
        measurements, texts = parse_batch(bytes(body))
    except InputError as error:
        assert str(error)
    else:
        assert len(measurements) == len([json.loads(bytes(text)) for text in texts])


@pytest.mark.parametrize("size", [3, 6])
def test_information_with_a_condition_number_of_1e12_passes(size):
    rng = np.random.default_rng(1)
    for _ in range(200):
        axes = np.linalg.qr(rng.normal(size=(size, size)))[0]
        matrix = axes @ np.diag(np.logspace(-3, 9, size)) @ axes.T
        pose = prior(**POSE_3D) if size == 6 else prior()
        assert admit(pose | {"sigma": None, "information": matrix.tolist()}).newest_pose == 0


def test_map_grid_coordinates_pass():
    assert admit(prior(value=[3.2e7, -5.4e7, 7.0]), survey(1, 7, 3.2e7, -5.4e7)).dimension == 2


def test_three_numbers_of_a_tags_pose_are_in_the_plane():
    whole = {"model": "pose", "value": [1, 2, 3], "sigma": [0.1] * 3}
    assert admit(survey(0, 7) | whole, sighting(1, 0, **whole)).dimension == 2
    with pytest.raises(InputError, match=r"seq 1: .*2D.*3D"):
        admit(prior(0, **POSE_3D), sighting(1, 0, **whole))


def test_the_first_value_fixes_the_dimension():
    assert admit({"seq": 0, "t": 0, "kind": "start", "pose": 0}, prior(1, **POSE_3D)).dimension == 3
    with pytest.raises(InputError, match=r"seq 1: .*3D.*2D"):
        admit(survey(0, 7), prior(1, **POSE_3D))


@pytest.mark.parametrize(
    "first", [odometry(0, 4, 9), odometry(0, 9, 4), sighting(0, 9), closure(0, 9, 5, 77)]
)
def test_the_first_measurement_introduces_its_poses(first):
    assert admit(survey(0, 7), first).newest_pose == 9


@pytest.mark.parametrize(
    "later",
    [odometry(1, 9, 20), odometry(1, 20, 4), odometry(1, 9, 4), closure(1, 9, 3, 4), closure(1, 9, 5, 9)],
)
def test_measurements_that_hang_on_known_poses_pass(later):
    assert admit(odometry(0, 4, 9), later).count_poses(0, 9) == 2


@pytest.mark.parametrize(
    ("later", "cause"),
    [
        (odometry(1, 9, 9), "itself"),
        (closure(1, 9, 3, 9), "itself"),
        (odometry(1, 20, 21), "one known end"),
        (odometry(1, 4, 6), "greater than 9"),
        (prior(1, pose=2), "greater than 9"),
        ({"seq": 1, "t": 0, "kind": "start", "pose": 9}, "known already"),
        (odometry(1, 9, 10, **POSE_3D), "3D"),
        (sighting(1, 9, value=[1, 2, 3], sigma=[1, 1, 1]), "3D"),
        (sighting(1, 10), "unknown pose 10"),
        (closure(1, 10, 5, 0), "unknown pose 10"),
        (closure(1, 9, 3, 5), "unknown pose 5"),
    ],
)
def test_measurements_that_break_the_pose_rules_are_refused(later, cause):
    with pytest.raises(InputError, match=cause):
        admit(odometry(0, 4, 9), later)


def test_a_refused_batch_leaves_no_pose_behind():
    admitted = admit(prior())
    with pytest.raises(InputError):
        admit(odometry(1, 0, 1), odometry(2, 1, 5), sighting(3, 6), admitted=admitted)
    assert (admitted.newest_pose, admitted.count_poses(0, 99)) == (0, 1)


def tilt(**fields):
    return {
        "seq": 1,
        "t": 0.0,
        "kind": "tilt",
        "pose": 0,
        "value": [0.1, -0.2],
        "sigma": [0.01, 0.01],
    } | fields


@pytest.mark.parametrize(
    ("measurements", "cause"),
    [
        ([prior(), tilt()], "3D only"),
        ([tilt(seq=0), prior(seq=1)], "earlier ones are 3D"),
        ([prior(**POSE_3D), tilt(value=[0, 0, 0], sigma=[1, 1, 1])], "roll and pitch"),
        ([prior(**POSE_3D), tilt(sigma=None, information=np.eye(3).tolist())], "2 by 2"),
        ([prior(**POSE_3D), tilt(pose=7)], "unknown pose 7"),
    ],
)
def test_a_tilt_is_two_angles_of_a_known_pose_in_space(measurements, cause):
    assert admit(prior(**POSE_3D), tilt(sigma=None, information=np.eye(2).tolist())).dimension == 3
    with pytest.raises(InputError, match=cause):
        admit(*measurements)
