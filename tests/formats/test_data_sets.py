"""Data sets whose right map depends on how they are split among robots, and on what holds their frame."""

import numpy as np
import pytest

from driftmap.audit import batch
from driftmap.formats import open_source, write_map
from driftmap.geometry import GROUPS
from driftmap.model.measurements import Closure, PosePrior, Sighting
from driftmap.virtual import simulate

SE2 = GROUPS[2]
NOISE = "2500 0 0 2500 0 40000"
X, T = ord("x") << 56, ord("t") << 56
PATH = SE2.accumulate(np.array([[3.0, -2.0, 0.7]] + [[2.0, 0.1, 0.3]] * 9))
TAGS = np.array([[5.0, 3.0, -1.0], [2.0, 9.0, 2.0], [-3.0, 8.0, 0.5]])
SEEN_FROM = [(1,), (3, 4), (6, 7, 8)]


def text(numbers):
    return " ".join(f"{number:.9f}" for number in numbers)


def edge(a, b, start, end, noise=NOISE):
    return f"EDGE_SE2 {a} {b} {text(SE2.between(start, end))} {noise}\n"


def drive(keys, poses=PATH):
    return "".join(edge(keys[i], keys[i + 1], poses[i], poses[i + 1]) for i in range(len(keys) - 1))


def mapped(path, robots=None):
    """The vertices of `map.g2o` after a virtual fleet has run on the file, and its notes."""
    source = open_source(path, robots=robots)
    fleet = simulate(source).fleet
    engines = {robot: fleet.engine(robot) for robot in source.robots}
    landmarks = {robot: engine.landmarks() for robot, engine in engines.items()}
    poses = {robot: engine.poses(0, 2**63 - 1, 1) for robot, engine in engines.items()}
    notes = write_map(source, landmarks, poses, out := path.parent / "map.out")
    rows = [line.split() for line in out.read_text().splitlines()]
    assert [f"map.out: {' '.join(row[1:])}" for row in rows if row[0] == "#"] == notes
    return {int(row[1]): np.array(row[2:], dtype=float) for row in rows if row[0] != "#"}, notes


def assert_at(vertices, keys, expected):
    found = np.array([vertices[key] for key in keys])
    assert np.abs(SE2.difference(np.asarray(expected), found)).max() < 5e-3


@pytest.mark.parametrize(
    ("poses", "tags"),
    [
        ([X + i for i in range(10)], [T, T + 1, T + 2]),
        (list(range(10)), [10, 11, 12]),
        (list(range(50, 60)), [0, 1, 2]),
        ([0, 1, 3, 4, 5, 7, 8, 10, 11, 12], [9, 6, 2]),
    ],
    ids=["lettered", "last", "first", "in between"],
)
def test_tags_that_are_written_as_poses_go_with_the_robot_that_saw_them(write, poses, tags):
    lines = f"VERTEX_SE2 {poses[0]} {text(PATH[0])}\n" + drive(poses)
    for key, tag, seers in zip(tags, TAGS, SEEN_FROM, strict=True):
        lines += f"VERTEX_SE2 {key} 0 0 0\n" + "".join(edge(poses[i], key, PATH[i], tag) for i in seers)
    path = write("a.g2o", lines)
    source = open_source(path)
    assert (len(source.robots), sorted(source.tag_poses)) == (5, sorted(tags))
    vertices, notes = mapped(path)
    assert (len(vertices), notes) == (13, [])
    assert_at(vertices, poses + tags, np.vstack([PATH, TAGS]))


def test_a_tag_whose_rotation_is_never_measured_is_a_landmark(write, streams):
    lines, turns = f"VERTEX_SE2 0 {text(PATH[0])}\nVERTEX_SE2 10 0 0 0.25\n" + drive(range(10)), (0, 2, -3)
    for i, turn in zip((2, 5, 9), turns, strict=True):
        lines += f"EDGE_SE2 {i} 10 {text(SE2.to_local(PATH[i], TAGS[0, :2]))} {turn} 400 0 0 100 0 0.0001\n"
    sightings = [m for m in streams(write("a.g2o", lines), robots=1)[0] if isinstance(m, Sighting)]
    along = np.array([np.cos(2), np.sin(2)])  # The noise was stated along the axes of the measured pose.
    assert len(sightings) == 3 and along @ np.array(sightings[1].information) @ along == pytest.approx(400)
    assert_at(mapped(write("a.g2o", lines), robots=2)[0], [9, 10], [PATH[9], [5, 3, 0.25]])


def test_a_map_that_hangs_on_one_fixed_landmark_agrees_with_its_sightings(write):
    lines = f"VERTEX_SE2 0 0 0 0.7\nVERTEX_XY 70 {text(TAGS[0, :2])}\nFIX 70\n" + drive(range(10))
    lines += "".join(
        f"EDGE_SE2_XY {i} 70 {text(SE2.to_local(PATH[i], TAGS[0, :2]))} 900 0 900\n" for i in (1, 8)
    )
    vertices, notes = mapped(write("a.g2o", lines), robots=2)
    assert_at(vertices, range(10), PATH)
    assert vertices[70] == pytest.approx(TAGS[0, :2], abs=1e-3)
    assert "in frame robot:0:0" in notes[0] and "placed by the landmarks that it shares" in notes[0]


def two_robots(closures):
    first = f"VERTEX_SE2 0 0 0 0\nFIX 0\n{drive(range(5))}"
    second = f"VERTEX_SE2 100 0 0 0\nFIX 100\n{drive(range(100, 105), PATH[5:])}"
    shared = "".join(edge(i, 100 + j, PATH[i], PATH[5 + j]) for i, j in closures)
    return first + shared, second + shared


@pytest.mark.parametrize("joined", [False, True])
def test_each_files_own_origin_is_not_a_shared_one(write, joined):
    texts = two_robots([(0, 3), (1, 4), (2, 1), (3, 2)])
    files = (
        [write("set/a.g2o", "".join(texts))] if joined else [write(f"set/{i}.g2o", texts[i]) for i in (0, 1)]
    )
    path = files[0] if joined else files[0].parent
    source = open_source(path, robots=2)
    everything = [m for robot in source.robots for m in source.measurements(robot)]
    assert [sum(isinstance(m, kind) for m in everything) for kind in (PosePrior, Closure)] == [1, 4]
    assert f"FIX at {files[0]}, line 2" in source.notes[0]
    assert_at(mapped(path, robots=2)[0], [100, 104], SE2.between(PATH[0], PATH[[5, 9]]))


def test_a_map_says_how_it_places_a_robot_whose_only_closure_is_not_confirmed(write):
    files = [write(f"set/{i}.g2o", lines) for i, lines in enumerate(two_robots([(3, 2)]))]
    vertices, notes = mapped(files[0].parent)
    assert_at(vertices, [100, 104], SE2.between(PATH[0], PATH[[5, 9]]))
    assert (
        "5 vertices, from 100 on, are in frame robot:1:100" in notes[0]
        and "rejected edge at line 7" in notes[0]
    )


def test_position_priors_place_a_path_whatever_its_vertices_say(write):
    priors = "".join(f"EDGE_PRIOR_SE2_XY {i} {text(PATH[i, :2])} 400 100 50\n" for i in (0, 4, 9))
    vertices, notes = mapped(write("a.g2o", "VERTEX_SE2 0 0 0 -2.4\n" + drive(range(10)) + priors), robots=2)
    assert (len(vertices), notes) == (10, [])
    assert_at(vertices, range(10), PATH)


@pytest.mark.parametrize(
    "tag",
    ["EDGE_SE3_XYZ_PRIOR 1 0", "EDGE_SE3_PRIORXYZ 1", "EDGE_POINTXYZ_PRIOR 1 0", "EDGE_POINTXYZ_PRIOR 1"],
)
def test_a_3d_position_prior_costs_its_distance_along_the_frames_axes(write, tag):
    tight = " ".join(map(str, (1e8 * np.eye(6))[np.triu_indices(6)]))
    lines = f"""PARAMS_SE3OFFSET 0 0 0 0 0 0 0 1
        EDGE_SE3_PRIOR 0 0 0 0 0 0 0 0 1 {tight}
        EDGE_SE3:QUAT 0 1 1 0 0 0.6 0 0 0.8 {tight}
        {tag} 1 0 0.5 1 0 0 1 0 16"""
    source = open_source(write("a.g2o", lines), robots=1)
    solution = batch.solve(source.measurements, batch.everything(source.measurements, source.robots, ()))
    assert solution.cost == pytest.approx(16 * 0.5**2 / 2, rel=1e-4)


def test_a_matrix_that_rounding_made_indefinite_keeps_its_weak_direction(write):
    indefinite = 0
    for heading in np.linspace(0.1, 1.5, 15):
        along, across = np.array([[np.cos(heading), np.sin(heading)], [-np.sin(heading), np.cos(heading)]])
        xx, xy, yy = (float(f"{x:.6g}") for x in (4e4 * np.outer(across, across)).ravel()[[0, 1, 3]])
        indefinite += xx * yy < xy**2
        source = open_source(write("a.g2o", f"EDGE_SE2 0 1 1 0 0 {xx} {xy} 0 {yy} 0 900"), robots=1)
        information = np.array(list(source.measurements(0))[1].information)[:2, :2]
        assert 0 < along @ information @ along < 0.1
        assert across @ information @ across == pytest.approx(4e4, rel=1e-4)
    assert indefinite >= 3


@pytest.mark.parametrize("settings", [{"sigma_m": 1, "sigma_rad": 1}, {"rotation_noise": "quaternion"}])
def test_a_setting_that_changes_nothing_gets_a_note(write, settings):
    (note,) = open_source(write("a.g2o", drive(range(3))), overrides=settings).notes
    assert next(iter(settings)) in note and "unused" in note
