import csv
import json
import subprocess
import sys

import numpy as np
import pytest

from driftmap.formats import open_source, write_map
from driftmap.formats.export import Trajectory, write_exports
from driftmap.model.answers import Snapshot
from driftmap.model.beliefs import Estimates, Evidence

X, L = ord("x") << 56, ord("l") << 56


def estimates(ids, means, frames=None, covariance=((4.0, 1.0), (1.0, 9.0))):
    frames = frames or ["mine"] * len(ids)
    return Estimates(np.array(ids), frames, np.array(means, dtype=float), np.array([covariance] * len(ids)))


def vertices_in(path):
    rows = [line.split() for line in path.read_text().splitlines() if not line.startswith("#")]
    return {(tag, int(key)): [float(word) for word in value] for tag, key, *value in rows}


def test_the_map_has_every_vertex_under_the_inputs_id_as_its_owner_believes_it(write, tmp_path):
    lines = f"""VERTEX_SE2 {X + 5} 10 20 {np.pi / 2}
        VERTEX_SE2 {X + 9} 7 7 0
        EDGE_SE2 {X} {X + 1} 1 0 0 1 0 0 1 0 1
        EDGE_SE2 {X + 5} {X + 6} 1 0 0 1 0 0 1 0 1
        EDGE_SE2_XY {X} {L + 1} 1 0 1 0 1"""
    source, nothing = open_source(write("a.g2o", lines), robots=2), Evidence({}, np.empty((0, 2)))
    snapshots = {
        r: Snapshot(r, None, estimates([1], [[1 + r, 0]]), Estimates.empty(), nothing) for r in (0, 1)
    }
    path = [[0, 0, 0], [1, 0, 0]]
    poses = {0: estimates([0, 1], path), 1: estimates([5, 6], path, ["robot:1:5"] * 2)}
    write_map(source, snapshots, poses, tmp_path / "map.g2o")
    written = vertices_in(tmp_path / "map.g2o")
    assert [key for _, key in written] == [X, X + 1, X + 5, X + 6, X + 9, L + 1]
    assert written["VERTEX_XY", L + 1] == [1, 0]
    assert written["VERTEX_SE2", X + 6] == pytest.approx([10, 21, np.pi / 2])  # Its part is tied to nothing.
    assert written["VERTEX_SE2", X + 9] == [7, 7, 0]  # It has no edge.


@pytest.fixture
def exported(tmp_path):
    landmarks = estimates([3, 7], [[5000000.123456, 2], [1, 1]], ["mine", "robot:1:0"])
    poses = estimates([0, 20], [[1, 2, np.pi / 2], [0, 0, 0]], ["mine", "robot:1:0"])
    said = write_exports(landmarks, {1: Trajectory(np.array([0.5, 1.5]), poses)}, tmp_path)
    assert "leaves out 2 in other frames" in said[1]
    return tmp_path


def test_landmarks_keep_their_frames_covariances_and_digits(exported):
    with (exported / "landmarks.csv").open() as file:
        first, second = csv.DictReader(file)
    assert (first["x"], first["cov_xy"], first["cov_yy"], second["frame"]) == (
        "5000000.123456",
        "1.0",
        "9.0",
        "robot:1:0",
    )
    feature = json.loads((exported / "landmarks.geojson").read_text())["features"][0]
    assert feature["geometry"] == {"type": "Point", "coordinates": [5000000.123456, 2]}
    assert feature["properties"] == {"id": 3, "frame": "mine", "cov_xx": 4, "cov_xy": 1, "cov_yy": 9}


def test_a_trajectory_or_a_g2o_map_never_mixes_frames(exported):
    assert np.loadtxt(exported / "1.tum") == pytest.approx([0.5, 1, 2, 0, 0, 0, 0.5**0.5, 0.5**0.5])
    assert np.loadtxt(exported / "1-in-robot-1-0.tum")[0] == 1.5
    assert list(vertices_in(exported / "map.g2o")) == [("VERTEX_SE2", 8), ("VERTEX_XY", 3)]


def test_a_finished_run_exports_every_pose_at_its_time(write, tmp_path):
    def command(*words):
        return subprocess.run(
            [sys.executable, "-m", "driftmap", *words], cwd=tmp_path, capture_output=True, text=True
        )

    steps = "".join(f"EDGE_SE2 {i} {i + 1} 1 0 0 100 0 0 100 0 100\n" for i in range(3))
    write("a.g2o", steps + "EDGE_SE2_XY 3 9 1 2 100 0 100\n")
    command("run", "a.g2o", "--robots", "1", "--settle", "1", "--engine", "loopy", "--out", "run")
    assert "1 landmarks and 4 poses" in command("export", "run").stdout
    assert np.loadtxt(tmp_path / "run/export/0.tum")[:, :2] == pytest.approx(np.c_[0:4, 0:4], abs=1e-3)
    assert vertices_in(tmp_path / "run/map.g2o")["VERTEX_XY", 9] == pytest.approx([4, 2], abs=1e-3)
    assert "robot 5 has no answer" in command("export", "run", "--robot", "5").stderr
