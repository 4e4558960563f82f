"""A made-up drive as ROS messages, and a writer of bags in every storage."""

from dataclasses import dataclass, replace

import numpy as np
from rosbags import rosbag1, rosbag2
from rosbags.typesys import Stores, get_types_from_msg, get_typestore

from driftmap.geometry import GROUPS

SPACE, EPOCH_S = GROUPS[3], 1_790_000_000
OPTICAL = np.array([0, 0, 0, -0.5, 0.5, -0.5, 0.5])
TYPES = {
    "wall_tags/msg/Found": "int32[] id\ngeometry_msgs/Pose pose",
    "wall_tags/msg/FoundArray": "std_msgs/Header header\nwall_tags/Found[] detections",
    "wall_tags/msg/Rated": "std_msgs/Header header\nint32[] id\ngeometry_msgs/PoseWithCovariance pose",
    "tf2_msgs/msg/TFMessage": "geometry_msgs/TransformStamped[] transforms",
}


def pose(x=0.0, y=0.0, z=0.0, yaw=0.0):
    return np.array([x, y, z, 0, 0, np.sin(yaw / 2), np.cos(yaw / 2)])


@dataclass(frozen=True)
class Message:
    """A transform; or odometry, if it has `variances`; or a detector's list of one, if it has `ids`."""

    topic: str
    t: float
    parent: str
    child: str
    value: np.ndarray
    late_s: float = 0.002
    variances: tuple | None = None  # Six, or a whole covariance.
    ids: tuple | None = None
    stamp_off_s: float = 0.0  # How wrong the clocks are.
    log_off_s: float = 0.0

    def but(self, **changes):
        return replace(self, **changes)


class Drive:
    """A vehicle weaves along a level tunnel, with an exact camera."""

    def __init__(self, seed, seconds=8.0, y=0.0):
        rng, self.seconds, self.y = np.random.default_rng(seed), seconds, y
        self.speed, self.weave, self.rate = rng.uniform([0.9, 0.4, 0.5], [1.3, 0.7, 0.8])
        self.camera = SPACE.compose(pose(*rng.uniform(0.1, 0.6, 3)), OPTICAL)
        self.tags = {k: np.array([2.5 * k - 3, 2.3 * (-1) ** k, 0.8 + 0.3 * (k % 3)]) for k in range(9)}

    def at(self, t):
        slope = self.weave * self.rate * np.sin(self.rate * t)
        side = self.y + self.weave * (1 - np.cos(self.rate * t))
        return pose(self.speed * t, side, yaw=np.arctan2(slope, self.speed))

    def times(self, per_s, first_s=0.0):
        return np.arange(first_s, self.seconds + 1e-9, 1 / per_s).tolist()

    def steady(self, parent, child, value):
        return [Message("/tf", t, parent, child, value) for t in self.times(2)]

    def detections(self, sensor, mount_at, name="tag36h11:{}"):
        for t in self.times(3, 0.113):
            for tag, place in self.tags.items():
                seen = SPACE.to_local(SPACE.compose(self.at(t), mount_at(t)), place)
                if 1 < seen[2] < 7:
                    yield Message("/tf", t, sensor, name.format(tag), pose(*seen), late_s=0.03)

    def messages(self, prefix=""):
        """The usual bag: `/odom`, the same on `/tf`, the camera on `/tf_static`, and tags on `/tf`."""
        odom, base, camera = (prefix + name for name in ("odom", "base_link", "camera"))
        moves = [Message("/tf", t, odom, base, self.at(t)) for t in self.times(20)]
        return [
            Message("/tf_static", 0.0, base, camera, self.camera),
            *(each.but(topic="/odom", variances=(0.0,) * 6) for each in moves),
            *moves,
            *self.detections(camera, lambda _: self.camera),
        ]


def store_of(is_ros1=False):
    store = get_typestore(Stores.ROS1_NOETIC if is_ros1 else Stores.ROS2_HUMBLE)
    for name in TYPES.keys() - store.types.keys():
        store.register(get_types_from_msg(TYPES[name], name))
    return store


def in_order(messages):
    return sorted(messages, key=lambda each: each.t + each.late_s)


def write_bag(path, messages, storage="mcap", compression=None):
    """`storage` is ros1, mcap or sqlite3."""
    is_ros1 = storage == "ros1"
    store = store_of(is_ros1)
    if is_ros1:
        bag = rosbag1.Writer(path)
        if compression:
            bag.set_compression(rosbag1.Writer.CompressionFormat.LZ4)
    else:
        bag = rosbag2.Writer(path, version=8, storage_plugin=rosbag2.StoragePlugin[storage.upper()])
        if compression:
            bag.set_compression(rosbag2.CompressionMode[compression.upper()], rosbag2.CompressionFormat.ZSTD)
    with bag:
        connections = {}
        for each in in_order(messages):
            kind = (message := built(store, each, is_ros1)).__msgtype__
            if each.topic not in connections:
                connections[each.topic] = bag.add_connection(each.topic, kind, typestore=store)
            data = (store.serialize_ros1 if is_ros1 else store.serialize_cdr)(message, kind)
            bag.write(connections[each.topic], nanoseconds(each.t + each.late_s + each.log_off_s), data)
        bag.add_connection("/feedback", "std_msgs/msg/String", typestore=store)
    return path


def nanoseconds(t):
    return EPOCH_S * 10**9 + round(t * 1e9)


def built(store, each, is_ros1):
    def make(name, *fields):
        return store.types[name.replace("/", "/msg/")](*fields)

    stamp = make("builtin_interfaces/Time", *divmod(nanoseconds(each.t + each.stamp_off_s), 10**9))
    header = make("std_msgs/Header", *[0] * is_ros1, stamp, each.parent)
    turn = make("geometry_msgs/Quaternion", *each.value[3:])
    placed = make("geometry_msgs/Pose", make("geometry_msgs/Point", *each.value[:3]), turn)
    stated = np.array(each.variances or (), float)
    covariance = np.diag(stated).ravel() if len(stated) == 6 else stated
    if each.ids and each.variances:
        placed = make("geometry_msgs/PoseWithCovariance", placed, covariance)
        return make("wall_tags/Rated", header, np.array(each.ids, np.int32), placed)
    if each.ids:
        found = make("wall_tags/Found", np.array(each.ids, np.int32), placed)
        return make("wall_tags/FoundArray", header, [found])
    if each.variances:
        still = make("geometry_msgs/Twist", *[make("geometry_msgs/Vector3", 0.0, 0.0, 0.0)] * 2)
        twist = make("geometry_msgs/TwistWithCovariance", still, covariance)
        placed = make("geometry_msgs/PoseWithCovariance", placed, np.zeros(36))
        return make("nav_msgs/Odometry", header, each.child, placed, twist)
    moved = make("geometry_msgs/Transform", make("geometry_msgs/Vector3", *each.value[:3]), turn)
    return make("tf2_msgs/TFMessage", [make("geometry_msgs/TransformStamped", header, each.child, moved)])
