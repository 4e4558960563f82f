"""Least squares on one chain, in its anchor's frame."""

from dataclasses import dataclass

import numpy as np

from driftmap.engines.clustered.path import kernels
from driftmap.engines.clustered.path.chain import Chain
from driftmap.geometry import Group
from driftmap.graph.linearising import motion
from driftmap.model.arrays import Floats, Ints

_MAX_STEPS = 25
_MAX_TURN = 0.7  # Radians in one step, beyond which a linear model says little.


@dataclass(frozen=True)
class Shape:
    """What a chain shares with the rest of the graph, as seen from its anchor."""

    end: Floats  # The last pose.
    points: Floats

    def offset(self, group: Group, other: "Shape") -> Floats:
        """The coordinates of another shape about this one."""
        return np.concatenate([group.difference(self.end, other.end), (other.points - self.points).ravel()])

    def towards(self, group: Group, other: "Shape", share: float) -> "Shape":
        end = group.retract(self.end, share * group.difference(self.end, other.end))
        return Shape(end, self.points + share * (other.points - self.points))


@dataclass(frozen=True)
class Conditional:
    """Poses as δ = gains · [the last pose's δ, the landmarks' δ, 1] + noise(spreads), about `poses`."""

    poses: Floats
    gains: Floats
    spreads: Floats
    links: Floats


class Fit:
    """A chain and a guess at its poses and landmarks, which the `settle` methods improve."""

    def __init__(self, chain: Chain, poses: Floats | None = None, points: Floats | None = None) -> None:
        self.chain, self.group = chain, chain.group
        self.landmarks, self.places = chain.landmarks()
        self._seen_from, self._ends = chain.seen_from, np.array([chain.seen_from, self.places])
        self.poses = chain.reckoned() if poses is None else np.ascontiguousarray(poses)
        self.points = self._median_points() if points is None else points
        self.weights = np.ones(len(chain.sightings))
        self.triangle: Floats = np.empty(0)
        self._tops: Floats = np.empty(0)
        self._settled: tuple[Shape, Conditional] | None = None
        self._rows: tuple[Floats, Floats, Floats] | None = None  # The sightings', at those poses and points.
        self._latest: Conditional | None = None  # From the last step.
        self._moved_m = np.inf  # By the last step, if it had full weights.

    @property
    def shape(self) -> Shape:
        return Shape(self.poses[-1], self.points)

    @property
    def settled_shape(self) -> Shape:
        """That of the last `settle_at`."""
        assert self._settled
        return self._settled[0]

    def settle_alone(self, tolerance_m: float, max_steps: int = _MAX_STEPS) -> None:
        """Move towards the best poses and landmarks by the chain's own measurements."""
        for _ in range(max_steps):
            if self._moved_m < tolerance_m:
                return
            self._eliminate(anchored=True)
            moved_m = self._move(np.linalg.solve(self.triangle[:-1, :-1], -self.triangle[:-1, -1]))
            self._moved_m = moved_m if (self.weights == 1).all() else np.inf

    def settle_at(self, shape: Shape, tolerance_m: float = 1e-4) -> Conditional:
        """Find the best poses for that shape. `triangle` is then the chain's exact cost about the shape."""
        if self._settled and self._settled[0] is shape:
            return self._settled[1]
        if self._latest:  # Near enough to land on the shape, which saves an elimination.
            self._move(self.shape.offset(self.group, shape), self._latest, residual=0.0)
            self.poses[-1] = shape.end
        self.points, self._moved_m = shape.points, np.inf
        for _ in range(_MAX_STEPS):
            self._eliminate(anchored=True)
            step, conditional = self.shape.offset(self.group, shape), self._given_the_shape()
            if self._move(step, conditional) < tolerance_m and np.abs(step).max() < 1e-9:
                break
        self._settled = shape, conditional
        return conditional

    def given_the_landmarks(self, anchored: bool = False) -> Conditional:
        """The poses with the last one free, and the first too unless it is `anchored`."""
        self._eliminate(anchored)
        dof = self.group.dof
        inverse = np.linalg.inv(self.triangle[:dof, :dof])
        gain = -inverse @ self.triangle[:dof]
        gain[:, :dof] = 0
        return Conditional(self.poses, *kernels.substitute(self._tops, gain, inverse @ inverse.T))

    def misfits(self) -> Floats:
        """Each sighting's squared whitened residual."""
        return (self._sighting_rows()[..., -1] ** 2).sum(axis=1)

    def part(self, first: int, last: int, chain: Chain) -> "Fit":
        """This guess, for the chain over its places `first..last`."""
        origin = self.poses[first]
        poses = self.group.between(origin, self.poses[first : last + 1])
        wanted = chain.landmarks()[0]
        if not np.isin(wanted, self.landmarks).all():
            return Fit(chain, poses)
        return Fit(chain, poses, self.group.to_local(origin, self.points[places_in(self.landmarks, wanted)]))

    def _median_points(self) -> Floats:
        points = self.chain.sighted(self.poses)[0]
        counts = np.bincount(self.places, minlength=len(self.landmarks))
        middles = np.cumsum(counts) - (counts + 1) // 2
        return np.stack([axis[np.lexsort((axis, self.places))][middles] for axis in points.T], axis=1)

    def _sighting_rows(self) -> Floats:
        if self._rows and self._rows[0] is self.poses and self._rows[1] is self.points:
            return self._rows[2]
        seen = self.chain.sightings
        points = np.array(self.points, order="C")  # A read-only array would need a kernel of its own.
        rows = kernels.sighting_rows(
            self.poses, self._rotations(), points, self._ends, seen.values, seen.polar, seen.roots
        )
        self._rows = self.poses, self.points, rows
        return self._rows[2]

    def _rotations(self) -> Floats:
        rotations = np.empty((len(self.poses), self.group.dim, self.group.dim))
        motion.rotations(self.poses, rotations)
        return rotations

    def _step_rows(self) -> Floats:
        steps, dof = self.chain.steps, self.group.dof
        residuals, (for_first, for_second) = np.empty((len(steps), dof)), np.empty((2, len(steps), dof, dof))
        ends = np.arange(len(steps)) + np.array([[0], [1], [0]])
        motion.pose_residuals(
            self.poses, self._rotations(), ends, steps.values, residuals, for_first, for_second
        )
        return steps.roots @ np.concatenate([for_first, for_second, residuals[..., None]], axis=-1)

    def _eliminate(self, anchored: bool) -> None:
        group, step_rows, self._settled = self.group, self._step_rows(), None
        sighting_rows = self._sighting_rows() * np.sqrt(self.weights)[:, None, None]
        if anchored:
            step_rows[:1, :, : group.dof] = 0
            sighting_rows[self._seen_from == 0, :, : group.dof] = 0
        hold = 1e12 if anchored else 1e-3
        self._tops, self.triangle = kernels.eliminate(
            step_rows, sighting_rows, self._seen_from, self.places * group.dim, self.points.size, hold
        )

    def _given_the_shape(self) -> Conditional:
        dof = self.group.dof
        own_gain, no_spread = np.eye(dof, len(self.triangle)), np.zeros((dof, dof))
        return Conditional(self.poses, *kernels.substitute(self._tops, own_gain, no_spread))

    def _move(self, step: Floats, conditional: Conditional | None = None, residual: float = 1.0) -> float:
        """Move the shape by `step` and the poses with it. Returns the largest move."""
        group = self.group
        self._latest = conditional or self._given_the_shape()
        moves = self._latest.gains @ np.append(step, residual)
        scale = min(1.0, _MAX_TURN / (np.abs(moves[:, group.dim :]).max() + 1e-30))
        rotations, self.poses = self._rotations(), self.poses.copy()
        motion.retract(self.poses, rotations, np.arange(0, moves.size, group.dof), scale * moves.ravel())
        self.points = self.points + step[group.dof :].reshape(-1, group.dim) * scale
        return float(max(np.abs(moves).max(), np.abs(step).max()))


def places_in(ids: Ints, wanted: Ints) -> Ints:
    """Where each wanted id stands among the unsorted `ids`, which must hold it."""
    order = np.argsort(ids)
    return order[np.searchsorted(ids, wanted, sorter=order)]
