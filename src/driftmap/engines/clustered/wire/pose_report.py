"""Where a robot is, said so that each holder can place it on its own map, however that moves later.

The pose is stated in a frame that the map has: an earlier pose of that robot, or else the one that a few
tags span. It may follow the places of some tags in that frame, by gains. A turn counts as the arc that it
makes at `LEVER_M`, since a milliradian is promised where a centimetre is.

Later path moves the last poses of a path, and may reach a holder without the next word. So a word of the
last pose has a *steady* one too, which is too far back for that.
"""

from collections.abc import Iterable
from itertools import accumulate
from operator import add, sub
from typing import NamedTuple

import numpy as np

from driftmap.engines.clustered.wire.bits import Fields, pack_fields
from driftmap.engines.clustered.wire.rounding import TICKS_PER_S, above_diagonal, gaps, pose_from_flat
from driftmap.geometry import Group
from driftmap.model.arrays import Floats

LEVER_M, STEP_M = 10.0, 0.002
GAIN_STEP, SKEW_STEP, SIZES_PER_OCTAVE = 1 / 16, 1 / 16, 16
UP = -1  # As the last tag: a point that is `LEVER_M` straight above the frame's origin, for path with tilts.
_LATEST_MS = 2**53
_BEAT_MS = 50  # Most poses' times are multiples of it.
_USUAL_TICKS = 1_850_000_000 * TICKS_PER_S
_USUAL_SIZES = {3: (32, 32, 52), 6: (32, 32, 32, 52, 52, 52)}
# The usual bits of each field, as `pack_fields` takes them. Headers for so few numbers would add a third.
_COUNT, _BEATS, _REST, _BACK = 1, -6, -1, 6
_OFFSET, _SIZE, _GAP, _AGO, _SKEW, _GAIN = -10, -2, -2, -2, -2, -2
Numbers = tuple[int, ...]
_Field = tuple[Iterable[int], int]


class _Base(NamedTuple):
    """A word states its pose, its ticks and its first tag as differences from these, each with its bits."""

    pose: tuple[int, int] = 0, 13
    ticks: tuple[int, int] = _USUAL_TICKS, -31
    tag: tuple[int, int] = 0, 12

    @classmethod
    def of(cls, last: "PoseReport") -> "_Base":
        """For the steady pose that comes with that word."""
        return cls((last.pose, -7), (last.ticks, -7), (last.tags[0], -2) if last.seen else cls().tag)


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


class PoseReport(NamedTuple):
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
    finer: int = 0  # How often the gains' step is halved.
    steady: "PoseReport | None" = None  # For holders of later path. It goes only with an `offset`.
    next_seq: int = 0  # Where that later path begins. At a stop it is 0, since the state says that.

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
        return GAIN_STEP * 0.5**self.finer * gains @ free

    def to_bytes(self, shift_s: int, seq: int) -> bytes:
        return pack_fields(self._coded(shift_s, seq, _Base()))

    def _coded(self, shift_s: int, seq: int, base: _Base) -> list[_Field]:
        """The time is exact: it is in milliseconds, and then in the last bits that differ."""
        ms = round(min(max(1000 * self.t, -_LATEST_MS), _LATEST_MS))
        last_bits = int(np.ediff1d(np.array([ms / 1000, self.t]).view(np.int64))[0])
        beats, rest = divmod(min(1000 * shift_s, _LATEST_MS) - ms, _BEAT_MS)
        head: list[_Field] = [
            ([self.pose - base.pose[0]], base.pose[1]),
            ([self.ticks - base.ticks[0]], base.ticks[1]),
            ([beats], _BEATS),
            ([rest, last_bits], _REST),
        ]
        head.append(([len(self.offset) // 3], _COUNT))
        if not self.offset:
            return head
        tags, back = (
            gaps(self.tags[: len(self.seen)]).tolist(),
            [] if self.pin is None else [self.pose - self.pin],
        )
        ahead = [self.next_seq - seq] if self.next_seq else []
        body: list[_Field] = [
            ([len(back) + 2 * bool(self.steady) + 4 * len(ahead), int(UP in self.tags), self.finer], 0),
            ([len(tags)], _COUNT),
            (back, _BACK),
            (ahead, _AGO),
            ([tag - base.tag[0] for tag in tags[:1]], base.tag[1]),
            (tags[1:], _GAP),
            ([seq - seen for seen in self.seen], _AGO),
            (self.offset, _OFFSET),
            (map(sub, self.sizes, _USUAL_SIZES[len(self.sizes)]), _SIZE),
            (self.skews, _SKEW),
            (self.gains, _GAIN),
        ]
        return [*head, *body, *(self.steady._coded(shift_s, seq, _Base.of(self)) if self.steady else ())]

    @classmethod
    def from_bytes(cls, body: bytes, shift_s: int, seq: int) -> "PoseReport":
        return cls._read(Fields(body), shift_s, seq, _Base())

    @classmethod
    def _read(cls, fields: Fields, shift_s: int, seq: int, base: _Base) -> "PoseReport":
        take = fields.take
        pose, ticks = (origin + take(1, bits)[0] for origin, bits in (base.pose, base.ticks))
        beats, rest, last_bits, thirds = (take(1, x)[0] for x in (_BEATS, _REST, _REST, _COUNT))
        rounded = np.array([(min(1000 * shift_s, _LATEST_MS) - _BEAT_MS * beats - rest) / 1000])
        said = cls(pose, (rounded.view(np.int64) + last_bits).view(np.float64).item(), ticks)
        if not (dof := 3 * thirds):
            return said
        (flags, ups, finer), (count,) = take(3, 0), take(1, _COUNT)
        back, has_steady, ahead = take(flags & 1, _BACK), flags & 2, take(flags >> 2, _AGO)
        first = [base.tag[0] + tag for tag in take(min(count, 1), base.tag[1])]
        steps = *first, *take(count - 1, _GAP)
        said = said._replace(
            pin=pose - back[0] if back else None,
            tags=(*accumulate(steps), *[UP] * ups),
            seen=tuple(seq - ago for ago in take(count, _AGO)),
            finer=finer,
            next_seq=seq + ahead[0] if ahead else 0,
            offset=take(dof, _OFFSET),
            sizes=tuple(map(add, take(dof, _SIZE), _USUAL_SIZES[dof])),
            skews=take(dof * (dof - 1) // 2, _SKEW),
        )
        said = said._replace(gains=take(dof * len(said.free(thirds + 1)), _GAIN))
        return said._replace(steady=cls._read(fields, shift_s, seq, _Base.of(said))) if has_steady else said


def placed(group: Group, frames: Floats, points: Floats, offsets: Floats, slopes: Floats) -> Floats:
    """Poses from their frames and tags. Leading axes broadcast."""
    local = group.to_local(frames[..., None, :], points).reshape(*points.shape[:-2], slopes.shape[-1], 1)
    flat = (STEP_M * offsets + (slopes @ local)[..., 0]) / levers_of(group)
    return group.compose(frames, pose_from_flat(group, flat))
