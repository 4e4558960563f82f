"""Where a robot is, said so that each holder can place it on its own map, however that moves later.

The pose is stated in a frame that the map has: an earlier pose of that robot, or else the one that a few
tags span. It may follow the places of some tags in that frame, by gains. A turn counts as the arc that it
makes at `LEVER_M`, since a milliradian is promised where a centimetre is.
"""

from typing import NamedTuple

import numpy as np

from driftmap.engines.clustered.wire.rounding import TICKS_PER_S, above_diagonal, gaps, pose_from_flat
from driftmap.geometry import Group
from driftmap.model.arrays import Floats

LEVER_M, STEP_M = 10.0, 0.002
GAIN_STEP, SKEW_STEP, SIZES_PER_OCTAVE = 1 / 32, 1 / 16, 16
UP = -1  # As the last tag: a point that is `LEVER_M` straight above the frame's origin, for path with tilts.
_LATEST_MS = 2**53
Numbers = tuple[int, ...]


def levers_of(group: Group) -> Floats:
    return np.repeat([1.0, LEVER_M], [group.dim, group.dof - group.dim])


def spanned(group: Group, points: Floats) -> Floats:
    """The frame at the first point, whose x is towards the second, and whose y is towards a third."""
    x = _unit(points[..., 1, :] - points[..., 0, :])
    if group.dim == 2:
        axes = [x, x[..., ::-1] * [-1.0, 1.0]]
    else:
        z = _unit(np.cross(x, points[..., 2, :] - points[..., 0, :]))
        axes = [x, np.cross(z, x), z]
    return group.pose_of(np.stack(axes, axis=-1), points[..., 0, :])


def _unit(vectors: Floats) -> Floats:
    return vectors / np.maximum(np.linalg.norm(vectors, axis=-1, keepdims=True), 1e-300)


def root_of(sizes: Numbers, skews: Numbers) -> Floats:
    """Of the noise's covariance: a unit triangle with those skews, times each column's size."""
    triangle = np.eye(len(sizes))
    triangle.T[above_diagonal(len(sizes))] = np.array(skews or 0) * SKEW_STEP
    return triangle * STEP_M * 2.0 ** (np.array(sizes) / SIZES_PER_OCTAVE)


class Whereabouts(NamedTuple):
    """With no `offset`, the pose is itself a variable of the map."""

    pose: int
    t: float
    ticks: int  # When it was stored, by its owner's wall clock.
    offset: Numbers = ()  # In steps: the pose in the frame, less the gains times the tags' places.
    sizes: Numbers = ()
    tags: Numbers = ()  # Without a pin, the first of these span the frame.
    skews: Numbers = ()
    gains: Numbers = ()  # By the pose's coordinate, then by the tags' coordinates that the frame leaves free.
    pin: int | None = None
    seen: Numbers = ()  # The seq of each tag's last sighting, which says which of two places is meant.

    @property
    def taken_s(self) -> float:
        return self.ticks / TICKS_PER_S

    def free(self, dim: int) -> Floats:
        """Picks the coordinates that can vary from all of the tags'."""
        is_free = np.tri(len(self.tags), dim, -1 if self.pin is None else dim, dtype=np.bool_)
        return np.eye(is_free.size)[is_free.ravel()]

    def slopes(self, group: Group) -> Floats:
        free = self.free(group.dim)
        gains = np.reshape(self.gains or np.zeros(group.dof * len(free)), (group.dof, len(free)))
        return GAIN_STEP * gains @ free

    def columns(self, shift_s: int, seq: int) -> list[list[int]]:
        """The time is exact: it is in milliseconds, and then in the last bits that differ."""
        ms = round(min(max(1000 * self.t, -_LATEST_MS), _LATEST_MS))
        last_bits = np.diff(np.array([ms / 1000, self.t]).view(np.int64)).tolist()
        tags, since_ms = gaps(self.tags).tolist(), min(1000 * shift_s + 1000, _LATEST_MS) - ms
        columns = [
            [self.pose, since_ms, *self.offset, *tags[:1]],
            [self.ticks],
            [*last_bits, *self.sizes, *tags[1:]],
            [seq - seen for seen in self.seen],
            [*self.skews],
            [*self.gains],
            [] if self.pin is None else [self.pose - self.pin],
        ]
        while not columns[-1]:
            columns.pop()
        return columns

    @classmethod
    def of_columns(cls, columns: list[list[int]], shift_s: int, seq: int) -> "Whereabouts":
        (pose, since_ms, *large), (ticks,), (last_bits, *small) = columns[:3]
        ago, skews, gains, back = (columns + [[]] * 4)[3:7]
        rounded = np.array([(min(1000 * shift_s + 1000, _LATEST_MS) - since_ms) / 1000])
        t, dof = (rounded.view(np.int64) + last_bits).view(np.float64).item(), len(large) // 3 * 3
        tags = np.cumsum(np.array(large[dof:] + small[dof:], np.int64)).tolist()
        numbers = (*large[:dof],), (*small[:dof],), (*tags,), (*skews,), (*gains,)
        return cls(pose, t, ticks, *numbers, pose - back[0] if back else None, (*(seq - n for n in ago),))


def placed(group: Group, frames: Floats, points: Floats, offsets: Floats, slopes: Floats) -> Floats:
    """Poses from their frames and tags. Leading axes broadcast."""
    local = group.to_local(frames[..., None, :], points).reshape(*points.shape[:-2], slopes.shape[-1], 1)
    flat = (STEP_M * offsets + (slopes @ local)[..., 0]) / levers_of(group)
    return group.compose(frames, pose_from_flat(group, flat))
