"""A frame's poses over time, and which times they vouch for."""

from typing import NamedTuple

import numpy as np

from driftmap.formats.bags.messages import POSE, TIME
from driftmap.formats.bags.settings import SPACE
from driftmap.model.arrays import Bools, Floats
from driftmap.model.errors import InputError

_SHORTEST_GAP_S, _SHORTEST_GAP_PERIODS = 1.0, 5  # A silence is a gap if it is longer than both.
_UNIT_SLACK = 0.011  # A quaternion with two decimals is no further from unit length.
_MOST_STRAYS = 2


def is_pose(rows: Floats) -> Bools:
    """A driver that has no pose gives NaN, or a quaternion of zeros."""
    return np.asarray(np.isfinite(rows[:, POSE]).all(axis=1) & rows[:, POSE][:, 3:].any(axis=1))


def require_rotations(rows: Floats, what: str) -> None:
    """Scaled to unit length, a quaternion that was filled in wrongly is some other rotation."""
    turns = rows[is_pose(rows), POSE][:, 3:]
    misses = np.abs(np.linalg.norm(turns, axis=1) - 1)
    if np.count_nonzero(misses > _UNIT_SLACK) > min(_MOST_STRAYS, len(turns) // 2):
        x, y, z, w = turns[misses.argmax()]
        raise InputError(
            f"{what} has quaternions that are no rotations, such as x={x:.3g} y={y:.3g} z={z:.3g} w={w:.3g}. "
            "Its publisher must give them unit length: a heading h is z=sin(h/2), w=cos(h/2)"
        )


def by_time(rows: Floats) -> Floats:
    """The first row of each time, in the order of time."""
    return rows[np.unique(rows[:, TIME], return_index=True)[1]]


def longest_silence_s(times_s: Floats) -> float:
    """The longest interval among those rising times that is no gap."""
    period_s = float(np.median(np.diff(times_s))) if len(times_s) > 2 else 0.0
    return max(_SHORTEST_GAP_S, _SHORTEST_GAP_PERIODS * period_s)


class Track(NamedTuple):
    """One frame's poses in another, at rising times."""

    times_s: Floats
    poses: Floats
    longest_silence_s: float

    @classmethod
    def of(cls, rows: Floats) -> "Track":
        rows = by_time(rows[is_pose(rows)])
        return cls(rows[:, TIME], SPACE.normalised(rows[:, POSE]), longest_silence_s(rows[:, TIME]))

    def at(self, times_s: Floats) -> Floats:
        """Along the geodesic between its two nearest poses. It is NaN beyond its ends, and in a gap."""
        if not len(self.poses):
            return np.full((len(times_s), 7), np.nan)
        before = (self.times_s.searchsorted(times_s, side="right") - 1).clip(0)
        after = self.times_s.searchsorted(times_s).clip(0, len(self.times_s) - 1)
        spans_s = self.times_s[after] - self.times_s[before]
        shares = (times_s - self.times_s[before]) / np.where(spans_s > 0, spans_s, np.inf)
        moves = SPACE.difference(self.poses[before], self.poses[after]) * shares[:, None]
        is_known = (self.times_s[0] <= times_s) & (times_s <= self.times_s[-1])
        is_known &= spans_s <= self.longest_silence_s
        return np.where(is_known[:, None], SPACE.retract(self.poses[before], moves), np.nan)
