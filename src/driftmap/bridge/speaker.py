"""Publishes the robot's answers in ROS's terms: the pose once, and the odometry's correction on a timer."""

import time
from typing import Any, NamedTuple

import numpy as np

from driftmap.bridge.courier import Answer
from driftmap.bridge.definitions import POSE, TRANSFORMS, store_with
from driftmap.bridge.graph import Graph
from driftmap.formats.bags.measuring import in_plan
from driftmap.formats.bags.settings import SPACE
from driftmap.model.arrays import Floats

PERIOD_S = 0.025
AHEAD_S = 0.5  # A transform is stamped so far ahead, so that a planner can look it up at the present time.
_UNKNOWN = 1e6  # The variance of what a map in 2D leaves out.
_IN_PLAN = [0, 1, 5]


class Names(NamedTuple):
    map_frame: str
    tf_topic: str
    pose_topic: str


class Speaker:
    """`answer`, `note_odometry` and `tick` may each have a thread of their own."""

    def __init__(self, graph: Graph, names: Names) -> None:
        self._store, self._map = store_with(), names.map_frame
        self._say_transform = graph.publisher(names.tf_topic, TRANSFORMS)
        self._say_pose = graph.publisher(names.pose_topic, POSE, is_latched=True)
        self._correction: tuple[int, str, list[float]] | None = None  # Its stretch, its child and itself.
        self._odometry: tuple[int | None, float, float] = None, 0.0, 0.0  # Its stretch, stamp and arrival.

    def note_odometry(self, start: int | None, newest_s: float) -> None:
        if (start, newest_s) != self._odometry[:2]:
            self._odometry = start, newest_s, time.monotonic()

    def answer(self, answer: Answer | None) -> None:
        if answer is None:
            self._correction = None
            return
        anchor, mean, covariance = answer.anchor, answer.pose.mean, answer.pose.covariance
        odometry = np.array(anchor.value)
        if len(mean) == 3:
            mean, odometry = _in_space(mean), _in_space(in_plan(odometry, 2))
            covariance = np.diag(np.full(6, _UNKNOWN))
            covariance[np.ix_(_IN_PLAN, _IN_PLAN)] = answer.pose.covariance
        else:  # A robot's rotations are about the vehicle's axes, and ROS's about the map's.
            (axes := np.eye(6))[3:, 3:] = SPACE.rotation(mean)
            covariance = axes @ covariance @ axes.T
        correction = SPACE.compose(SPACE.compose(mean, SPACE.inverse(odometry)), np.array(anchor.turn))
        self._correction = anchor.start, anchor.frame, correction.tolist()
        placed = self._new("Pose", self._new("Point", *mean[:3]), self._new("Quaternion", *mean[3:]))
        body = self._new("PoseWithCovariance", placed, covariance.ravel())
        self._say_pose(self._encoded(POSE, self._header(anchor.time_s), body))

    def tick(self) -> None:
        """After a break the last correction is wrong, so it waits for one of the new stretch."""
        correction, (start, newest_s, arrived_s) = self._correction, self._odometry
        if correction is not None and correction[0] == start:
            _, child, value = correction
            header = self._header(newest_s + time.monotonic() - arrived_s + AHEAD_S)
            moved = self._new(
                "Transform", self._new("Vector3", *value[:3]), self._new("Quaternion", *value[3:])
            )
            self._say_transform(
                self._encoded(TRANSFORMS, [self._new("TransformStamped", header, child, moved)])
            )

    def _header(self, time_s: float) -> Any:
        types = self._store.types
        stamp = types["builtin_interfaces/msg/Time"](*divmod(round(time_s * 1e6) * 1000, 10**9))
        return types["std_msgs/msg/Header"](stamp, self._map)

    def _new(self, name: str, *fields: Any) -> Any:
        return self._store.types[f"geometry_msgs/msg/{name}"](*fields)

    def _encoded(self, kind: str, *fields: Any) -> bytes:
        return bytes(self._store.serialize_cdr(self._store.types[kind](*fields), kind))


def _in_space(pose: Floats) -> Floats:
    x, y, heading = pose
    return np.array([x, y, 0.0, 0.0, 0.0, np.sin(heading / 2), np.cos(heading / 2)])
