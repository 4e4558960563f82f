"""ROS's tree of frames: which of them are on the robot, and where."""

import copy
from collections.abc import Callable, Collection, Mapping

import numpy as np

from driftmap.formats.bags.messages import ORDER, POSE, TIME, Row, Stream
from driftmap.formats.bags.settings import SPACE, is_called
from driftmap.formats.bags.tracks import Track, is_pose, require_rotations
from driftmap.model.arrays import Floats

_FIXED_IN_THE_WORLD = "odom", "map", "world", "earth"  # By convention.


class Body:
    """The frames that hang under the odometry's moving frame, or under a frame to which that is bolted."""

    def __init__(self, transforms: Mapping[Stream, list[Row]], base: str, odom: str, odom_name: str) -> None:
        """The odometry is fixed in `odom`. Any robot's frame of that kind is called `odom_name`."""
        self.base, self.odom = base, odom
        self._fixed = [*filter(None, (odom, odom_name)), *_FIXED_IN_THE_WORLD]
        self._parents: dict[str, str] = {}
        self._rows: dict[str, Floats] = {}
        self._streams: dict[str, Stream] = {}
        self._remounts: dict[str, Floats] = {}  # By bolted frame: poses, each of which holds until the next.
        self._tracks: dict[tuple[str, object], Track | None] = {}  # By frame and period, if it moves.
        # A frame that is given two parents has the one that it is given more often.
        for stream, listed in sorted(transforms.items(), key=lambda item: len(item[1])):
            if (is_given := is_pose(rows := np.array(listed))).any():
                self._parents[stream.child], self._rows[stream.child] = stream.parent, rows[is_given]
                self._streams[stream.child] = stream
        *line, top = self._ancestry(base)
        self._root = next(filter(self._is_free, line), top)

    def changed(self, mounts: Mapping[Stream, list[Row]]) -> dict[str, Floats]:
        """By frame, the static transforms that were published with several poses."""
        listed = {
            name: np.array(mounts[stream]) for name, stream in self._streams.items() if stream in mounts
        }
        return {name: x[is_pose(x)] for name, x in listed.items() if np.ptp(x[:, POSE], axis=0).any()}

    def remounted(self, frame: str, mounts: Floats) -> "Body":
        """The same, if each of those holds from when it was published, and not the last for the whole bag."""
        body = copy.copy(self)
        body._remounts, body._tracks = self._remounts | {frame: mounts}, {}
        return body

    @property
    def is_listed(self) -> bool:
        """Whether any transform names the base. If none does, nothing tells whose a sensor is."""
        return self.base in self._parents or self.base in self._parents.values()

    def is_fixed(self, frame: str) -> bool:
        return frame != self.base and any(is_called(frame, name) for name in self._fixed)

    def carries(self, frame: str) -> bool:
        line = self._ancestry(frame)
        return self._root in line and not any(map(self.is_fixed, line[: line.index(self._root)]))

    def rivals(self, transforms: Collection[Stream]) -> set[Stream]:
        """Those that hang a frame on another robot, though one of that name hangs on this one."""
        own = {stream.child for stream in transforms if self.carries(stream.parent)} - {self.base}
        return {
            x
            for x in transforms
            if x.child in own and self.is_elsewhere(x.parent) and not self.is_fixed(x.parent)
        }

    def hangs_under(self, frame: str, other: str) -> bool:
        return other in self._ancestry(frame)[1:]

    def are_in_line(self, one: str, other: str) -> bool:
        return self.hangs_under(one, other) or self.hangs_under(other, one)

    def is_elsewhere(self, frame: str) -> bool:
        """Whether the tree puts that frame in the world or on another robot."""
        line = self._ancestry(frame)
        is_placed = any(map(self.is_fixed, line)) or line[-1] in self._ancestry(self.base)
        return self.is_fixed(frame) or (self.is_listed and is_placed and not self.carries(frame))

    @property
    def hangs_in_odom(self) -> bool:
        """Whether the tree has an odometry too. That may be a filter's, where the topic's is the wheels'."""
        return self._parents.get(self._root) == self.odom

    def pose(self, frame: str, seen: Floats, on_the_clock: Callable[[Floats], Floats]) -> Floats:
        """Of `odom` or a frame that it carries, in the base, at those detections, which are of one period."""
        top = frame if frame == self.odom else self._root
        ours, base = (self._within(top, each, seen, on_the_clock) for each in (frame, self.base))
        return SPACE.between(base, ours)

    def _within(self, top: str, frame: str, seen: Floats, on_the_clock: Callable[[Floats], Floats]) -> Floats:
        poses, line = np.tile(SPACE.identity(), (len(seen), 1)), self._ancestry(frame)
        for name in line[: line.index(top)]:
            rows = self._remounts.get(name, self._rows[name])
            if (key := (name, on_the_clock)) not in self._tracks:
                require_rotations(rows, f"the transform to {name}")
                self._tracks[key] = Track.of(on_the_clock(rows)) if self._moves(name) else None
            if (track := self._tracks[key]) is not None:
                own = track.at(seen[:, TIME])
            else:
                at = rows[:, ORDER].searchsorted(seen[:, ORDER]) - 1 if name in self._remounts else 0
                own = SPACE.normalised(rows[np.maximum(at, 0), POSE])
            poses = SPACE.compose(own, poses)
        return poses

    def _ancestry(self, frame: str) -> list[str]:
        line = [frame]
        while line[-1] in self._parents and self._parents[line[-1]] not in line:
            line.append(self._parents[line[-1]])
        return line

    def _is_free(self, frame: str) -> bool:
        return self._moves(frame) or self.is_fixed(self._parents[frame])

    def _moves(self, frame: str) -> bool:
        return bool(np.ptp(self._rows[frame][:, POSE], axis=0).any())
