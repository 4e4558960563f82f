"""Reads one bag's odometry, transforms and detections into rows of numbers."""

import re
from collections import defaultdict
from collections.abc import Iterator, Mapping
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any, NamedTuple

import numpy as np

from driftmap.formats.bags.settings import Note, Settings, is_called, number_of
from driftmap.formats.bags.variances import of_a_position, of_speeds
from driftmap.model.errors import InputError

_ODOMETRY, _TRANSFORMS = "nav_msgs/msg/Odometry", ("tf2_msgs/msg/TFMessage", "tf/msg/tfMessage")
_LISTS, _IDS = ("detections", "markers", "transforms"), ("id", "marker_id", "fiducial_id")
_NO_VARIANCES, NO_TURN = (0.0,) * 6, (0.0, 0.0, 0.0, 1.0)

# The columns of a row. The order is the message's place in the bag. The time is the stamp or the time of
# logging, as the settings say. The variances are an odometry's speeds', or a detection's.
ORDER, LOGGED, STAMP, TIME, POSE, POSITION, VARIANCES = 0, 1, 2, 3, slice(4, 11), slice(4, 7), slice(11, 17)
Row = tuple[float, ...]


class Stream(NamedTuple):
    """What a series of rows is of."""

    topic: str
    parent: str  # The frame in which they are stated.
    child: str  # The frame that they place. A detector's list names none.
    tags: tuple[int, ...] = ()  # A tag's number, or the numbers of a bundle, ascending.


@dataclass
class Contents:
    topics: dict[str, str]  # With their types.
    odometry_topic: str  # As it was set or found. It is empty if any topic of transforms may have it.
    tag_topics: set[str]  # Those that were set.
    odometry: dict[Stream, list[Row]] = field(default_factory=lambda: defaultdict(list))
    transforms: dict[Stream, list[Row]] = field(default_factory=lambda: defaultdict(list))
    mounts: dict[Stream, list[Row]] = field(default_factory=lambda: defaultdict(list))  # All of `/tf_static`.
    detections: dict[Stream, list[Row]] = field(default_factory=lambda: defaultdict(list))


def contents_of(path: Path, settings: Settings, note: Note) -> Contents:
    try:
        from driftmap.formats.bags.storage import opened
    except ImportError:
        raise InputError("a ROS bag needs driftmap's extra `bags`: pip install -U rosbags mcap") from None
    with opened(path, note) as bag:
        reader = Reader({name: topic.kind for name, topic in bag.topics.items()}, settings)
        for order, (topic, logged_s, message) in enumerate(bag.messages(reader.wanted())):
            reader.take(topic, (order, logged_s), message)
    return reader.contents


def may_be_read(topic: str, kind: str, settings: Settings) -> bool:
    """Whether a reader could want it, whatever other topics there come to be."""
    if kind == _ODOMETRY:
        return is_called(topic, settings.odometry or topic)
    return kind in _TRANSFORMS or any(is_called(topic, name) for name in settings.tag_topics())


def is_static(topic: str) -> bool:
    return topic.endswith("tf_static")


class Reader:
    """Takes the messages of topics with those types, in turn."""

    def __init__(self, topics: Mapping[str, str], settings: Settings) -> None:
        self._settings, self._topics, self._tag_frame = settings, topics, re.compile(settings.tag_frames)
        odometry_topic = self._odometry_topic()
        tag_topics = {self._named("tags", name) for name in settings.tag_topics()}
        self.contents = Contents(dict(topics), odometry_topic, tag_topics)

    def wanted(self) -> list[str]:
        named = self.contents.odometry_topic, *self.contents.tag_topics
        return [topic for topic, kind in self._topics.items() if topic in named or kind in _TRANSFORMS]

    def take(self, topic: str, arrival: Row, message: Any) -> None:
        """`arrival` is the message's order and its time of logging."""
        if self._topics[topic] in _TRANSFORMS:
            for transform in message.transforms:
                self._take_transform(topic, arrival, transform)
        elif topic == self.contents.odometry_topic:
            stream = Stream(topic, _frame(message.header.frame_id), _frame(message.child_frame_id))
            pose = _pose(message.pose.pose.position, message.pose.pose.orientation)
            row = *self._times(arrival, message.header), *pose, *of_speeds(message.twist.covariance)
            self.contents.odometry[stream].append(row)
        else:
            for tags, header, numbers in _detections(topic, message):
                stream = Stream(topic, _frame(header.frame_id), "", tags)
                self.contents.detections[stream].append((*self._times(arrival, header), *numbers))

    def _take_transform(self, topic: str, arrival: Row, message: Any) -> None:
        stream = Stream(topic, _frame(message.header.frame_id), _frame(message.child_frame_id))
        pose = _pose(message.transform.translation, message.transform.rotation)
        row = *self._times(arrival, message.header), *pose, *_NO_VARIANCES
        tag = self._tag_frame.fullmatch(stream.child)
        if is_static(topic):
            self.contents.transforms[stream] = [row]
            self.contents.mounts[stream].append(row)
        elif not (tag and tag[1]):
            self.contents.transforms[stream].append(row)
        elif topic in self.contents.tag_topics or not self._settings.tags:
            self.contents.detections[stream._replace(tags=(number_of(tag[1]),))].append(row)

    def _times(self, arrival: Row, header: Any) -> Row:
        stamp_s = header.stamp.sec + header.stamp.nanosec / 1e9
        return *arrival, stamp_s, arrival[LOGGED] if self._settings.clock == "log" else stamp_s

    def _odometry_topic(self) -> str:
        found = [name for name, kind in self._topics.items() if kind == _ODOMETRY]
        if self._settings.odometry:
            topic = self._named("odometry", self._settings.odometry)
            if (kind := self._topics[topic]) not in (_ODOMETRY, *_TRANSFORMS):
                raise InputError(f"{topic} holds {kind}; set odometry to one of {[*found, '/tf']}")
            return topic
        if len(found) > 1:
            raise InputError(f"it has several topics of odometry; set odometry to one of {', '.join(found)}")
        return "".join(found)

    def _named(self, setting: str, name: str) -> str:
        """That topic or, as each robot may have a namespace, the only one that ends so."""
        found = [topic for topic in self._topics if is_called(topic, name)]
        found = [topic for topic in found if _frame(topic) == _frame(name)] or found
        if len(found) != 1:
            topics = ", ".join(found or self._topics)
            raise InputError(f"it has no one topic {name}; set {setting} to one of {topics}")
        return found[0]


def _detections(topic: str, message: Any) -> Iterator[tuple[tuple[int, ...], Any, Row]]:
    """Each one's numbers, header, pose and variances. Detectors' types differ, but share field names."""
    if hasattr(message, "marker_ids"):
        for tag, pose in zip(message.marker_ids, message.poses, strict=True):
            yield (int(tag),), message.header, (*_pose(pose.position, pose.orientation), *_NO_VARIANCES)
        return
    items = next((getattr(message, name) for name in _LISTS if hasattr(message, name)), [message])
    for item in items:
        tags = next((np.ravel(getattr(item, name)) for name in _IDS if hasattr(item, name)), None)
        layers = [message, item]
        while inner := getattr(layers[-1], "pose", None) or getattr(layers[-1], "transform", None):
            layers.append(inner)
        point = getattr(layers[-1], "position", None) or getattr(layers[-1], "translation", None)
        turn = getattr(layers[-1], "orientation", None) or getattr(layers[-1], "rotation", None)
        headers = [x.header for x in layers if hasattr(x, "header") and x.header.frame_id]
        if tags is None or point is None or not headers:
            raise InputError(
                f"{topic} gives no tags' poses in a frame, perhaps only their pixels; set tags to a topic "
                "that does, which for a ROS 2 detector is usually /tf"
            )
        variances = next(
            (of_a_position(x.covariance) for x in layers if hasattr(x, "covariance")), _NO_VARIANCES
        )
        if len(tags):
            yield tuple(sorted(map(int, tags))), headers[-1], (*_pose(point, turn), *variances)


def _frame(name: str) -> str:
    return name.lstrip("/")


def _pose(point: Any, turn: Any) -> Row:
    return point.x, point.y, point.z, *((turn.x, turn.y, turn.z, turn.w) if hasattr(turn, "w") else NO_TURN)
