"""ROS's tree of frames, and poses between two stamps."""

from collections.abc import Sequence
from typing import NamedTuple

import numpy as np

from driftmap.formats.bags.settings import SPACE
from driftmap.model.arrays import Floats


class Track(NamedTuple):
    """One frame's poses in another, at rising times. With one pose it is fixed."""

    times_s: Floats
    poses: Floats

    @classmethod
    def of(cls, rows: Sequence[Sequence[float]] | Floats) -> "Track":
        """From rows of a time and a pose, in any order. Repeats and rows that are no pose are left out."""
        table = np.array(rows, dtype=float).reshape(-1, 8)
        table = table[np.isfinite(table).all(axis=1) & table[:, 4:].any(axis=1)]
        times_s, first = np.unique(table[:, 0], return_index=True)
        return cls(times_s, SPACE.normalised(table[first, 1:]))

    def at(self, times_s: Floats) -> Floats:
        """Along the geodesic between its two nearest poses; beyond either end, that end."""
        place = np.interp(times_s, self.times_s, np.arange(len(self.times_s)))
        before, after = self.poses[np.floor(place).astype(int)], self.poses[np.ceil(place).astype(int)]
        return SPACE.retract(before, SPACE.difference(before, after) * (place % 1)[:, None])


class Frames(dict[str, tuple[str, Track]]):
    """By frame, its parent and its poses there."""

    def pose(self, frame: str, within: str, times_s: Floats) -> Floats | None:
        """None if nothing joins the two."""
        ours, theirs = self._ancestry(frame), self._ancestry(within)
        if (common := next((name for name in ours if name in theirs), None)) is None:
            return None
        return SPACE.between(*(self._down(line[: line.index(common)], times_s) for line in (theirs, ours)))

    def _ancestry(self, frame: str) -> list[str]:
        line = [frame]
        while line[-1] in self and self[line[-1]][0] not in line:
            line.append(self[line[-1]][0])
        return line

    def _down(self, line: Sequence[str], times_s: Floats) -> Floats:
        poses = np.tile(SPACE.identity(), (len(times_s), 1))
        for name in line:
            poses = SPACE.compose(self[name][1].at(times_s), poses)
        return poses
