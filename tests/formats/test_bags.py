"""Bags as robots record them give the drive that was driven, or a message that names the setting."""

import bz2
import re

import numpy as np
import pytest
from rosbags import rosbag1, rosbag2
from rosbags.typesys import Stores, get_types_from_msg, get_typestore
from scipy.spatial.transform import Rotation
from typer.testing import CliRunner

from driftmap.cli import app
from driftmap.formats import open_source
from driftmap.geometry import GROUPS
from driftmap.model.errors import InputError
from driftmap.model.measurements import Odometry, Sighting
from driftmap.virtual.run import simulate

SPACE, EPOCH_S = GROUPS[3], 1_799_400_000
CAMERA = np.array([0.4, 0.1, 0.6, -0.5, 0.5, -0.5, 0.5])
TAGS = {k: np.array([2.0 * k + 1, 2.2 * (-1) ** k, 1 + 0.4 * (k % 3)]) for k in range(12)}
DETECTORS = {
    "apriltag_ros/msg/Detection": "int32[] id\ngeometry_msgs/PoseWithCovarianceStamped pose",
    "apriltag_ros/msg/Detections": "std_msgs/Header header\napriltag_ros/Detection[] detections",
    "apriltag_msgs/msg/Corner": "int32 id\nfloat64[9] homography",
    "apriltag_msgs/msg/Corners": "std_msgs/Header header\napriltag_msgs/Corner[] detections",
}


def true_pose(t, climb):
    turn = Rotation.from_euler("ZY", [0.3 * np.sin(t), -climb]).as_quat()
    return np.array([1.5 * t, 0.3 * np.sin(t), 1.5 * climb * t, *turn])


def write_bag(
    path, *, climb=0.0, variances=(0,) * 6, tags_ahead_s=0.0, noise_m=0.0, static=True, start_s=0.0
):
    """Odometry at 25 Hz, on a topic and on /tf; and at 7 Hz, detections in three forms."""
    is_ros1, draw = path.suffix == ".bag", np.random.default_rng(len(path.name))
    store = get_typestore(Stores.ROS1_NOETIC if is_ros1 else Stores.ROS2_HUMBLE)
    own = (
        DETECTORS | {"tf2_msgs/msg/TFMessage": "geometry_msgs/TransformStamped[] transforms"}
        if is_ros1
        else DETECTORS
    )
    for name, text in own.items():
        store.register(get_types_from_msg(text, name))

    def make(name, *fields):
        return store.types[name.replace("/", "/msg/")](*fields)

    def header(t, frame):
        stamp = make("builtin_interfaces/Time", *divmod(round((t + start_s + 100) * 1e9), 10**9))
        return make("std_msgs/Header", *[0] * is_ros1, stamp, frame)

    def pose(value, diagonal):
        parts = make("geometry_msgs/Point", *value[:3]), make("geometry_msgs/Quaternion", *value[3:])
        return make(
            "geometry_msgs/PoseWithCovariance", make("geometry_msgs/Pose", *parts), np.diag(diagonal).ravel()
        )

    def transforms(t, parent, children):
        return make(
            "tf2_msgs/TFMessage",
            [
                make(
                    "geometry_msgs/TransformStamped",
                    header(t, parent),
                    child,
                    make(
                        "geometry_msgs/Transform",
                        make("geometry_msgs/Vector3", *x[:3]),
                        make("geometry_msgs/Quaternion", *x[3:]),
                    ),
                )
                for child, x in children.items()
            ],
        )

    messages = [(0.0, "/tf_static", transforms(0, "base_link", {"camera": CAMERA}))] * static
    for t in np.arange(251) / 25:
        still = make("geometry_msgs/Twist", *[make("geometry_msgs/Vector3", 0, 0, 0)] * 2)
        twist = make("geometry_msgs/TwistWithCovariance", still, np.diag(variances).ravel().astype(float))
        growing = pose(true_pose(t, climb), [t] * 6)
        messages.append(
            (t, "/r1/odom", make("nav_msgs/Odometry", header(t, "/odom"), "base_link", growing, twist))
        )
        messages.append((t, "/tf", transforms(t, "odom", {"base_link": true_pose(t, climb)})))
    for t in np.arange(1, 69) / 7:
        camera, head = SPACE.compose(true_pose(t, climb), CAMERA), header(t + tags_ahead_s, "camera")
        seen = {
            k: np.r_[SPACE.to_local(camera, x) + draw.normal(0, noise_m, 3), 0, 0, 0, 1]
            for k, x in TAGS.items()
        }
        seen = {k: x for k, x in seen.items() if 0 < x[2] < 7}
        stamped = {
            k: make("geometry_msgs/PoseWithCovarianceStamped", head, pose(x, [0.0] * 6))
            for k, x in seen.items()
        }
        found = [make("apriltag_ros/Detection", np.array([k], np.int32), x) for k, x in stamped.items()]
        pixels = [make("apriltag_msgs/Corner", k, np.ones(9)) for k in seen]
        on_tf = transforms(t + tags_ahead_s, "camera", {f"tag36h11:{k}": x for k, x in seen.items()})
        messages += [(t + 0.01, "/tf", on_tf)] * 2
        messages.append((t + 0.01, "/poses", make("apriltag_ros/Detections", head, found)))
        messages.append((t + 0.01, "/pixels", make("apriltag_msgs/Corners", head, pixels)))
    storage = rosbag2.StoragePlugin.MCAP if "mcap" in path.name else rosbag2.StoragePlugin.SQLITE3
    with rosbag1.Writer(path) if is_ros1 else rosbag2.Writer(path, version=9, storage_plugin=storage) as bag:
        kinds = {topic: message.__msgtype__ for _, topic, message in messages}
        connections = {
            topic: bag.add_connection(topic, kind, typestore=store) for topic, kind in kinds.items()
        }
        serialize = store.serialize_ros1 if is_ros1 else store.serialize_cdr
        for t, topic, message in sorted(messages, key=lambda each: each[0]):
            bag.write(connections[topic], round((EPOCH_S + t) * 1e9), serialize(message, kinds[topic]))
    return path


def of_kind(source, kind):
    return [m for m in source.measurements(0) if isinstance(m, kind)]


def worst_tag_m(source, climb=0.0):
    """By dead reckoning from the true start."""
    steps, sightings = np.array([m.value for m in of_kind(source, Odometry)]), of_kind(source, Sighting)
    group = GROUPS[dim := len(sightings[0].value)]
    poses = [true_pose(0, climb) if dim == 3 else np.zeros(3)]
    for step in steps:
        poses.append(group.compose(poses[-1], step))
    points = [group.from_local(poses[m.pose], np.array(m.value)) - TAGS[m.landmark][:dim] for m in sightings]
    return np.linalg.norm(points, axis=1).max()


@pytest.mark.parametrize("name", ["one.bag", "in-mcap", "in-sqlite"])
@pytest.mark.parametrize("climb", [0.0, 0.14])
def test_every_form_of_a_drive_puts_the_tags_where_they_hang(tmp_path, name, climb):
    bag = write_bag(tmp_path / name, climb=climb)
    forms = {}, {"odometry": "/tf", "tags": "/tf"}, {"odometry": "odom", "tags": "/poses"}
    sources = [open_source(bag, overrides=form) for form in forms]
    assert all(worst_tag_m(source, climb) < 0.002 for source in sources)
    assert len({len(of_kind(source, Sighting)) for source in sources}) == 1
    assert len(of_kind(sources[0], Odometry)) == 100
    assert len(of_kind(sources[0], Sighting)[0].value) == (3 if climb else 2)


@pytest.mark.parametrize("variances", [(0,) * 6, (1e-3, 1e-3, 1e6, 1e6, 1e6, 1e-3), (-1, 0, 0, 0, 0, np.nan)])
def test_no_placeholder_and_no_covariance_of_the_whole_path_becomes_a_steps_noise(tmp_path, variances):
    bag = write_bag(tmp_path / "bag", variances=variances, noise_m=0.05)
    source = open_source(bag, overrides={"dimension": "3"})
    assert all(0.002 < sigma < 0.008 for m in of_kind(source, Odometry) for sigma in m.sigma)
    assert of_kind(source, Sighting)[0].sigma == pytest.approx([0.05] * 3, rel=0.25)
    assert "set odometry_sigma_m" in str(source.notes) and "set sigma_m" in str(source.notes)
    told = open_source(bag, overrides={"sigma_m": 0.1, "odometry_sigma_m": 0.5, "odometry_sigma_rad": 0.25})
    assert np.sum(np.square([m.sigma for m in of_kind(told, Odometry)]), axis=0) == pytest.approx(
        [2.5, 2.5, 0.625]
    )
    assert of_kind(told, Sighting)[0].sigma == [0.1, 0.1] and not told.notes


@pytest.mark.parametrize(
    ("flaw", "overrides", "advice", "cure"),
    [
        ({"tags_ahead_s": 3.0}, {}, "clock=log", {"clock": "log"}),
        ({"static": False}, {}, "sensor_offset=", {"sensor_offset": ",".join(map(str, CAMERA))}),
        ({}, {"tags": "/pixels"}, "usually /tf", {"tags": "/tf"}),
        ({}, {"odometry": "/odometry"}, "/r1/odom", {"odometry": "/r1/odom"}),
        ({}, {"tags": "/tf", "tag_frames": r"dock_(\d+)"}, "tag36h11:1", {"tag_frames": r".*:(\d+)"}),
    ],
)
def test_what_is_ambiguous_names_the_setting_that_mends_it(tmp_path, flaw, overrides, advice, cure):
    bag = write_bag(tmp_path / "bag", **flaw)
    with pytest.raises(InputError, match=re.escape(advice)):
        open_source(bag, overrides=overrides)
    assert worst_tag_m(open_source(bag, overrides=overrides | cure)) < 0.04


@pytest.mark.parametrize("name", ["one.bag", "in-mcap", "in-sqlite"])
def test_a_bag_that_is_cut_short_is_named(tmp_path, name):
    bag = write_bag(tmp_path / name)
    file = next(bag.glob("in-*")) if bag.is_dir() else bag
    file.write_bytes(file.read_bytes()[:20_000])
    with pytest.raises(InputError, match=f"{name}.*ROS bag"):
        open_source(file)


def test_two_bags_become_two_robots_that_make_one_map(tmp_path):
    bags = (
        write_bag(tmp_path / "a.bag", noise_m=0.03),
        write_bag(tmp_path / "b-mcap", noise_m=0.03, start_s=2.0),
    )
    words = "--set", "odometry=/odom", "--set", "tags=/tf", "--out", tmp_path / "out"
    assert CliRunner().invoke(app, ["convert", *map(str, (*bags, *words))]).exit_code == 0
    recording = open_source(tmp_path / "out")
    assert [next(recording.measurements(robot)).t for robot in recording.robots] == [0.0, 2.0]
    run = simulate(recording, settle_s=8)
    tags = run.fleet.snapshot(1).landmarks
    assert run.report.held and set(tags.frames) == {"robot:0:0"}
    assert np.abs(tags.means - [TAGS[tag][:2] for tag in tags.ids]).max() < 0.15


@pytest.mark.parametrize(
    ("name", "dim", "seconds"),
    [
        ("evo/nav2_turtlebot.mcap", 2, 97),
        ("evo/tf_example", 2, 52),
        ("robot_localization/test1.bag", 2, 395),
        ("robot_localization/test2.bag", 2, 61),
        ("tagslam/test_22/ros2-mcap", 3, 35),
        ("tagslam/test_11/tag_detections.bag.bz2", 3, 225),
    ],
)
def test_real_bags_give_their_odometry(public_data, tmp_path, name, dim, seconds):
    if (bag := public_data / "ros" / name).suffix == ".bz2":
        (tmp_path / bag.stem).write_bytes(bz2.decompress(bag.read_bytes()))
        bag = tmp_path / bag.stem
    source = open_source(bag)
    sigmas = np.array([m.sigma for m in of_kind(source, Odometry)])
    assert source.duration_s == pytest.approx(seconds, abs=1) and sigmas.shape[1] == GROUPS[dim].dof
    assert sigmas.max() < 0.1


def test_a_bag_takes_a_duration(tmp_path):
    bag = write_bag(tmp_path / "bag")
    plain, long = (open_source(bag, overrides=settings) for settings in ({}, {"duration_s": "100"}))
    times_s = [m.t * 100 / plain.duration_s for m in plain.measurements(0, 5)]
    assert [m.t for m in long.measurements(0, 5)] == pytest.approx(times_s)
    assert long.duration_s == pytest.approx(100)
