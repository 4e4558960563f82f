"""A number with no weight decides nothing, and a file's own robots, clocks and axes are respected."""

import gzip
import json
from itertools import pairwise

import cbor2
import numpy as np
import pytest

from driftmap.formats import open_source
from driftmap.formats.export import Trajectory, write_exports
from driftmap.formats.gis import Projection
from driftmap.geometry import GROUPS
from driftmap.model.beliefs import Estimates
from driftmap.model.errors import InputError
from driftmap.model.measurements import Closure, Odometry, Survey
from driftmap.world.grid import Grid
from tests.engines.clustered.fleet.table import Table, logs_in
from tests.formats.test_conventions import jrl_text
from tests.robot.toy import drive

SE2, SE3 = GROUPS[2], GROUPS[3]
POSES = 21


def words(*parts):
    return " ".join(str(each) for part in parts for each in np.ravel(part).tolist())


def diagonal(*weights):
    return np.diag(np.array(weights, dtype=float))[np.triu_indices(len(weights))]


def far_path(group):
    """A bend that climbs, kilometres from the origin and facing west."""
    start = [5000, 3000, 2.9] if group is SE2 else [5000, 3000, -300, *SE3.exp(np.eye(6)[5] * 2.9)[3:]]
    step = group.exp(np.array([2, 0, 0.08] if group is SE2 else [2, 0, 0.1, 0.002, 0.001, 0.08]))
    return group.accumulate(np.array([start, *[step] * (POSES - 1)], dtype=float))


def g2o_of(group, *lines):
    path, rng = far_path(group), np.random.default_rng(0)
    vertex, edge = ("VERTEX_SE2", "EDGE_SE2") if group is SE2 else ("VERTEX_SE3:QUAT", "EDGE_SE3:QUAT")
    sigmas = np.where(np.arange(group.dof) < group.dim, 0.02, 0.005)
    steps = group.retract(
        group.between(path[:-1], path[1:]), rng.normal(size=(POSES - 1, group.dof)) * sigmas
    )
    edges = [words(edge, i, i + 1, step, diagonal(*sigmas**-2)) for i, step in enumerate(steps)]
    offset = [] if group is SE2 else ["PARAMS_SE3OFFSET 0 0 0 0 0 0 0 1"]
    return "\n".join([*offset, words(vertex, 0, path[0]), *edges, *lines])


def solved(path):
    table = Table(logs_in(open_source(path, robots=1))).rest()
    assert not len(table.snapshot(0).evidence.rejected)
    poses = table.engine(0).poses(0, POSES, 1)
    assert set(poses.frames) == {"mine"}
    return poses.means, np.sqrt(poses.covariances.diagonal(axis1=1, axis2=2))


def spun(pose, axis, angle):
    return SE3.retract(pose, np.eye(6)[3 + axis] * angle)


def compass(i, pose, is_dummy):
    return words("EDGE_PRIOR_SE2", i, pose * [not is_dummy, not is_dummy, 1], diagonal(0, 0, 2500))


def fix(i, pose, is_dummy):
    return words("EDGE_PRIOR_SE2", i, pose * [1, 1, not is_dummy], diagonal(4, 4, 1e-4))


def height(i, pose, is_dummy):
    return words("EDGE_SE3_XYZ_PRIOR", i, 0, pose[:3] * [not is_dummy, not is_dummy, 1], diagonal(0, 0, 400))


def gravity(i, pose, is_dummy):
    value = spun(pose, 2, -2.5 * is_dummy) * np.repeat([not is_dummy, 1], [3, 4])
    return words("EDGE_SE3_PRIOR", i, 0, value, diagonal(0, 0, 0, 1e4, 1e4, 0))


def fix_and_gravity(i, pose, is_dummy):
    return words("EDGE_SE3_PRIOR", i, 0, spun(pose, 2, -2.5 * is_dummy), diagonal(4, 4, 4, 1e4, 1e4, 1e-4))


def distance_from_start(i, pose, is_dummy):
    value = SE2.between(far_path(SE2)[0], pose) * [1, 1, not is_dummy]
    return words("EDGE_SE2", 0, i, value, diagonal(100, 100, 0))


@pytest.mark.parametrize("frame", ["FIX 0", ""])
@pytest.mark.parametrize(
    ("group", "line"),
    [
        (SE2, compass),
        (SE2, fix),
        (SE2, distance_from_start),
        (SE3, height),
        (SE3, gravity),
        (SE3, fix_and_gravity),
    ],
    ids=lambda each: getattr(each, "__name__", ""),
)
def test_a_dummy_changes_neither_the_path_nor_its_error_bars(write, group, line, frame):
    truth = far_path(group)
    plain, dummied = (
        solved(
            write("a.g2o", g2o_of(group, frame, *(line(i, truth[i], is_dummy) for i in range(4, POSES, 4))))
        )
        for is_dummy in (False, True)
    )
    assert np.abs(group.difference(plain[0], dummied[0])).max() < 1e-3
    assert np.allclose(plain[1], dummied[1], rtol=0.01, atol=1e-5)
    assert np.abs(group.difference(truth, dummied[0])).max() < 1.5 and dummied[1].max() < 1.0


def test_two_days_position_fixes_share_no_landmark_with_each_other_or_with_tags(write, streams):
    def stand_ins(day):
        lines = [f"EDGE_PRIOR_SE2_XY {i} {day} {i} 1 0 1" for i in (0, 5)]
        stream = streams(write("day.g2o", g2o_of(SE2, "EDGE_SE2_XY 0 30 1 1 1 0 1", *lines)), robots=1)[0]
        return {m.landmark for m in stream if isinstance(m, Survey)}

    assert len(stand_ins(1) | stand_ins(2)) == 4 and min(stand_ins(1)) > 2**40


def edges_of(pairs):
    return "\n".join(f"EDGE_SE2 {first} {second} 1 0 0 1 0 0 1 0 1" for first, second in pairs)


def assert_two_robots(by_robot, poses):
    steps = [[(m.from_, m.to) for m in log if isinstance(m, Odometry)] for log in by_robot.values()]
    assert steps == [list(pairwise(each)) for each in poses]
    assert [m.trusted for log in by_robot.values() for m in log if isinstance(m, Closure)] == [False]


def test_labelled_symbols_give_each_label_a_robot(write, streams):
    keys = [[ord("g") << 56 | ord(label) << 48 | i for i in range(5)] for label in "AB"]
    pairs = [*(pair for path in keys for pair in pairwise(path)), (keys[0][2], keys[1][3])]
    assert_two_robots(streams(write("a.g2o", edges_of(pairs))), [list(range(5))] * 2)


def test_robots_may_take_their_ids_from_one_counter(write, streams):
    is_first = np.append([True, False], np.random.default_rng(0).random(58) < 0.5)
    paths = [np.flatnonzero(is_first).tolist(), np.flatnonzero(~is_first).tolist()]
    turn = next(i for i in range(20, 60) if is_first[i] != is_first[i + 1])
    pairs = [(turn, turn + 1), *(pair for path in paths for pair in pairwise(path))]
    assert_two_robots(streams(write("a.g2o", edges_of(pairs))), paths)


def test_isam_states_a_turns_noise_along_its_first_poses_axes(write):
    path = write("a.txt", f"ODOMETRY 0 1 10 0 {np.pi / 2} 1 0 0 100 0 1000")
    assert solved(path)[1][1, :2] == pytest.approx([1.0, 0.01], rel=0.1)


def test_rtab_maps_tags_are_read(write, streams):
    plain = g2o_of(SE3)
    assert streams(write("a.g2o", plain.replace("EDGE_SE3:QUAT", "EDGE_SE3"))) == streams(
        write("a.g2o", plain)
    )
    assert streams(write("a.g2o", g2o_of(SE2, "PARAMS_SE2OFFSET 0 0 0 0"))) == streams(
        write("a.g2o", g2o_of(SE2))
    )


def test_jrl_on_two_clocks_is_refused(write):
    log = json.loads(jrl_text())
    entries = next(iter(log["measurements"].values()))
    log["measurements"]["z"] = [json.loads(json.dumps(entries[-1])) | {"stamp": 17 * 10**17 + 10**18}]
    for factor in log["measurements"]["z"][0]["measurements"]:
        factor.update({name: factor[name] + 1000 for name in ("key", "key1", "key2") if name in factor})
    with pytest.raises(InputError, match=r"robot z, entry 0.*one clock"):
        open_source(write("a.jrl", json.dumps(log)))


def test_cbor_may_be_gzipped_and_a_scenarios_suffix_in_capitals(write, streams, tmp_path):
    (tmp_path / "a.jrl.cbor.gz").write_bytes(gzip.compress(cbor2.dumps(json.loads(jrl_text()))))
    assert streams(tmp_path / "a.jrl.cbor.gz") == streams(write("a.jrl", jrl_text()))
    assert len(open_source(write("MINE.JSON", '{"robots": 2, "duration_s": 1}')).robots) == 2


@pytest.mark.parametrize("scale", [1, 1000])
def test_times_in_milliseconds_get_a_note(write, scale):
    lines = (json.dumps(m | {"t": m["t"] * scale}) for m in drive(30))
    notes = open_source(write("day/robots/0.jsonl", "\n".join(lines)).parents[1]).notes
    assert any("in seconds" in note for note in notes) == (scale > 1)


def test_exports_keep_long_ids_and_large_stamps_apart(tmp_path):
    def estimates(ids, size):
        return Estimates(np.array(ids), ["mine"] * 2, np.zeros((2, size)), np.array([np.eye(size)] * 2))

    path = Trajectory(np.full(2, 1.7e12), estimates([0, 1], 3))
    write_exports(estimates([2**62, 2**62 + 1], 2), {0: path}, tmp_path / "out")
    layer = json.loads((tmp_path / "out" / "landmarks.geojson").read_text(), parse_int=float)
    assert [int(each["properties"]["id"]) for each in layer["features"]] == [2**62, 2**62 + 1]
    assert np.diff(np.loadtxt(tmp_path / "out" / "0.tum")[:, 0]) > 0


def test_a_rounded_copy_of_a_sighting_or_a_prior_counts_once(write, streams):
    def saved(digits):
        x, y = f"{np.pi:.{digits}f}", f"{np.e:.{digits}f}"
        return [f"EDGE_SE2_XY 1 99 {x} {y} 25 0 25", f"EDGE_PRIOR_SE2 1 {x} {y} 0 25 0 0 25 0 25"]

    apart = [f"EDGE_PRIOR_SE2 2 {x} 6000000 0 1 0 0 1 0 1" for x in (500000, 500001)]
    joined = streams(write("a.g2o", g2o_of(SE2, *apart, *saved(9), *saved(6))), robots=1)
    assert joined == streams(write("a.g2o", g2o_of(SE2, *apart, *saved(9))), robots=1)
    assert sum(m.value[1] == 6e6 for m in joined[0] if hasattr(m, "value")) == 2


@pytest.mark.parametrize("gap", [5, 4])
def test_two_robots_files_may_not_share_ids_that_have_gaps(write, gap):
    write("set/0.g2o", edges_of(pairwise(range(0, 50, 5))))
    other = write("set/1.g2o", edges_of(pairwise(range(0, 50, gap))).replace(" 1 0 0 1 0 0", " 2 0 0 1 0 0"))
    with pytest.raises(InputError, match="ids of their own"):
        open_source(other.parent)


@pytest.mark.parametrize(("drawn", "is_rough"), [("EPSG:2383", True), ("EPSG:32634", False)])
def test_a_projection_knows_when_it_has_no_datum_shift(drawn, is_rough):
    assert Projection(Grid(drawn), "EPSG:4326").lacks_datum_shift == is_rough
