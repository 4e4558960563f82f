"""Which topics of transforms are the robot's, where several robots each have a `/NAME/tf`."""

from collections import defaultdict
from dataclasses import replace
from functools import cache
from itertools import takewhile

from driftmap.formats.bags.messages import POSE, STAMP, Contents, Row, Stream
from driftmap.model.errors import InputError

Namespace = tuple[str, ...]


def of_one_robot(contents: Contents) -> Contents:
    """Without each namespace that places a frame which a nearer one places too, and those beneath it.

    Nearness is to the odometry's topic, and then to the tags'. A copy of the same moves is no rival.
    """
    frames: dict[Namespace, set[str]] = defaultdict(set)
    for stream in (*contents.transforms, *contents.detections):
        frames[_namespace(stream.topic)].update([] if stream.tags else [stream.child])

    def distance(namespace: Namespace) -> tuple[int, int, int]:
        to_tags = max((_shared(namespace, topic) for topic in contents.tag_topics), default=0)
        return -_shared(namespace, contents.odometry_topic), -to_tags, len(namespace)

    @cache
    def moves(namespace: Namespace) -> set[Row]:
        tracks = (rows for x, rows in contents.transforms.items() if _namespace(x.topic) == namespace)
        return {(row[STAMP], *row[POSE]) for rows in tracks for row in rows if row[POSE] != rows[0][POSE]}

    own: list[Namespace] = []
    others: list[Namespace] = []
    for namespace in sorted(frames, key=distance):
        rivals = (each for each in own if frames[each] & frames[namespace])
        rival = next((each for each in rivals if moves(each).isdisjoint(moves(namespace))), None)
        if any(each and namespace[: len(each)] == each for each in others):
            continue
        if rival is not None and distance(rival) == distance(namespace):
            topics = " and ".join("/".join(["", *each, "tf"]) for each in (rival, namespace))
            raise InputError(f"{topics} place the same frames; set odometry and tags to one robot's topics")
        (own if rival is None else others).append(namespace)

    def is_own(stream: Stream) -> bool:
        return _namespace(stream.topic) in own

    return replace(
        contents,
        transforms={stream: rows for stream, rows in contents.transforms.items() if is_own(stream)},
        detections={
            stream: rows
            for stream, rows in contents.detections.items()
            if is_own(stream) or stream.topic in contents.tag_topics
        },
    )


def _namespace(topic: str) -> Namespace:
    return tuple(topic.lstrip("/").split("/")[:-1])


def _shared(namespace: Namespace, topic: str) -> int:
    """How many names, from the root, the two have in common."""
    pairs = zip(namespace, _namespace(topic), strict=False)
    return len(list(takewhile(lambda pair: pair[0] == pair[1], pairs)))
