"""Some poses of the own path, and a margin on each side, given the shared variables around them."""

from bisect import bisect_left, bisect_right
from collections.abc import Container
from functools import cached_property, partial

import numpy as np

from driftmap.engines.clustered.closures import reach
from driftmap.engines.clustered.closures.book import Load
from driftmap.engines.clustered.closures.reach import MARGIN_POSES, WIDE_MARGIN_POSES
from driftmap.engines.clustered.path import kernels
from driftmap.engines.clustered.path.chain import Chain
from driftmap.engines.clustered.path.fit import Fit
from driftmap.engines.clustered.path.store import Path, Stretch
from driftmap.engines.clustered.path.tiler import Tiler
from driftmap.engines.clustered.wire import letters
from driftmap.engines.clustered.wire.letters import End, Pin
from driftmap.model.arrays import Floats, Ints

_MAX_LANDMARKS = 64
_MIN_WEIGHT = 2e-3  # Of a landmark on a pose, as a share of the greatest.
_MIN_PIN_INFLUENCE = 4e-3  # A prior has the whole map on its lever, so even a faint pull on it counts.
_MAX_EDGE_INFLUENCE = 0.015  # A window is too narrow for a pose that is more correlated with its edge.
_MAX_SIGMA_M = 0.2
FAINT = 0.02  # An end is not described anew for a change at a pose with which it is correlated less.


def neighbours(path: Path, stretch: Stretch) -> list[Stretch]:
    """The stretch, with those that continue it on either side."""
    stretches, number = path.stretches, stretch.number
    after = [other for other in stretches[number + 1 : number + 2] if not other.opens]
    return [*([] if stretch.opens else [stretches[number - 1]]), stretch, *after]


def is_complete(path: Path, stretch: Stretch) -> bool:
    """Whether the path has gone so far that no window on the stretch will change."""
    tail = path.stretches[-1]
    return stretch is not tail and (tail.number > stretch.number + 1 or tail.steps > MARGIN_POSES)


def steps_to(path: Path, stretch: Stretch, poses: Ints) -> Ints:
    """How many steps each pose is from its stretch's anchor."""
    if stretch.last - stretch.anchor == stretch.steps:
        return poses - stretch.anchor
    return np.searchsorted(path.poses(stretch), poses)


class Windows:
    """Around the steps `first..last` of a stretch: a narrow one, and a wide one if a pose needs it."""

    def __init__(self, tiler: Tiler, pins: Container[int], stretch: Stretch, first: int, last: int) -> None:
        self._make = partial(Window, tiler, pins, stretch, (first, last))
        self.narrow = self._make(MARGIN_POSES)

    @cached_property
    def _wide(self) -> "Window":
        return self._make(WIDE_MARGIN_POSES)

    def describe(self, load: Load) -> bool:
        """Give a load its end, which is empty if the landmarks don't hold the pose. True if that is news."""
        before, described = load.end, self.narrow.described(load.pose)
        if described is None and self.narrow.has_landmarks:
            described = self._wide.described(load.pose)
        # A force that is refused only now is still borne, until its closure is promoted.
        load.end, load.reach, load.path_end = described or (b"", load.reach, -1)
        return load.end != before


class Window:
    def __init__(
        self, tiler: Tiler, pins: Container[int], stretch: Stretch, steps: tuple[int, int], margin: int
    ) -> None:
        self._group, path = tiler.group, tiler.path
        first, last = stretch.first_place + steps[0] - margin, stretch.first_place + steps[1] + margin
        near = neighbours(path, stretch)
        used = [s for s in near if s.first_place + (not s.opens) <= last and first <= s.first_place + s.steps]
        self._first_place = max(first, used[0].first_place)
        parts = [
            path.part(s, max(first - s.first_place, 0), min(last - s.first_place, s.steps)) for s in used
        ]
        chain = Chain.joined([part.without(tiler.rejected(s)) for part, s in zip(parts, used, strict=True)])
        self._poses: list[int] = chain.poses.tolist()
        self._pins = [at for at, pose in enumerate(self._poses) if pose in pins]
        goes_on = self._poses[-1] != near[-1].last
        self._cut_edges = [0] * (not chain.opens) + [len(self._poses) - 1] * goes_on
        self._at_path_end = not goes_on and near[-1] is path.stretches[-1]
        self.has_landmarks = self._group.dim <= len(np.unique(chain.sightings.landmarks)) <= _MAX_LANDMARKS
        if self.has_landmarks:
            self._fit = Fit(chain)
            self._fit.settle_alone(tolerance_m=0.1)
            self._given = given = self._fit.given_the_landmarks()
            self._sigmas = np.sqrt(np.einsum("nii->ni", given.spreads))

    def turn(self, origin: int, pose: int) -> Floats:
        """The rotation of one pose as seen from another."""
        first, second = self._group.rotation(
            self._best([bisect_left(self._poses, i) for i in (origin, pose)])
        )
        return first.T @ second

    def _best(self, at: int | list[int]) -> Floats:
        return self._group.retract(self._given.poses[at], self._given.gains[at, :, -1])

    def _column(self, at: int) -> Floats:
        """The covariance of every pose with that one, given the landmarks."""
        given, dof = self._given, self._group.dof
        loads = np.zeros((dof, len(self._poses), dof))
        loads[:, at] = np.eye(dof)
        return np.stack([kernels.respond(given.links, given.spreads, load) for load in loads], axis=-1)

    def described(self, pose: int) -> tuple[bytes, bytes, int] | None:
        """A pose's end and reach, and the path's last pose if it feels that. None if it isn't held here."""
        at = bisect_left(self._poses, pose)
        if (
            not self.has_landmarks
            or self._poses[at : at + 1] != [pose]
            or not self._sigmas[at].max() < _MAX_SIGMA_M
        ):
            return None
        gain, column, followed = self._given.gains[at], self._column(at), tuple[Pin, ...]()
        influences = np.abs(column / (self._sigmas[:, :, None] * self._sigmas[at])).max(axis=(1, 2))
        # The path is a chain, so the nearest pin on each side screens off all that lies beyond it.
        before, after = self._pins[: bisect_right(self._pins, at)], self._pins[bisect_left(self._pins, at) :]
        first, last = max([0, *before]), min([len(column) - 1, *after])
        edges = [edge for edge in self._cut_edges if first <= edge <= last]
        if influences[edges].max(initial=0.0) > _MAX_EDGE_INFLUENCE:
            return None
        if pins := [
            pin for pin in sorted({*before[-1:], *after[:1]}) if influences[pin] > _MIN_PIN_INFLUENCE
        ]:
            gain, column, followed = self._given_pins(at, pins, column)
        if not (end := self._encoded(at, gain, column[at], followed)):
            return None
        path_end = self._poses[-1] if self._at_path_end and not after and influences[-1] > FAINT else -1
        felt = first + np.flatnonzero(influences[first : last + 1] > _MIN_PIN_INFLUENCE)
        first, last = max(felt[0], at - WIDE_MARGIN_POSES), min(felt[-1], at + WIDE_MARGIN_POSES)
        place, column, dim = self._first_place + at, column[first : last + 1], self._group.dim
        return end, reach.encode(place, column, int(at - first), self._sigmas[at], dim, bool(pins)), path_end

    def _encoded(self, at: int, gain: Floats, spread: Floats, pins: tuple[Pin, ...]) -> bytes:
        """Empty if too few landmarks hold the pose, or too many to fit in a letter."""
        group, best, dof = self._group, self._best(at), self._group.dof
        weights = np.abs(self._given.gains[at, :, dof:-1]).reshape(dof, -1, group.dim).max(axis=(0, 2))
        near = weights > _MIN_WEIGHT * weights.max()
        points = group.to_local(best, self._fit.points[near])
        if near.sum() < group.dim or np.linalg.svd(points - points.mean(axis=0))[1][group.dim - 2] < 0.3:
            return b""
        gain = (gain[:, dof:-1].reshape(dof, -1, group.dim)[:, near] @ group.rotation(best)).reshape(dof, -1)
        end = End(self._fit.landmarks[near], points, gain, spread, pins, self._given.spreads[at])
        data = letters.encode_end(group, end)
        return data if len(data) <= letters.MAX_END_BYTES else b""

    def _given_pins(self, at: int, pins: list[int], column: Floats) -> tuple[Floats, Floats, tuple[Pin, ...]]:
        """A pose's gain and column once those poses are given too, and how it follows them."""
        columns, dof = np.concatenate([self._column(pin) for pin in pins], axis=-1), self._group.dof
        follows = np.linalg.solve(np.concatenate(columns[pins]), columns[at].T).T
        values = self._group.between(self._best(at), self._best(pins))
        followed = tuple(
            Pin(self._poses[pin], values[i], follows[:, i * dof : (i + 1) * dof])
            for i, pin in enumerate(pins)
        )
        gain = self._given.gains[at] - follows @ np.concatenate(self._given.gains[pins])
        return gain, column - columns @ follows.T, followed
