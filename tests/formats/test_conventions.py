"""Each format's order of blocks and quaternions, and what its matrices mean, on noise with no symmetry."""

import json

import numpy as np
import pytest

from driftmap.formats import open_source
from driftmap.geometry import GROUPS
from driftmap.model.errors import InputError
from driftmap.model.measurements import Closure, Odometry, PeerSighting, Sighting

RNG, SE3 = np.random.default_rng(1), GROUPS[3]
ROOT = np.triu(RNG.normal(size=(6, 6))) + np.diag([9, 8, 7, 6, 5, 4])
MATRIX = ROOT.T @ ROOT
MEASURED, ACTUAL, OFFSET = SE3.exp(RNG.normal(size=(3, 6)) * 0.6)
A, B = ord("a") << 56, ord("b") << 56


def text(*numbers):
    return " ".join(map(repr, np.concatenate(numbers).tolist()))


def upper(matrix):
    return matrix[np.triu_indices(len(matrix))]


def cost(measurement, residual):
    return residual @ np.array(measurement.information) @ residual / 2


def gtsam_pose(gtsam, pose):
    return gtsam.Pose3(gtsam.Rot3.Quaternion(pose[6], *pose[3:6]), pose[:3])


def test_a_3d_g2o_edge_costs_what_gtsam_says(write, streams):
    gtsam = pytest.importorskip("gtsam")
    vertices = f"VERTEX_SE3:QUAT 0 0 0 0 0 0 0 1\nVERTEX_SE3:QUAT 1 {text(ACTUAL)}\n"
    path = write("a.g2o", vertices + f"EDGE_SE3:QUAT 0 1 {text(MEASURED, upper(MATRIX))}\n")
    graph, values = gtsam.readG2o(str(path), True)
    step = streams(path, robots=1)[0][1]
    assert cost(step, SE3.difference(np.array(step.value), ACTUAL)) == pytest.approx(graph.error(values))


def test_g2os_own_reading_of_rotation_information_is_a_setting(write, streams):
    path = write("a.g2o", f"EDGE_SE3:QUAT 0 1 {text(MEASURED, upper(MATRIX))}")
    step = streams(path, robots=1, overrides={"rotation_noise": "quaternion"})[0][1]
    error = SE3.exp(np.arange(1, 7) * 1e-4)
    assert cost(step, SE3.log(error)) == pytest.approx(error[:6] @ MATRIX @ error[:6] / 2, rel=1e-3)


def test_a_sensor_offset_leaves_the_cost_unchanged(write, streams):
    seen, point = np.array([1.0, 2.0, 3.0]), np.array([0.5, -1.0, 4.0])
    lines = f"""EDGE_SE3_PRIOR 0 5 {text(MEASURED, upper(MATRIX))}
        EDGE_SE3_TRACKXYZ 0 0 5 {text(seen, upper(MATRIX[:3, :3]))}
        PARAMS_SE3OFFSET 5 {text(OFFSET)}"""
    prior, sighting = streams(write("a.g2o", lines), overrides={"rotation_noise": "vector"})[0]
    sensor = SE3.compose(ACTUAL, OFFSET)
    pose_error, point_error = SE3.difference(MEASURED, sensor), SE3.to_local(sensor, point) - seen
    assert cost(prior, SE3.difference(np.array(prior.value), ACTUAL)) == pytest.approx(
        pose_error @ MATRIX @ pose_error / 2
    )
    assert cost(sighting, SE3.to_local(ACTUAL, point) - sighting.value) == pytest.approx(
        point_error @ MATRIX[:3, :3] @ point_error / 2
    )


def test_isam_text_holds_the_upper_root_of_the_information(write, streams):
    lines = f"ODOMETRY 0 1 1 0 0.1 {text(upper(ROOT[:3, :3]))}\nLANDMARK 1 2 3 4 2 1 3"
    _, step, sighting = streams(write("park.txt", lines), robots=1)[0]
    assert np.allclose(step.information, MATRIX[:3, :3])
    assert (sighting.model, sighting.value, sighting.information) == ("position", [3, 4], [[4, 2], [2, 10]])


def test_isam_tags_over_covariances_are_not_guessed_at(write, streams):
    path = write("park.txt", "ODOMETRY 0 1 1 0 0 0.0001 0 0 4e-06 0 4e-06")
    with pytest.raises(InputError, match=r"line 1: .*matrices=covariance"):
        open_source(path)
    assert streams(path, robots=1, overrides={"matrices": "covariance"})[0][1].sigma == pytest.approx(
        [0.01, 0.002, 0.002]
    )


def jrl_text(covariance=MATRIX):
    pose = {
        "type": "Pose3",
        "rotation": np.roll(MEASURED[3:], 1).tolist(),
        "translation": MEASURED[:3].tolist(),
    }

    def between(first, second):
        noise = covariance.ravel().tolist()
        return {
            "type": "BetweenFactorPose3",
            "key1": first,
            "key2": second,
            "measurement": pose,
            "covariance": noise,
        }

    entries = {
        "a": [{"stamp": 10**18, "measurements": [between(A, A + 1)]}],
        "b": [{"stamp": 10**18 + 25 * 10**8, "measurements": [between(B, B + 1), between(A + 1, B + 1)]}],
    }
    truth = {"b": [{"key": B + 1, **pose}]}
    return json.dumps({"measurements": entries, "groundtruth": truth, "outlier_factors": {"b": [[0, 1]]}})


def test_a_jrl_factor_costs_what_gtsam_says(write, streams):
    gtsam = pytest.importorskip("gtsam")
    factor = gtsam.PriorFactorPose3(
        0, gtsam_pose(gtsam, MEASURED), gtsam.noiseModel.Gaussian.Covariance(MATRIX)
    )
    values = gtsam.Values()
    values.insert(0, gtsam_pose(gtsam, ACTUAL))
    step = streams(write("a.jrl.gz", jrl_text()))[1][1]
    assert cost(step, SE3.difference(np.array(step.value), ACTUAL)) == pytest.approx(factor.error(values))


def test_a_jrl_log_keeps_its_times_truth_and_labels(write):
    source = open_source(write("a.jrl", jrl_text()))
    ((robot, seq),) = source.truth().false
    false = next(source.measurements(robot, seq))
    assert isinstance(false, Closure) and (false.t, false.peer, false.trusted) == (2.5, 1, False)
    assert source.truth().poses[1][1] == pytest.approx(MEASURED)


def test_a_singular_covariance_is_refused(write):
    with pytest.raises(InputError, match="robot a, entry 0, measurement 0: the covariance is singular"):
        open_source(write("a.jrl", jrl_text(np.ones((6, 6)))))


CSV_HEADER = "robot_src,pose_src,robot_dst,pose_dst,qx,qy,qz,qw,tx,ty,tz,kappa,tau,is_known_inlier,weight\n"


@pytest.mark.parametrize("spell", [str, lambda table: "Run 3\n" + table.replace(",", ";").replace(".", ",")])
def test_dpgo_puts_the_quaternion_first_and_shares_edges_between_files(write, streams, spell):
    def row(*ids, known):
        return f"{','.join(map(str, ids))},0,0,0.6,0.8,1.5,2,3,50,4,{known},1\n"

    for robot in (0, 2):
        table = CSV_HEADER + row(robot, 0, robot, 1, known=1) + row(0, 1, 2, 1, known=0)
        folder = write(f"set/robot{robot}/measurements.csv", spell(table)).parents[1]
    by_robot = streams(folder)
    assert {robot: len(stream) for robot, stream in by_robot.items()} == {0: 3, 2: 2}
    assert by_robot[2][1].value == pytest.approx([1.5, 2, 3, 0, 0, 0.6, 0.8])
    assert by_robot[2][1].sigma == pytest.approx([0.5] * 3 + [0.1] * 3)


@pytest.fixture
def mrclam(write):
    for robot in (1, 2):
        write(
            f"set/Robot{robot}_Odometry.dat.gz",
            "# Time\n100.0 1.0 0\n100.1 0 0.5\n100.3 NaN NaN\n100.4 0 0\n",
        )
        write(f"set/Robot{robot}_Groundtruth.dat", f"99.9 {robot} 0 3.1\n100.5 {robot} 6 -3.1\n")
    write("set/Robot1_Measurement.dat", "100.19 14 2.0 0.5\n100.38 63 3.0 -0.5\n100.39 99 1.0 0\n")
    write("set/Robot2_Measurement.dat", "100.0 63 1.0 0\n")
    return write("set/Barcodes.dat", "# Subject Barcode\n1 5\n2 14\n6 63\n").parent


def test_mrclam_speeds_become_steps_and_barcodes_become_robots_and_landmarks(mrclam, streams):
    prior, first, peer, second, landmark = streams(mrclam)[1]
    assert prior.value == pytest.approx([1, 1, 3.1 + (2 * np.pi - 6.2) / 6])
    assert isinstance(first, Odometry) and first.value == pytest.approx([0.1, 0, 0.05])
    assert second.value == pytest.approx([0, 0, 0.1])
    assert isinstance(peer, PeerSighting) and (peer.pose, peer.peer, peer.peer_pose, peer.value) == (
        1,
        2,
        1,
        [2, 0.5],
    )
    assert isinstance(landmark, Sighting) and (landmark.pose, landmark.landmark) == (2, 6)
    assert not landmark.trusted
    notes = " ".join(open_source(mrclam).notes)
    assert "Robot1_Measurement.dat, line 3: a sighting of an unknown barcode" in notes and "NaN" in notes


def test_mrclam_barcodes_the_wrong_way_round_are_refused(mrclam, write):
    write("set/Barcodes.dat", "5 1\n14 2\n63 6\n")
    with pytest.raises(InputError, match="not in the second column of Barcodes"):
        open_source(mrclam)


ROOT_2D, INFORMATION_2D = ROOT[:3, :3], MATRIX[:3, :3]
TOROS = INFORMATION_2D[[0, 0, 1, 2, 0, 1], [0, 1, 1, 2, 2, 2]]


@pytest.mark.parametrize(
    ("matrix", "other_line", "settings", "expected"),
    [
        (upper(ROOT_2D), "LANDMARK 1 5 1 2 3 0 3", {}, INFORMATION_2D),
        ([2, 0, 0, 3, 0, 4], "", {}, np.diag([4, 9, 16])),
        ([2, 0, 3, 4, 0, 0], "", {}, np.diag([2, 3, 4])),
        (TOROS, "VERTEX2 0 0 0 0", {}, INFORMATION_2D),
        (TOROS, "", {"matrices": "toro"}, INFORMATION_2D),
        (upper(INFORMATION_2D), "VERTEX2 0 0 0 0", {"matrices": "information"}, INFORMATION_2D),
        ([1, 0, 0, 1, 0, 1], "VERTEX2 0 0 0 0", {}, np.eye(3)),
        ([9, 1, 2, 8, 1, 7], "", {}, None),
        ([2, 0, 0, 3, 0, 4], "VERTEX2 0 0 0 0", {}, None),
    ],
)
def test_edge2_is_isams_or_toros_if_the_file_tells(write, streams, matrix, other_line, settings, expected):
    path = write("a.txt", f"EDGE2 0 1 1 0 0.1 {text(matrix)}\n{other_line}")
    if expected is None:
        with pytest.raises(InputError, match=r"line 1: .*matrices=toro"):
            open_source(path)
    else:
        step = streams(path, robots=1, overrides=settings)[0][1]
        assert np.allclose(step.information or np.diag(np.power(step.sigma, -2.0)), expected)


@pytest.mark.parametrize(
    ("matrix", "other_line"),
    [(ROOT, "POINT3 1 4 1 2 3 2 0 0 2 0 2\nSOLVE"), (ROOT, ""), (MATRIX, "VERTEX3 0 0 0 0 0 0 0")],
)
def test_edge3_has_roll_pitch_and_yaw(write, streams, matrix, other_line):
    gtsam = pytest.importorskip("gtsam")
    lines = f"EDGE3 0 1 1 2 3 0.1 0.2 0.3 {text(upper(matrix))}\n{other_line}"
    step = streams(write("a.txt", lines), robots=1)[0][1]
    assert SE3.rotation(np.array(step.value)) == pytest.approx(gtsam.Rot3.Ypr(0.3, 0.2, 0.1).matrix())
    axes = np.eye(6)
    axes[:3, :3] = SE3.rotation(np.array(step.value)) if matrix is ROOT else np.eye(3)  # iSAM's, or TORO's.
    assert np.allclose(axes @ step.information @ axes.T, MATRIX)


def test_gtsams_sightings_are_read(write, streams):
    lines = "EDGE_SE2 0 1 1 0 0 1 0 0 1 0 1\nBR 1 7 0.25 9 0.02 0.5\nLANDMARK2 1 8 3 4 4 0 25"
    *_, polar, position = streams(write("a.graph", lines), robots=1)[0]
    assert (polar.landmark, polar.value, polar.sigma) == (7, [9, 0.25], pytest.approx([0.5, 0.02]))
    assert (position.model, position.value, position.sigma) == ("position", [3, 4], [0.5, 0.2])
