"""Least squares on one chain, whose poses make a block-tridiagonal system.

If the chain has tilts, the direction up is one more unknown. Its three columns follow the landmarks', and
whatever is said here of the landmarks' δ includes it.
"""

from collections.abc import Sequence
from dataclasses import dataclass
from functools import cached_property
from typing import NamedTuple

import numpy as np

from driftmap.engines.clustered.chain import kernels, plumb, spots
from driftmap.engines.clustered.chain.chain import Chain, Tilts
from driftmap.engines.clustered.chain.steering import steered
from driftmap.gaussian import motion, regular
from driftmap.gaussian.message import Gaussian, with_up
from driftmap.model.arrays import Floats, Ints

_MAX_STEPS = 25
# A step leaves an error of about a hundredth of itself, so the last one may be this large.
TOLERANCE_M = 0.005
_PINNED, _FREE = 1e12, 1e-3  # The root of the information with which the first pose is held where it is.
_STEADY = 100.0  # The same for up, since an inclinometer may measure one axis only.


@dataclass(frozen=True, eq=False)
class Fit:
    """A chain, and a guess at its poses and at its landmarks in any one frame."""

    chain: Chain
    poses: Floats
    points: Floats
    up: Floats | None = None

    @classmethod
    def reckoned(cls, chain: Chain) -> "Fit":
        """By odometry, in the frame of the first pose."""
        poses, seen = steered(chain), chain.sightings
        points = kernels.first_points(
            poses,
            motion.rotations_of(poses),
            chain.seen_from,
            chain.tracks,
            chain.track_lengths,
            seen.values,
            seen.polar,
        )
        if (rough := spots.is_rough(chain)).any():
            tracks = np.unique(chain.tracks[rough])
            points[tracks] = spots.triangulated(chain, poses)[0][tracks]
        return cls(chain, poses, points, plumb.first_up(chain, poses))

    def tilted(self, tilts: Tilts) -> "Fit":
        """This guess, for its chain with those tilts."""
        chain = self.chain.tilted(tilts)
        return Fit(chain, self.poses, self.points, plumb.first_up(chain, self.poses))

    @property
    def shape(self) -> Floats:
        return with_up(self.points, self.up)

    def at(self, poses: Floats, shape: Floats) -> "Fit":
        return Fit(self.chain, poses, shape[: len(self.points)], None if self.up is None else shape[-1])

    def restricted(self, chain: Chain) -> "Fit":
        """This guess, for a chain of some of these poses and landmarks."""
        first = int(self.chain.poses.searchsorted(chain.poses[0]))
        points = self.points[self.chain.landmarks.searchsorted(chain.landmarks)]
        return Fit(
            chain, self.poses[first : first + len(chain.poses)], points, self.up if len(chain.tilts) else None
        )

    def from_first_pose(self) -> "Fit":
        group, origin = self.chain.group, self.poses[0]
        points = np.ascontiguousarray(group.to_local(origin, self.points))
        up = None if self.up is None else self.up @ self.rotations[0]
        return Fit(self.chain, group.between(origin, self.poses), points, up)

    @cached_property
    def rotations(self) -> Floats:
        return motion.rotations_of(self.poses)

    @cached_property
    def step_rows(self) -> Floats:
        """Whitened: the Jacobians for each step's two poses, and its residual."""
        return motion.step_rows(self.poses, self.rotations, self.chain.steps.values, self.chain.steps.roots)

    @cached_property
    def sighting_rows(self) -> Floats:
        """Whitened: the Jacobians for each sighting's pose and landmark, and its residual."""
        chain, seen = self.chain, self.chain.sightings
        return kernels.sighting_rows(
            self.poses,
            self.rotations,
            self.points,
            chain.seen_from,
            chain.tracks,
            seen.values,
            seen.polar,
            seen.roots,
        )

    @property
    def views(self) -> tuple[Floats, Ints, Ints]:
        """The rows, places and tracks of the sightings, and among them the tilts as sightings of up."""
        own = self.sighting_rows, self.chain.seen_from, self.chain.tracks
        return own if self.up is None else plumb.among_sightings(self.chain, self.rotations, self.up, own[0])

    def eliminated(self, pinned: bool = False, apart: Ints | None = None) -> "Elimination":
        """With `pinned`, the first pose is known to be where it is.

        Each of the `views` that is `apart` is of a copy of its landmark, whose columns follow the shape's.
        """
        dof, steps, (seen, seen_from, tracks) = self.chain.group.dof, self.step_rows, self.views
        width = self.shape.size
        if apart is not None:
            tracks, width = tracks.copy(), width + self.chain.group.dim * len(apart)
            tracks[apart] = len(self.shape) + np.arange(len(apart))
        if pinned:
            steps, seen = steps.copy(), seen.copy()
            steps[:1, :, :dof] = seen[: seen_from.searchsorted(1), :, :dof] = 0
        hold = _PINNED if pinned else _FREE
        return Elimination(self, *kernels.eliminate(steps, seen, seen_from, tracks, width, hold))

    def settled(
        self, pinned: bool = False, near: Sequence[Gaussian] = (), tolerance_m: float = TOLERANCE_M
    ) -> "Settled":
        """The best poses and landmarks by the chain's measurements times `near`, by Gauss-Newton."""
        fit, dof = self, self.chain.group.dof
        rows = np.vstack([self.gauge()[: dof * (not pinned)], *map(self.rows_of, near)])
        if self.up is not None:
            rows = np.vstack([rows, _STEADY * np.eye(3, rows.shape[1], self.points.size)])
        moves: Floats = np.zeros((len(self.poses), dof))
        for _ in range(_MAX_STEPS):
            last = fit.eliminated(pinned)
            step, strain = kernels.solve(last.triangle, rows)
            before, (fit, moved_m) = fit, last.advanced(step, frees_last=False)
            if not (moved_m := max(moved_m, np.abs(step[dof:]).max(initial=0.0))) > tolerance_m:
                break
            earlier, moves = moves, self.chain.group.difference(before.poses, fit.poses)
            if -2 * np.vdot(earlier, moves) > np.vdot(earlier, earlier) > 0:  # It swings about the minimum.
                poses = self.chain.group.retract(before.poses, moves := moves / 2)
                fit = fit.at(poses, (before.shape + fit.shape) / 2)
            rows[:, -1] += rows[:, :-1] @ (fit.shape - before.shape).ravel()
        return Settled(fit, last, strain, bool(moved_m <= tolerance_m), near)

    def settled_at(
        self, shape: Floats, end: Floats | None, pinned: bool, tolerance_m: float = TOLERANCE_M
    ) -> "Settled":
        """The best poses for that shape and, if it is given, that last pose."""
        fit, group = self, self.chain.group
        for _ in range(_MAX_STEPS):
            last = fit.eliminated(pinned)
            turn = np.zeros(group.dof) if end is None else group.difference(fit.poses[-1], end)
            step = np.concatenate([turn, (shape - fit.shape).ravel()])
            fit, moved_m = last.advanced(step, frees_last=end is None)
            if not (moved_m := max(moved_m, np.abs(step).max())) > tolerance_m:
                break
        return Settled(fit, last, 0.0, bool(moved_m <= tolerance_m))

    def gauge(self) -> Floats:
        """Rows that keep the landmarks from moving as one body. Each ends in its residual."""
        group = self.chain.group
        if not len(self.points):
            return np.empty((0, self.shape.size + 1))
        rows = np.zeros((group.dof, self.shape.size + 1))
        motions = group.generators(self.points - self.points[0]) * self.chain.track_lengths[:, None, None]
        rows[:, : self.points.size] = motions.reshape(-1, group.dof).T
        return rows

    def rows_of(self, message: Gaussian) -> Floats:
        """The root of a message about some of the landmarks, turned into this frame, with its residual."""
        if message.up is not None and self.up is None:
            message = message.marginal(message.landmarks)
        assert message.information is not None
        dim, at = self.chain.group.dim, self.chain.landmarks.searchsorted(message.landmarks)
        turn, shift = alignment(message.points, self.points[at])
        values, axes = np.linalg.eigh(message.information)
        held = values > 1e-10 * max(values[-1], 0.0)
        roots, axes = np.sqrt(values[held]), axes[:, held].T
        offset = ((self.points[at] - shift) @ turn - message.points).ravel()
        if message.up is not None and self.up is not None:
            at, offset = np.append(at, len(self.points)), np.append(offset, self.up @ turn - message.up)
        rows = np.zeros((len(roots), self.shape.size + 1))
        turned = axes.reshape(len(roots), len(at), dim) @ turn.T
        rows[:, (dim * at[:, None] + np.arange(dim)).ravel()] = roots[:, None] * turned.reshape(axes.shape)
        rows[:, -1] = roots * (axes @ offset) - axes @ message.vector / roots
        return rows


class Given(NamedTuple):
    """The poses as δ = gains · [the last pose's δ, the landmarks' δ, 1] + noise."""

    gains: Floats
    spreads: Floats  # Each pose's noise.
    links: Floats  # Cov(i, j) = links[i] ··· links[j − 1] · spreads[j], for i < j.


@dataclass(frozen=True, eq=False)
class Elimination:
    """A chain's cost about a fit, as |triangle · [the last pose's δ, the landmarks' δ, 1]|² / 2."""

    fit: Fit
    tops: Floats  # The rows that give each other pose from the next.
    triangle: Floats

    @property
    def misfit(self) -> float:
        """The least χ² of the chain's own measurements."""
        return float(self.triangle[-1, -1] ** 2)

    def message(self) -> Gaussian:
        """Marginalises the poses p:  Λ = Λll − Λlp Λpp⁻¹ Λpl,  η = ηl − Λlp Λpp⁻¹ ηp. None may be pinned."""
        rows = self.triangle[self.fit.chain.group.dof : -1, self.fit.chain.group.dof :]
        both = rows.T @ rows
        return Gaussian(
            self.fit.chain.landmarks, self.fit.points, both[:-1, :-1], -both[:-1, -1], up=self.fit.up
        )

    def given(self, last_pinned: bool = False) -> Given:
        """The poses given the landmarks, and perhaps the last pose."""
        dof = self.fit.chain.group.dof
        if last_pinned:
            return Given(
                *kernels.substitute(self.tops, np.eye(dof, len(self.triangle)), np.zeros((dof, dof)))
            )
        inverse = regular.inverse(self.triangle[:dof, :dof])
        gain = -inverse @ self.triangle[:dof]
        gain[:, :dof] = 0
        return Given(*kernels.substitute(self.tops, gain, inverse @ inverse.T))

    def advanced(self, step: Floats, frees_last: bool) -> tuple[Fit, float]:
        """The fit after a step of [the last pose, the landmarks], and the largest move of a pose."""
        fit = self.fit
        poses, share, most = kernels.advance(
            fit.poses, fit.rotations, self.tops, self.triangle, step, frees_last
        )
        shape = fit.shape
        return fit.at(poses, shape + share * step[fit.chain.group.dof :].reshape(shape.shape)), most


class Settled(NamedTuple):
    fit: Fit
    last: Elimination  # About the fit before the last step.
    strain: float  # The χ² by which the chain and what is `near` disagree.
    converged: bool
    near: Sequence[Gaussian] = ()

    def shape_root(self, near: Sequence[Gaussian]) -> Floats:
        """A root of the landmarks' covariance, by the chain's measurements and those messages."""
        dof = self.fit.chain.group.dof
        rows = np.vstack([self.last.triangle[dof:-1, dof:], self.fit.gauge(), *map(self.fit.rows_of, near)])
        return regular.inverse(np.linalg.qr(rows[:, :-1], mode="r"))


def alignment(source: Floats, target: Floats) -> tuple[Floats, Floats]:
    """The rotation and shift with target ≈ rotation · source + shift. Leading axes are a batch."""
    middle, goal = source.mean(axis=-2, keepdims=True), target.mean(axis=-2, keepdims=True)
    moments = (target - goal).mT @ (source - middle)
    if source.shape[-1] == 2:
        angle = np.arctan2(moments[..., 1, 0] - moments[..., 0, 1], moments[..., 0, 0] + moments[..., 1, 1])
        cos, sin = np.cos(angle), np.sin(angle)
        turn = np.stack([cos, -sin, sin, cos], axis=-1).reshape(moments.shape)
    else:
        left, _, right = np.linalg.svd(moments)
        left[..., -1] *= np.linalg.det(left @ right)[..., None]
        turn = left @ right
    return turn, (goal - middle @ turn.mT)[..., 0, :]
