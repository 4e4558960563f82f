"""Tags that a detector's settings have given names, such as `dock`, in place of their numbers."""

from collections import defaultdict
from collections.abc import Callable, Iterable, Mapping

import numpy as np

from driftmap.formats.bags.frames import Body
from driftmap.formats.bags.messages import POSITION, Contents, Stream
from driftmap.formats.bags.settings import Note, Settings, number_of
from driftmap.formats.bags.sightings import Seen
from driftmap.formats.bags.stillness import stands_still
from driftmap.model.arrays import Floats

_CAMERA_WORDS = "cam", "optical"


def named_tags(
    contents: Contents,
    body: Body,
    settings: Settings,
    place: Callable[[Mapping[Stream, Floats]], Iterable[Seen]],
    note: Note,
) -> dict[Stream, Floats]:
    """The detections of frames that a camera places and that stand still. Each name always has one number."""
    if settings.tag_frames != Settings().tag_frames:
        return {}
    looks: dict[Stream, list[Seen]] = defaultdict(list)
    for seen in place(detected := _detected(contents, body, settings)):
        looks[seen.stream].append(seen)
    tags = {stream: rows for stream, rows in detected.items() if stands_still(looks[stream])}
    if read := sorted({f"{stream.child} as tag {stream.tags[0]}" for stream in tags}):
        note(f"it reads the frames {', '.join(read)}; set tag_frames if one of them is no tag")
    if others := sorted({x.child for x in detected} - {x.child for x in tags}):
        note(
            f"the frames {', '.join(others)} are left out, since they are not seen to stand still as the "
            "robot drives; if they are tags, name them in tag_frames"
        )
    return tags


def _detected(contents: Contents, body: Body, settings: Settings) -> dict[Stream, Floats]:
    """The frames that move in a camera of the robot's, and under which nothing hangs."""
    detectors = {stream.parent for stream in contents.detections}
    parents = detectors | {stream.parent for stream in contents.transforms}

    def is_camera(frame: str) -> bool:
        return frame in detectors or any(word in frame.lower() for word in _CAMERA_WORDS)

    return {
        stream._replace(tags=(number_of(stream.child),)): rows
        for stream, listed in contents.transforms.items()
        if (stream.topic in contents.tag_topics or not settings.tags)
        and is_camera(stream.parent)
        and body.carries(stream.parent)
        and not (stream.child in parents or stream.child == body.base or body.is_fixed(stream.child))
        and np.ptp((rows := np.array(listed))[:, POSITION], axis=0).any()
    }
