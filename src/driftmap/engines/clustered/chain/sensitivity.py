"""How a chain's fit gives way to the errors that its sensors repeat (see `gaussian.calibration`).

With S the whitened amounts by which the measurements read too high for each error, η gains Jᵀ S.
"""

from dataclasses import dataclass, replace
from functools import cached_property
from typing import NamedTuple

import numpy as np

from driftmap.engines.clustered.chain import kernels
from driftmap.engines.clustered.chain.chain import Chain
from driftmap.engines.clustered.chain.fit import Elimination, Fit, Given
from driftmap.engines.clustered.chain.window import Window
from driftmap.gaussian import regular
from driftmap.gaussian.calibration import GYRO, LAG, MOUNT, TILT, WHEELS, Calibration, likely_errors, slides
from driftmap.gaussian.kernel import kernel
from driftmap.gaussian.message import Gaussian
from driftmap.model.arrays import Floats, Ints

_NUDGE = 0.02
_PACE_STEPS = 10  # On each side of a pose. Their mean is its pace.
_NOISE_SIGMAS, _MEDIAN_SIGMAS = 5.0, 0.675  # The most and the typical size of noise.


class Giving(NamedTuple):
    """With errors θ taken out, the χ² at a δ of the shape is t · moments · t + |root δ + targets t|².

    Here t is [θ, 1].
    """

    moments: Floats
    root: Floats
    targets: Floats

    def of(self, slopes: Floats) -> tuple[Floats, Floats]:
        """The best slopes · δ, as a matrix on t, and its covariance."""
        whitened = regular.solve(self.root.T, slopes.T).T
        return -whitened @ self.targets, whitened @ whitened.T


@dataclass(frozen=True, eq=False)
class Sensitivity:
    """Every array's last axis is by error."""

    fit: Fit
    variance: float = 1.0  # Of its steps, over that which they state. A gyro's bias is in stated sigmas.
    sizes: Floats | None = None  # By pose and error, if the steps' and tilts' errors vary along the chain.

    @cached_property
    def moves(self) -> Floats:
        """The pace at each step's end, or the fitted step where that differs by more than noise.

        Steps share their noise with the residuals, which would look like a scale or a lag. Fitted ones do so
        too, unless all noise is just as stated.
        """
        fitted = self.fit.chain.group.difference(self.fit.poses[:-1], self.fit.poses[1:])
        if not len(fitted):
            return fitted
        way, ends = np.vstack([0 * fitted[0], fitted.cumsum(axis=0)]), 1 + np.arange(len(fitted))
        first, last = np.maximum(ends - _PACE_STEPS, 0), np.minimum(ends + _PACE_STEPS, len(fitted))
        time = np.append(0, (spans := self.fit.chain.steps.spans).cumsum())
        pace = (way[last] - way[first]) / (time[last] - time[first])[:, None] * spans[:, None]
        changes = np.abs(fitted - pace)
        noise = np.minimum(np.median(changes, axis=0) / _MEDIAN_SIGMAS, self.sigmas)
        return np.where(changes > _NOISE_SIGMAS * noise, fitted, pace)

    @property
    def speeds(self) -> Floats:
        """The same for a usual step's time."""
        return self.moves / self.fit.chain.steps.spans[:, None]

    @cached_property
    def sigmas(self) -> Floats:
        """By step and axis."""
        return 1 / np.abs(np.einsum("nii->ni", self.fit.chain.steps.roots))

    @cached_property
    def _step_errors(self) -> Floats:
        roots, dim = self.fit.chain.steps.roots, self.fit.chain.group.dim
        turns = np.eye(roots.shape[1] - dim)
        errors = np.zeros((*roots.shape[:2], len(likely_errors(self.fit.chain.group))))
        errors[:, :dim, WHEELS] = self.moves[:, :dim]
        errors[..., MOUNT[dim]] = slides(self.fit.chain.group, self.moves)
        errors[:, dim:, GYRO[dim]] = turns * self.sigmas[:, dim:, None] / self.variance**0.5
        return errors if self.sizes is None else errors * self.sizes[1:, None]

    @cached_property
    def _loads(self) -> tuple[Floats, Floats, Floats, Floats]:
        fit, chain = self.fit, self.fit.chain
        slopes = chain.steps.roots @ self._step_errors
        rows = fit.step_rows, fit.sighting_rows, chain.seen_from, chain.tracks
        on_poses, of_lag, late, moments = _loads(
            *rows, len(fit.points), slopes, np.ascontiguousarray(self.speeds)
        )
        on_shape = np.zeros((fit.shape.size, slopes.shape[2]))
        on_shape[: len(of_lag), LAG] = of_lag
        if fit.up is not None:  # A turn of the inclinometer against the camera reads as a turn of the pose.
            views, places, tracks = fit.views
            tilts = views[is_tilt := tracks == len(fit.points), :2]
            turns = np.zeros((len(tilts), 2, slopes.shape[2]))
            turns[..., TILT[3]], turns[..., MOUNT[3]] = tilts[..., 3:5], -tilts[..., 3:6]
            if self.sizes is not None:
                turns *= self.sizes[places[is_tilt], None]
            np.add.at(on_poses, places[is_tilt], (loads := tilts.mT @ turns)[:, :6])
            on_shape[-3:] += loads[:, 6:9].sum(axis=0)
            moments[:-1, :-1] += (turns.mT @ turns).sum(axis=0)
            moments[-1, :-1] += loads[:, 9].sum(axis=0)
        return on_poses, on_shape, late, moments

    def loosened(self, variance: float) -> "Sensitivity":
        """With so many times the steps' variance."""
        loose = Sensitivity(replace(self.fit, chain=loosened(self.fit.chain, variance)), variance)
        vars(loose)["moves"] = self.moves  # Its poses are the same.
        return loose

    def shifts(self, given: Given, errors: Floats) -> Floats:
        """How far those errors move each pose, while all that is given stays."""
        return kernels.respond(given.links, given.spreads, self._loads[0] @ errors)

    def passed_on(self, given: Given) -> Floats:
        """The η on [the last pose, the landmarks] that each error makes."""
        on_poses, on_shape, _, _ = self._loads
        (_, dof, count), width = on_poses.shape, given.gains.shape[2]
        vectors = (given.gains.reshape(-1, width).T @ on_poses.reshape(-1, count))[:-1]
        vectors[dof:] += on_shape
        return vectors

    def giving(self, elimination: Elimination) -> Giving:
        (on_poses, _, _, plain), given = self._loads, elimination.given()
        (_, dof, count), triangle = on_poses.shape, elimination.triangle
        taken = regular.solve(triangle[dof:-1, dof:-1].T, self.passed_on(given)[dof:])
        moves = np.stack([*(self.shifts(given, unit) for unit in np.eye(count)), -given.gains[..., -1]])
        moments = plain.copy()
        moments[:, :-1] -= moves.reshape(count + 1, -1) @ on_poses.reshape(-1, count)
        moments[:, :-1] -= (targets := np.column_stack([taken, triangle[dof:-1, -1]])).T @ taken
        moments[:, -1] = *moments[-1, :-1], elimination.misfit
        return Giving(moments, triangle[dof:-1, dof:-1], targets)

    def corrected(self, errors: Floats) -> Chain:
        """The chain with those taken out of its measurements."""
        chain, late = self.fit.chain, self._loads[2] * errors[LAG]
        steps, seen = chain.steps, chain.sightings
        steps = replace(steps, values=chain.group.retract(steps.values, -self._step_errors @ errors))
        if errors[LAG]:
            seen = replace(seen, values=seen.values - regular.solve(seen.roots, late[..., None])[..., 0])
        return replace(chain, steps=steps, sightings=seen)


def loosened(chain: Chain, of_steps: float, of_sightings: float = 1.0) -> Chain:
    """With so many times the variances."""
    steps, seen = chain.steps, chain.sightings
    return replace(
        chain,
        steps=replace(steps, roots=steps.roots / of_steps**0.5),
        sightings=replace(seen, roots=seen.roots / of_sightings**0.5),
    )


def noise_of_steps(fit: Fit, gains: Floats) -> Floats:
    """The covariance that their stated noise gives to η, over the variables that the gains are for."""
    rows = fit.step_rows[..., :-1] @ np.concatenate([gains[:-1], gains[1:]], axis=1)
    return np.tensordot(rows, rows, axes=([0, 1], [0, 1]))


def noisy_spreads(window: Window, known: Calibration) -> Floats:
    """With the noise that is not stated. The steps' part of a spread is its slope for their variance."""
    if known.most_variance == 1:
        return window.spreads
    fit = window.settled.last.fit
    looser = replace(fit, chain=loosened(fit.chain, 1 + _NUDGE)).eliminated(window.first_pinned)
    of_steps = (looser.given(window.last_pinned).spreads - window.spreads) / _NUDGE
    return window.spreads + known.excess(window.spreads, of_steps)


def covered_shifts(window: Window, known: Calibration) -> Floats:
    """How far the errors move each pose. Among tags, only sure ones count."""
    errors = known.covered_errors * (known.is_sure or not len(window.landmarks))
    return Sensitivity(window.settled.fit).shifts(window.given, errors)


def covering_spreads(window: Window, known: Calibration) -> Floats:
    """With all that the calibration does to each pose."""
    if known.is_sound:
        return window.spreads
    shifts = covered_shifts(window, known)[..., None]
    return noisy_spreads(window, known) + shifts @ shifts.mT


def message_of(elimination: Elimination, calibration: Calibration) -> Gaussian:
    """Its message, with what that calibration has put into it."""
    fit, given, dof, excess = elimination.fit, elimination.given(), elimination.fit.chain.group.dof, None
    bias = Sensitivity(fit).passed_on(given)[dof:] @ calibration.errors
    message = elimination.message()
    if calibration.most_variance > 1 and message.information is not None:
        excess = calibration.excess(message.information, noise_of_steps(fit, given.gains[..., dof:-1]))
    return replace(message, bias=bias, excess=excess, is_biased=calibration.is_sure)


@kernel
def _loads(
    steps: Floats,
    sightings: Floats,
    seen_from: Ints,
    tracks: Ints,
    points: int,
    slopes: Floats,
    moves: Floats,
) -> tuple[Floats, Floats, Floats, Floats]:
    """Jᵀ S by pose; the lag's by landmark; the lag's S by sighting; and [S, the residuals]ᵀ · S."""
    (count, dof, kinds), dim = slopes.shape, sightings.shape[1]
    on_poses, on_points = np.zeros((count + 1, dof, kinds)), np.zeros(points * dim)
    late, moments = np.zeros((len(sightings), dim)), np.zeros((kinds + 1, kinds + 1))
    for n in range(count):
        for r in range(dof):
            for k in range(kinds):
                slope = slopes[n, r, k]
                if slope != 0:
                    for j in range(2 * dof):
                        on_poses[n + j // dof, j % dof, k] += steps[n, r, j] * slope
                    for j in range(kinds):
                        moments[j, k] += slopes[n, r, j] * slope
                    moments[kinds, k] += steps[n, r, -1] * slope
    for n in range(len(sightings) if count else 0):
        pose = seen_from[n]
        for r in range(dim):
            for j in range(dof):
                late[n, r] -= sightings[n, r, j] * moves[max(pose - 1, 0), j]
            for j in range(dof):
                on_poses[pose, j, kinds - 1] += sightings[n, r, j] * late[n, r]
            for j in range(dim):
                on_points[tracks[n] * dim + j] += sightings[n, r, dof + j] * late[n, r]
            moments[kinds - 1, kinds - 1] += late[n, r] ** 2
            moments[kinds, kinds - 1] += late[n, r] * sightings[n, r, -1]
    return on_poses, on_points, late, moments
