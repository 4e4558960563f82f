"""Turns a stretch of odometry and its sightings into measurements: all at once, or as the stretch grows."""

import math
from collections.abc import Iterator, Sequence
from typing import NamedTuple

import msgspec
import numpy as np

from driftmap.formats.bags.messages import TIME
from driftmap.formats.bags.odometry import Stretch
from driftmap.formats.bags.settings import SPACE, Note, Settings
from driftmap.formats.bags.sightings import Seen
from driftmap.formats.bags.surveys import Surveyed
from driftmap.geometry import GROUPS
from driftmap.model.arrays import Bools, Floats, Ints
from driftmap.model.measurements import Measurement, Odometry, Sighting, Start

_AXES = {2: [0, 1, 5], 3: [0, 1, 2, 3, 4, 5]}
_UNITS = "m in x", "m in y", "m in z", "rad in roll", "rad in pitch", "rad in yaw"
_LONG_STEP_S = 1.0
_UPRIGHT = 0.7  # The cosine of a tag's greatest lean. Beyond it, it faces the floor or hangs on its side.


class Looks(NamedTuple):
    """The sightings from one stretch, in the order of time. Their points are in the odometry's frame."""

    times_s: Floats
    tags: Ints
    points: Floats
    sigmas_m: Floats
    axes: Floats

    @classmethod
    def of(cls, sightings: Sequence[Seen], sigmas_m: Sequence[Floats], stretch: int) -> "Looks":
        columns = [
            (np.empty(0), np.empty(0, np.int64), np.empty((0, 3)), np.empty(0), np.empty((0, 3, 3)))
        ] + [
            (seen.rows[:, TIME], np.full(len(sigmas), seen.stream.tags[0]), seen.points, sigmas, seen.axes)
            for seen, sigmas in zip(sightings, sigmas_m, strict=True)
            if seen.stretch == stretch
        ]
        looks = cls(*map(np.concatenate, zip(*columns, strict=True)))
        return looks.only(np.lexsort((looks.tags, looks.times_s)))

    def only(self, chosen: Bools | Ints) -> "Looks":
        return Looks._make(column[chosen] for column in self)

    def poses_from(self, stands: Floats, dimension: int) -> dict[int, list[float]]:
        """By place, for those that give a rotation and hang on a wall. In 2D any side may be up."""
        heights = self.axes[:, 2]
        is_hung = heights[:, 2] > _UPRIGHT if dimension == 3 else np.hypot(*heights[:, 1:].T) > _UPRIGHT
        poses = in_plan(SPACE.pose_of(self.axes[is_hung], self.points[is_hung]), dimension)
        seen = GROUPS[dimension].between(stands[is_hung], poses)
        return dict(zip(np.flatnonzero(is_hung).tolist(), seen.tolist(), strict=True))


class Measurer(msgspec.Struct):
    """Thins one robot's odometry, and carries each sighting to the nearest pose that it keeps."""

    dimension: int
    poses_per_s: float
    seq: int = 0  # The next one's, and likewise the next pose's.
    pose: int = 0
    # The rest is about the present stretch, on its own clock.
    zero_s: float = 0.0  # When the shift began.
    began_s: float = 0.0
    kept_s: list[float] = []  # The times of its newest poses.
    seen_s: float = 0.0  # Later sightings belong to poses that are still to come.

    def begin(self, began_s: float, zero_s: float) -> None:
        """The next pose is the first after a break."""
        self.began_s, self.zero_s, self.kept_s, self.seen_s = float(began_s), float(zero_s), [], 0.0

    def surveys(self, surveys: Sequence[Surveyed]) -> Iterator[Measurement]:
        t = self._t(np.array(self.kept_s[-1:] or [self.began_s]))[0]
        return (each.measurement(self._next_seq(), t, self.dimension) for each in surveys)

    def more(
        self, stretch: Stretch, looks: Looks, sigma_rad: float | None, until_s: float = math.inf
    ) -> Iterator[Measurement]:
        """Its new poses up to that time, and those of the sightings that are from any pose so far."""
        kept, ids = self._kept(stretch.path.times_s, until_s)
        times_s, poses = stretch.path.times_s[kept], in_plan(stretch.path.poses[kept], self.dimension)
        group, old = GROUPS[self.dimension], len(ids)
        steps = group.between(poses[:-1], poses[1:])
        sigmas, steps = self._sigmas(stretch, kept, steps).tolist(), steps.tolist()
        ends_s = np.append((times_s[:-1] + times_s[1:]) / 2, times_s[-1:])
        looks = looks.only(looks.times_s >= times_s[0])
        seen_from = ends_s.searchsorted(looks.times_s).clip(0, len(kept) - 1)
        points = group.to_local(poses[seen_from], looks.points[:, : self.dimension]).tolist()
        wholes = looks.poses_from(poses[seen_from], self.dimension) if sigma_rad else {}
        of_turns = [sigma_rad] * (group.dof - group.dim) if sigma_rad else []
        bounds = seen_from.searchsorted(np.arange(len(kept) + 1)).tolist()
        ts = self._t(times_s)
        for at in range(max(old, int(times_s.searchsorted(until_s, side="right")))):
            t = ts[max(at, old - 1)]
            if at >= old:
                ids.append(pose := self.pose)
                self.pose += 1
                self.kept_s.append(float(times_s[at]))
                if at:
                    step, sigma = steps[at - 1], sigmas[at - 1]
                    yield Odometry(
                        seq=self._next_seq(), t=t, from_=pose - 1, to=pose, value=step, sigma=sigma
                    )
                else:
                    yield Start(seq=self._next_seq(), t=t, pose=pose)
            self.seen_s = float(ends_s[at])
            for n in range(bounds[at], bounds[at + 1]):
                yield Sighting(
                    seq=self._next_seq(),
                    t=t,
                    pose=ids[at],
                    landmark=int(looks.tags[n]),
                    model="pose" if n in wholes else "position",
                    value=wholes.get(n, points[n]),
                    sigma=[float(looks.sigmas_m[n])] * self.dimension + of_turns * (n in wholes),
                )

    def _kept(self, times_s: Floats, until_s: float) -> tuple[Ints, list[int]]:
        """The first message of each tick, and the last of all. With them come the ids that some have."""
        _, old, places = np.intersect1d(times_s, self.kept_s, assume_unique=True, return_indices=True)
        ticks = np.floor((times_s - self.began_s) * self.poses_per_s + 1e-3)
        new = np.unique(ticks, return_index=True)[1]
        new = np.union1d(new, len(ticks) - 1) if until_s == math.inf else new
        new = (
            new[new > old[-1]]
            if len(old)
            else np.union1d(times_s.searchsorted(self.began_s), new[ticks[new] > 0])
        )
        return np.append(old, new), (self.pose - len(self.kept_s) + places).tolist()

    def _sigmas(self, stretch: Stretch, kept: Ints, steps: Floats) -> Floats:
        """Over a long step, the drift of the heading moves the vehicle sideways too."""
        spans_s = np.diff(stretch.path.times_s[kept] - self.zero_s)[:, None]
        drifts = np.maximum(np.maximum.reduceat(stretch.drifts, kept)[:-1], stretch.drifts[kept[1:]])
        sigmas, dim = np.sqrt(spans_s) * drifts[:, _AXES[self.dimension]], self.dimension
        aside_m = np.linalg.norm(steps[:, :dim], axis=1) * sigmas[:, dim:].max(axis=1) / np.sqrt(3)
        sigmas[:, :dim] = np.hypot(sigmas[:, :dim], aside_m[:, None] * (spans_s > _LONG_STEP_S))
        return np.asarray(sigmas)

    def _t(self, times_s: Floats) -> list[float]:
        return list(np.maximum((times_s - self.zero_s).round(6), 0.0).tolist())

    def _next_seq(self) -> int:
        self.seq += 1
        return self.seq - 1


def in_plan(poses: Floats, dimension: int) -> Floats:
    """Poses in space, as a map of that dimension has them."""
    if dimension == 3:
        return poses
    ahead = SPACE.rotation(poses)[..., :2, 0]
    return np.concatenate([poses[..., :2], np.arctan2(ahead[..., 1:], ahead[..., :1])], axis=-1)


def note_drift(stretches: Sequence[Stretch], settings: Settings, dimension: int, note: Note) -> None:
    if not (axes := [axis for axis in _AXES[dimension] if np.isnan(settings.drift()[axis])]):
        return
    drifts = np.vstack([stretch.drifts for stretch in stretches])
    is_stated = np.vstack([stretch.is_stated for stretch in stretches])
    figures = []
    for axis in axes:
        ends = dict.fromkeys(f"{each:.2g}" for each in (drifts[:, axis].min(), drifts[:, axis].max()))
        how = "" if is_stated[:, axis].all() else " (assumed)"
        figures.append(f"{' to '.join(ends)} {_UNITS[axis]}{how}")
    note(
        f"in a second the odometry is taken to drift by {', '.join(figures)}; "
        "set odometry_sigma_m and odometry_sigma_rad if you know better"
    )
