import re

import numpy as np
import pytest
from scipy.sparse import coo_array
from scipy.sparse.csgraph import connected_components

from driftmap.formats import open_source
from driftmap.geometry import GROUPS
from driftmap.model.errors import InputError
from driftmap.model.measurements import Closure, Odometry, PosePrior, Sighting, Start, Survey

NOISE = "40 1 2 50 3 60"
VERTICES = "".join(f"VERTEX_SE2 {i} {i + 10.5} 2.5 0.25\n" for i in range(4)) + "VERTEX_XY 1 3.5 4.5\n"
EDGES = f"""EDGE_SE2 0 1 1.5 0.1 0.01 {NOISE}
EDGE_SE2 1 2 1.25 0.2 0.02 {NOISE}
EDGE_SE2 2 3 1.125 0.3 0.03 {NOISE}
EDGE_SE2 0 3 3.5 0.4 0.04 {NOISE}
EDGE_SE2_XY 1 1 2.5 3.5 10 1 20
"""
CLEAN = VERTICES + EDGES
UNIT_3D = "1 0 0 0 0 0 1 0 0 0 0 1 0 0 0 1 0 0 1 0 1"
A, B = ord("a") << 56, ord("b") << 56


def kinds(stream):
    return [type(m) for m in stream]


def test_one_trajectory_is_cut_among_robots_and_the_odometry_across_the_cut_is_trusted(write, streams):
    first, second = streams(write("a.g2o", CLEAN), robots=2).values()
    assert kinds(first) == [PosePrior, Odometry, Closure, Closure, Sighting]
    assert first[0].value == [10.5, 2.5, 0.25]
    assert kinds(second) == [Start, Odometry]
    closures = {(m.pose, m.peer, m.peer_pose): m.trusted for m in first if isinstance(m, Closure)}
    assert closures == {(1, 1, 2): True, (0, 1, 3): False}
    assert first[4].trusted
    assert first[1].information == [[40, 1, 2], [1, 50, 3], [2, 3, 60]]


@pytest.mark.parametrize(
    ("name", "text"),
    [
        ("a.g2o.gz", CLEAN),
        ("a.G2O", "\ufeff" + CLEAN.replace("\n", "\r\n")),
        ("a.g2o", "# A square\n\n" + CLEAN.replace("\n", "  # note\n\n")),
        ("a.g2o", "   " + CLEAN.replace(" ", " \t  ").rstrip()),
        ("a.g2o", CLEAN.replace(".", ",")),
        ("a.g2o", "".join(reversed(CLEAN.splitlines(keepends=True)))),
        ("a.g2o", CLEAN + "FIX 0\n"),
        ("a.g2o", VERTICES.splitlines(keepends=True)[0] + EDGES),
        ("a.g2o", CLEAN.replace("VERTEX_SE2 2 12.5", "VERTEX_SE2 2 nan")),
        ("a.g2o", CLEAN.replace("EDGE_SE2 1 2", "EDGE_SE2 1.0 2.000e+00")),
    ],
)
def test_files_as_people_have_them_give_the_clean_files_result(write, streams, name, text):
    assert streams(write("other/" + name, text), robots=1) == streams(write("a.g2o", CLEAN), robots=1)


@pytest.mark.parametrize(
    ("line", "cause"),
    [
        ("EDGE_SE2_BEARING 0 1 0.5 10", "set skip_tags=EDGE_SE2_BEARING"),
        (f"EDGE_SE2 0 2 nan 0 0 {NOISE}", "'nan' is not a finite number"),
        (f"EDGE_SE2 0 2 1e30 0 0 {NOISE}", "within"),
        (f"EDGE_SE2 0 2 one 0 0 {NOISE}", "'one' is not a number"),
        ("EDGE_SE2 0 2 1 0 0", "noise matrix is missing"),
        ("EDGE_SE2 0 2 1 0 0 40 1", "takes 11 numbers"),
        ("EDGE_SE2 0 2 1 0 0 0 0 0 0 0 0", "all zeros"),
        ("EDGE_SE2 0 2 1 0 0 -4 0 0 1 0 1", "negative entry"),
        ("EDGE_SE2 0 2 1 0 0 1,000 0 0 1 0 1", "the comma in '1,000' is ambiguous"),
        (f"EDGE_SE2 0 6.98959e+18 1 0 0 {NOISE}", "in full"),
        (f"EDGE_SE2 0 2.5 1 0 0 {NOISE}", "not an id"),
        (f"EDGE_SE2 2 2 1 0 0 {NOISE}", "to itself"),
        (f"EDGE_SE3:QUAT 0 2 1 0 0 0 0 0 1 {UNIT_3D}", "dimension"),
        ("VERTEX_SE2 2 9 9 0", "already has a vertex"),
        ("FIX 77", "no vertex"),
    ],
)
def test_an_ambiguous_line_gets_the_file_the_line_and_the_cause(write, line, cause):
    with pytest.raises(InputError, match=rf"a\.g2o, line 11: .*{re.escape(cause)}"):
        open_source(write("a.g2o", CLEAN + line))


def test_skipped_tags_and_missing_noise_take_a_setting(write, streams):
    path = write("a.g2o", "EDGE_SE2 0 1 1 0 0\nOTHER 1\nOTHER 2")
    settings = {"skip_tags": "OTHER", "sigma_m": "0.5", "sigma_rad": "0.25"}
    assert streams(path, robots=1, overrides=settings)[0][1].sigma == [0.5, 0.5, 0.25]
    assert open_source(path, overrides=settings).notes == [f"{path}, line 2 and 1 more: OTHER is skipped"]


@pytest.mark.parametrize(
    ("noise", "expected", "note"),
    [
        ("4 9 0 4 0 1", [[4, 0, 0], [0, 4, 0], [0, 0, 1]], "only its diagonal"),
        ("4 4 0 4 0 1", [[4, 4, 0], [4, 4, 0], [0, 0, 1]], "singular"),
        ("4 1 0 4 0 0", [[4, 1, 0], [1, 4, 0], [0, 0, 0]], "singular"),
        ("1e12 999999.9 0 1 0 1", [[1e12, 999999.9, 0], [999999.9, 1, 0], [0, 0, 1]], None),
    ],
)
def test_a_matrix_is_repaired_only_if_it_must_be_and_never_silently(write, noise, expected, note):
    source = open_source(write("a.g2o", f"EDGE_SE2 0 1 1 0 0 {noise}"), robots=1)
    step = list(source.measurements(0))[1]
    assert np.allclose(
        step.information or np.diag(np.power(step.sigma, -2.0)), expected, rtol=1e-7, atol=2e-6
    )
    assert [note in text and "line 1" in text for text in source.notes] == ([True] if note else [])


def test_a_quaternion_is_made_unit_unless_it_is_no_rotation(write, streams):
    step = streams(write("a.g2o", f"EDGE_SE3:QUAT 0 1 1 2 3 0 0 0.606 0.808 {UNIT_3D}"), robots=1)[0][1]
    assert step.value == pytest.approx([1, 2, 3, 0, 0, 0.6, 0.8])
    for text in (
        "EDGE_SE3:QUAT 0 1 1 2 3 0 0 0 0 ",
        "VERTEX_SE3:QUAT 0 0 0 0 0 0 0 0\nEDGE_SE3:QUAT 0 1 1 2 3 0 0 0 1 ",
    ):
        with pytest.raises(InputError, match="line 1: the quaternion has length 0"):
            open_source(write("b.g2o", text + UNIT_3D))


def test_the_files_own_priors_replace_the_one_on_the_first_pose(write, streams):
    stream = streams(
        write("a.g2o", CLEAN + f"EDGE_PRIOR_SE2 2 7 8 0.5 {NOISE}\nEDGE_PRIOR_XY 1 5 6 4 0 4"), robots=1
    )[0]
    assert isinstance(stream[0], Start)
    assert [(m.pose, m.value) for m in stream if isinstance(m, PosePrior)] == [(2, [7, 8, 0.5])]
    assert [(m.landmark, m.value, m.sigma) for m in stream if isinstance(m, Survey)] == [
        (1, [5, 6], [0.5, 0.5])
    ]


def test_a_disconnected_graph_starts_a_new_path_and_says_so(write, streams):
    path = write("a.g2o", CLEAN + f"EDGE_SE2 21 20 1 0 0 {NOISE}")
    assert kinds(streams(path, robots=1)[0])[-2:] == [Start, Odometry]
    assert "disconnected" in open_source(path).notes[0]


@pytest.mark.parametrize("seed", range(20))
def test_a_closure_is_trusted_only_if_the_graph_falls_apart_without_it(write, streams, seed):
    def parts(pairs):
        return connected_components(coo_array((np.ones(len(pairs)), np.transpose(pairs)), shape=(14, 14)))[0]

    rng = np.random.default_rng(seed)
    pairs = [tuple(rng.choice(14, 2, replace=False).tolist()) for _ in range(14)]
    path = write("a.g2o", "".join(f"EDGE_SE2 {a} {b} {i} 0 0 {NOISE}\n" for i, (a, b) in enumerate(pairs)))
    keys = open_source(path, robots=1).pose_keys
    for closure in (m for m in streams(path, robots=1)[0] if isinstance(m, Closure)):
        others = pairs.copy()
        others.remove((keys[0, closure.pose], keys[0, closure.peer_pose]))
        assert closure.trusted == (parts(others) > parts(pairs))


@pytest.mark.parametrize(
    ("again", "counts"),
    [
        (f"EDGE_SE2 0 1 1 0 0 {NOISE}", False),
        (f"EDGE_SE2 1 0 -1.000001 0 0 {NOISE}", False),
        (f"EDGE_SE2 0 1 1.01 0 0 {NOISE}", True),
        ("EDGE_SE2 0 1 1 0 0 1 0 0 1 0 900", True),
    ],
)
def test_an_edge_that_is_written_again_counts_once(write, streams, again, counts):
    path = write("a.g2o", f"EDGE_SE2 0 1 1 0 0 {NOISE}\n{again}")
    assert kinds(streams(path, robots=1)[0]) == [PosePrior, Odometry] + [Closure] * counts
    notes = [] if counts else [f"{path}, line 2: the measurement repeats an earlier one, and counts once"]
    assert open_source(path).notes == notes


@pytest.mark.parametrize(("a", "b"), [(A, B), (0, 100)])
@pytest.mark.parametrize("reversed_copy", [False, True])
def test_an_edge_in_both_robots_files_is_one_measurement(write, streams, a, b, reversed_copy):
    def own(first):
        return f"EDGE_SE2 {first} {first + 1} 1 0 0 {NOISE}\n"

    shared = f"EDGE_SE2 {a + 1} {b + 1} 2 3 0.5 {NOISE}\n"
    inverse = " ".join(f"{x:.6f}" for x in GROUPS[2].inverse(np.array([2, 3, 0.5])))
    write("set/0.g2o", own(a) + shared)
    folder = write(
        "set/1.g2o.gz", own(b) + (f"EDGE_SE2 {b + 1} {a + 1} {inverse} {NOISE}" if reversed_copy else shared)
    ).parent
    first, second = streams(folder).values()
    assert kinds(first) == [PosePrior, Odometry, Closure] and kinds(second) == [Start, Odometry]
    assert (first[2].pose, first[2].peer, first[2].peer_pose, first[2].trusted) == (
        1,
        1,
        (b + 1) % 2**56,
        False,
    )


def test_robots_files_joined_into_one_still_count_a_shared_edge_once(write, streams):
    by_robot = streams(write("a.g2o", f"EDGE_SE2 {A} {B} 2 3 0.5 {NOISE}\n" * 2))
    assert kinds(by_robot[0]) == [PosePrior, Closure]


def test_files_that_each_count_poses_from_zero_are_refused(write):
    write("set/0.g2o", f"EDGE_SE2 0 1 1 0 0 {NOISE}")
    with pytest.raises(InputError, match=r"1\.g2o, line 1: .*ids of their own"):
        open_source(write("set/1.g2o", f"EDGE_SE2 0 1 2 0 0 {NOISE}").parent)


def test_keys_too_large_for_a_robot_are_numbered_in_order(write):
    source = open_source(write("a.g2o", f"EDGE_SE2 {2**64 - 2} {2**64 - 1} 1 0 0 {NOISE}"), robots=1)
    assert source.pose_keys == {(0, 0): 2**64 - 2, (0, 1): 2**64 - 1}


def test_binary_and_cut_off_files_are_named(write, tmp_path):
    whole = write("a.g2o.gz", CLEAN).read_bytes()
    for name, content in {"b.g2o": whole, "c.g2o.gz": whole[:-20], "d.g2o.gz": CLEAN.encode()}.items():
        (tmp_path / name).write_bytes(content)
        with pytest.raises(InputError, match=name):
            open_source(tmp_path / name)
