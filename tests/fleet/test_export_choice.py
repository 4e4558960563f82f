"""Whose landmarks an export takes, when the robots hold different evidence."""

import numpy as np

from driftmap import Fleet
from driftmap.fleet.results import results_in
from tests.fleet.days import drive, record, work


def numbered(log):
    return [{**item, "seq": seq} for seq, item in enumerate(log)]


def test_a_robot_that_is_down_counts_by_its_evidence(tmp_path):
    rough, long = drive(1, 30), drive(2, 60)
    rough[0]["sigma"] = [2.0, 2.0, 0.1]
    with Fleet(robots=2, out=tmp_path) as fleet:
        fleet.fault("isolate", 0)
        for robot, log in enumerate([rough, long]):
            fleet.robot(robot).post(numbered(log))
        fleet.fault("kill", 1)

        landmarks = results_in(tmp_path, None, "").landmarks

    assert np.sqrt(landmarks.covariances[:, 0, 0]).max() < 0.2


def test_a_disputed_tag_comes_from_a_robot_that_disputes_it(tmp_path):
    moved = drive(2, 60)
    for item in moved:
        if item.get("landmark") == 2 and item["pose"] > 40:
            item["value"][0] += 3.0
    work(tmp_path / "out", record(tmp_path / "day", {0: drive(1, 100), 1: moved}))

    landmarks = results_in(tmp_path / "out", None, "").landmarks

    assert list(landmarks.disputed) == [2] and landmarks.covariances[2, 0, 0] > 1.0


def test_robots_of_another_dimension_are_named_and_left_out(tmp_path):
    prior = {"t": 0.0, "kind": "pose_prior", "pose": 0, "value": [0, 0, 0, 0, 0, 0, 1], "sigma": [0.01] * 6}
    seen = {"t": 0.0, "kind": "sighting", "model": "position", "pose": 0, "landmark": 99}
    in_space = [prior, {**seen, "value": [1, 2, 3], "sigma": [0.1] * 3}]
    with Fleet(robots=2, out=tmp_path, engine="loopy") as fleet:
        fleet.fault("isolate", 0)
        for robot, log in enumerate([drive(1, 10), in_space]):
            fleet.robot(robot).post(numbered(log))

        results = results_in(tmp_path, None, "")

    assert list(results.trajectories) == [0] and any("robot 1: left out" in note for note in results.notes)
