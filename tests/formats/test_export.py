import csv
import json
import shutil
import signal
import subprocess
import sys
import time

import numpy as np
import pytest
from pyproj import CRS, Geod, Transformer

from driftmap.formats import open_source, write_map, write_recording
from driftmap.formats.export import Trajectory, write_exports
from driftmap.model.beliefs import Estimates
from driftmap.model.errors import InputError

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
    source = open_source(write("a.g2o", lines), robots=2)
    landmarks = {robot: estimates([1], [[1 + robot, 0]]) for robot in (0, 1)}
    path = [[0, 0, 0], [1, 0, 0]]
    poses = {0: estimates([0, 1], path), 1: estimates([5, 6], path, ["robot:1:5"] * 2)}
    write_map(source, landmarks, poses, tmp_path / "map.g2o")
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
    assert "leave out 2 in other frames" in said[1]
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
    assert feature["properties"] == {
        "id": 3,
        "frame": "mine",
        "disputed": False,
        "cov_xx": 4,
        "cov_xy": 1,
        "cov_yy": 9,
    }


def test_a_trajectory_or_a_g2o_map_never_mixes_frames(exported):
    assert np.loadtxt(exported / "1.tum") == pytest.approx([0.5, 1, 2, 0, 0, 0, 0.5**0.5, 0.5**0.5])
    assert np.loadtxt(exported / "1-in-robot-1-0.tum")[0] == 1.5
    assert list(vertices_in(exported / "map.g2o")) == [("VERTEX_SE2", 4), ("VERTEX_XY", 3)]


def layer(path):
    content = json.loads(path.read_text())
    return CRS(content["crs"]["properties"]["name"] if "crs" in content else "OGC:CRS84"), content["features"]


def test_plain_metres_are_not_passed_off_as_degrees(exported):
    crs, features = layer(exported / "landmarks.geojson")
    assert crs.is_engineering and features[1]["geometry"] is None


def test_an_ellipse_holds_95_percent_and_runs_anticlockwise(exported):
    (feature,) = layer(exported / "ellipses.geojson")[1]
    x, y = offsets = (np.array(feature["geometry"]["coordinates"][0]) - [5000000.123456, 2]).T
    assert np.sum(offsets * np.linalg.solve([[4, 1], [1, 9]], offsets), axis=0) == pytest.approx(
        5.9915, abs=1e-3
    )
    assert np.sum(x[:-1] * y[1:] - x[1:] * y[:-1]) / 2 == pytest.approx(np.pi * 5.9915 * 35**0.5, rel=0.01)


def test_ids_too_large_for_g2o_are_renumbered_and_listed(tmp_path):
    poses = {3: Trajectory(np.arange(2.0), estimates([5, 6], np.zeros((2, 3))))}
    write_exports(estimates([8, 2**40], [[1, 1], [2, 2]]), poses, tmp_path)
    assert sorted(key for _, key in vertices_in(tmp_path / "map.g2o")) == [0, 1, 2, 3]
    assert (
        f"# landmark {2**40} is vertex 1\n# robot 3: vertex = -3 + pose\n"
        in (tmp_path / "map.g2o").read_text()
    )


def test_stamps_are_on_the_inputs_clock_and_always_rise(write, tmp_path):
    source = open_source(write("in/robots/0.jsonl", '{"seq":0,"t":1.8e9,"kind":"start","pose":0}').parents[1])
    poses = {0: Trajectory(np.array([0, 0, 0.7, 0.1, 0.9]), estimates(range(5), np.zeros((5, 3))))}
    said = write_exports(Estimates.empty(), poses, tmp_path / "out", source)
    stamps = [line.split()[0] for line in (tmp_path / "out/0.tum").read_text().splitlines()]
    assert stamps == [f"1800000000.{micros:06d}" for micros in (0, 1, 700000, 700001, 900000)]
    assert "robot 0's clock steps back at pose 3" in said[1]


def drawn_mine(write, crs):
    ends = Transformer.from_crs(CRS(crs).geodetic_crs, crs, always_xy=True).itransform(
        [(20, 67), (20.01, 67)]
    )
    line = {"type": "LineString", "coordinates": list(ends), "crs": {"properties": {"name": crs}}}
    settings = {"mine.centre_lines": str(write("lines.geojson", json.dumps(line))), "mine.origin": "[50, 70]"}
    return open_source("demo", robots=1, overrides=settings | {"duration_s": 2})


@pytest.mark.parametrize("asked", [None, "EPSG:3006"])
@pytest.mark.parametrize("crs", ["OGC:CRS84", "EPSG:32634", "EPSG:3857"])
def test_every_layer_lies_on_the_drawing(write, tmp_path, crs, asked):
    write_recording(drawn_mine(write, crs), tmp_path / "recording")
    source = open_source(tmp_path / "recording")
    truth = source.truth()
    path = Trajectory(np.arange(2.0), estimates([0, 20], [truth.poses[0][0], truth.poses[0][20]]))
    tags = estimates(list(truth.landmarks), list(truth.landmarks.values()), covariance=np.eye(2) / 100)
    write_exports(tags, {0: path}, tmp_path / "out", source, asked)
    layers = list((tmp_path / "out").rglob("*.geojson"))
    assert len(layers) == 6
    for file in layers:
        found, features = layer(file)
        assert found == CRS(asked or crs)
        points = np.vstack([np.reshape(each["geometry"]["coordinates"], (-1, 2)) for each in features])
        longitudes, latitudes = Transformer.from_crs(found, "OGC:CRS84", always_xy=True).transform(*points.T)
        aside_m = Geod(ellps="WGS84").inv(
            longitudes, latitudes, longitudes.clip(20, 20.01), 0 * latitudes + 67
        )[2]
        assert aside_m.max() < (0.1 if file.stem == "tunnels" else 3), file


def test_a_grid_without_a_name_can_be_given_one_in_metres(tmp_path):
    landmarks = estimates([1], [[7e5, 7.5e6]])
    write_exports(landmarks, {}, tmp_path / "named", crs="EPSG:3006")
    crs, (feature,) = layer(tmp_path / "named/landmarks.geojson")
    assert (crs.to_epsg(), feature["geometry"]["coordinates"]) == (3006, [7e5, 7.5e6])
    with pytest.raises(InputError, match="EPSG:4326 is not in metres"):
        write_exports(landmarks, {}, tmp_path / "degrees", crs="EPSG:4326")


DRIFTMAP = [sys.executable, "-m", "driftmap"]


def command(folder, *words):
    return subprocess.run([*DRIFTMAP, *words], cwd=folder, capture_output=True, text=True)


def test_a_finished_run_exports_every_pose_at_its_time_under_the_inputs_ids(write, tmp_path):
    steps = "".join(f"EDGE_SE2 {X + i} {X + i + 1} 1 0 0 100 0 0 100 0 100\n" for i in range(3))
    write("a.g2o", steps + f"EDGE_SE2_XY {X + 3} {L + 9} 1 2 100 0 100\n")
    command(tmp_path, "run", "a.g2o", "--robots", "1", "--settle", "1", "--engine", "loopy", "--out", "run")
    (tmp_path / "a.g2o").unlink()
    assert "1 landmarks and 4 poses" in command(tmp_path, "export", "run").stdout
    assert np.loadtxt(tmp_path / "run/export/0.tum")[:, :2] == pytest.approx(np.c_[0:4, 0:4], abs=1e-3)
    assert vertices_in(tmp_path / "run/map.g2o")["VERTEX_XY", L + 9] == pytest.approx([4, 2], abs=1e-3)
    assert vertices_in(tmp_path / "run/export/map.g2o") == vertices_in(tmp_path / "run/map.g2o")
    assert f"\n{L + 9},mine," in (tmp_path / "run/export/landmarks.csv").read_text()
    (tmp_path / "run/answers/0.json").write_text("{")
    assert (
        "robot 0: not running, so read from disk" in command(tmp_path, "export", "run", "--out", "b").stdout
    )
    assert "robot 5 has no answer" in command(tmp_path, "export", "run", "--robot", "5", "--out", "5").stderr


def test_a_stopped_fleet_is_read_from_its_disks_and_the_missing_are_named(tmp_path):
    settings = [
        "--set=duration_s=2",
        "--set=radio.range_m=1",
        "--set=partitions=[]",
        "--set=mine.length_m=600",
    ]
    fleet = subprocess.Popen([*DRIFTMAP, "up", "demo", "--robots=3", *settings, "--out=fleet"], cwd=tmp_path)
    try:
        listing = tmp_path / "fleet/fleet.json"
        while not listing.exists() or json.loads(listing.read_text())["feeding"]:
            assert fleet.poll() is None
            time.sleep(0.1)
        running = command(tmp_path, "export", "fleet", "--out", "running").stdout
    finally:
        fleet.send_signal(signal.SIGINT)
        fleet.wait()
    assert "no robot holds the whole map" in running and "rests on 1 of 3 robots" in running

    def stamps():
        return {path: path.stat().st_mtime_ns for path in (tmp_path / "fleet").rglob("*")}

    shutil.rmtree(tmp_path / "fleet/robots/2")
    before = stamps()
    stopped = command(tmp_path, "export", "fleet", "--robot", "1", "--out", "stopped").stdout
    assert stamps() == before
    assert "robot 2: missing" in stopped and "robots 0, 1: not running" in stopped
    assert "robot 1's map rests on 1 of 3 robots" in stopped
    path, truth = (np.loadtxt(tmp_path / name) for name in ("stopped/1.tum", "stopped/truth/1.tum"))
    assert path == pytest.approx(np.loadtxt(tmp_path / "running/1.tum"), abs=1e-3)
    assert len(path) == 41 and path[:, :3] == pytest.approx(truth[:, :3], abs=0.1)
