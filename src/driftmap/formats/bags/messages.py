"""Reads one bag's odometry, transforms and detections into rows of numbers."""

import re
from collections import defaultdict
from collections.abc import Iterator, Mapping
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

import numpy as np

from driftmap.formats.bags.settings import Settings
from driftmap.model.errors import InputError

_ODOMETRY, _TRANSFORMS = "nav_msgs/msg/Odometry", ("tf2_msgs/msg/TFMessage", "tf/msg/tfMessage")
_LISTS, _IDS = ("detections", "markers", "transforms"), ("id", "marker_id", "fiducial_id")

Row = tuple[float, ...]


@dataclass
class Contents:
    """A time is a stamp or the time of logging, as the settings say. A `logged` one is always the latter."""

    topics: dict[str, str]  # With their types.
    odometry_topic: str = ""
    frames: tuple[str, str] = "", ""  # Those of the odometry's topic: where it is fixed, and what moves.
    odometry: list[Row] = field(default_factory=list)  # Logged, time and pose.
    twist_variances: list[Any] = field(default_factory=list)
    # By parent and child: logged, time and pose. A static transform has one row.
    transforms: dict[tuple[str, str], list[Row]] = field(default_factory=lambda: defaultdict(list))
    # By the sensor's frame and the tag's number: logged, time, position, and the largest stated variance.
    detections: dict[tuple[str, int], list[Row]] = field(default_factory=lambda: defaultdict(list))


def contents_of(path: Path, settings: Settings) -> Contents:
    try:
        from rosbags.highlevel import AnyReader
        from rosbags.typesys import Stores, get_typestore
    except ImportError:
        raise InputError("a ROS bag needs driftmap's extra `bags`: pip install rosbags") from None
    try:
        with AnyReader([path], default_typestore=get_typestore(Stores.LATEST)) as bag:
            reader = _Reader({each.topic: each.msgtype for each in bag.connections}, settings)
            wanted = [each for each in bag.connections if reader.wants(each.topic)]
            for connection, logged_ns, data in bag.messages(wanted) if wanted else ():
                reader.take(connection.topic, logged_ns / 1e9, bag.deserialize(data, connection.msgtype))
    except InputError:
        raise
    except Exception as error:  # A damaged bag fails in the libraries of its storage, each in its own way.
        raise InputError(f"it can't be read as a ROS bag: {error or type(error).__name__}") from None
    return reader.contents


class _Reader:
    def __init__(self, topics: Mapping[str, str], settings: Settings) -> None:
        self._settings, self._topics, self._tag_frame = settings, topics, re.compile(settings.tag_frames)
        self._frame_of_tag: dict[int, str] = {}
        self.contents = Contents(dict(topics), self._odometry_topic())
        self._tag_topics = {name for name, kind in topics.items() if kind in _TRANSFORMS}
        if settings.tags:
            names = [name.strip() for name in settings.tags.split(",") if name.strip() != "none"]
            self._tag_topics = {self._named("tags", name) for name in names}

    def wants(self, topic: str) -> bool:
        return (
            topic in (self.contents.odometry_topic, *self._tag_topics) or self._topics[topic] in _TRANSFORMS
        )

    def take(self, topic: str, logged_s: float, message: Any) -> None:
        if self._topics[topic] in _TRANSFORMS:
            for transform in message.transforms:
                self._take_transform(topic, logged_s, transform)
        elif topic == self.contents.odometry_topic:
            self.contents.frames = _frame(message.header.frame_id), _frame(message.child_frame_id)
            pose = _pose(message.pose.pose.position, message.pose.pose.orientation)
            self.contents.odometry.append((logged_s, self._time_s(message.header, logged_s), *pose))
            self.contents.twist_variances.append(message.twist.covariance[::7].copy())
        else:
            for tag, header, numbers in _detections(topic, message):
                row = logged_s, self._time_s(header, logged_s), *numbers
                self.contents.detections[_frame(header.frame_id), tag].append(row)

    def _take_transform(self, topic: str, logged_s: float, message: Any) -> None:
        parent, child = _frame(message.header.frame_id), _frame(message.child_frame_id)
        pose = _pose(message.transform.translation, message.transform.rotation)
        row = logged_s, self._time_s(message.header, logged_s), *pose
        if topic.endswith("tf_static"):
            self.contents.transforms[parent, child] = [row]
        elif (tag := self._tag_frame.fullmatch(child)) and (tag[1] or "").isdecimal():
            if topic not in self._tag_topics:
                return
            if (other := self._frame_of_tag.setdefault(int(tag[1]), child)) != child:
                raise InputError(f"{other} and {child} are both tag {int(tag[1])}; choose with tag_frames")
            self.contents.detections[parent, int(tag[1])].append((*row[:5], 0.0))
        else:
            self.contents.transforms[parent, child].append(row)

    def _time_s(self, header: Any, logged_s: float) -> float:
        return logged_s if self._settings.clock == "log" else header.stamp.sec + header.stamp.nanosec / 1e9

    def _odometry_topic(self) -> str:
        """Empty if the odometry is among the transforms."""
        found = [name for name, kind in self._topics.items() if kind == _ODOMETRY]
        if self._settings.odometry:
            topic = self._named("odometry", self._settings.odometry)
            if (kind := self._topics[topic]) not in (_ODOMETRY, *_TRANSFORMS):
                raise InputError(f"{topic} holds {kind}; set odometry to one of {[*found, '/tf']}")
            return topic * (kind == _ODOMETRY)
        if len(found) > 1:
            raise InputError(f"it has several topics of odometry; set odometry to one of {', '.join(found)}")
        return "".join(found)

    def _named(self, setting: str, name: str) -> str:
        """That topic or, as each robot may have a namespace, the only one that ends so."""
        found = [topic for topic in self._topics if f"/{topic}".endswith(f"/{name.lstrip('/')}")]
        found = [topic for topic in found if _frame(topic) == _frame(name)] or found
        if len(found) != 1:
            topics = ", ".join(found or self._topics)
            raise InputError(f"it has no one topic {name}; set {setting} to one of {topics}")
        return found[0]


def _detections(topic: str, message: Any) -> Iterator[tuple[int, Any, Row]]:
    """Each tag's number, header, position and variance. Detectors' types differ, but share field names."""
    if hasattr(message, "marker_ids"):
        for tag, pose in zip(message.marker_ids, message.poses, strict=True):
            yield int(tag), message.header, (*_point(pose.position), 0.0)
        return
    items = next((getattr(message, name) for name in _LISTS if hasattr(message, name)), [message])
    for item in items:
        tags = next((np.ravel(getattr(item, name)) for name in _IDS if hasattr(item, name)), None)
        layers = [message, item]
        while inner := getattr(layers[-1], "pose", None) or getattr(layers[-1], "transform", None):
            layers.append(inner)
        point = getattr(layers[-1], "position", None) or getattr(layers[-1], "translation", None)
        headers = [x.header for x in layers if hasattr(x, "header") and x.header.frame_id]
        if tags is None or point is None or not headers:
            raise InputError(
                f"{topic} gives no tags' poses in a frame, perhaps only their pixels; set tags to a topic "
                "that does, which for a ROS 2 detector is usually /tf"
            )
        variances = next((x.covariance[:15:7] for x in layers if hasattr(x, "covariance")), [0.0])
        if len(tags):  # A bundle of tags has one pose, which stands for its lowest number.
            yield int(tags.min()), headers[-1], (*_point(point), max(variances))


def _frame(name: str) -> str:
    return name.lstrip("/")


def _point(point: Any) -> Row:
    return point.x, point.y, point.z


def _pose(point: Any, turn: Any) -> Row:
    return *_point(point), turn.x, turn.y, turn.z, turn.w
