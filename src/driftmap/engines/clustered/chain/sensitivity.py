"""How a chain's fit gives way to the errors that its sensors repeat (see `gaussian.calibration`).

With S the whitened amounts by which the measurements read too high for each error, η gains Jᵀ S.
"""

from dataclasses import dataclass, replace
from functools import cached_property

import numpy as np

from driftmap.engines.clustered.chain import kernels
from driftmap.engines.clustered.chain.chain import Chain
from driftmap.engines.clustered.chain.fit import Elimination, Fit, Given
from driftmap.gaussian.calibration import GYRO, LAG, WHEELS, Calibration
from driftmap.gaussian.kernel import kernel
from driftmap.gaussian.message import Gaussian
from driftmap.model.arrays import Floats, Ints


@dataclass(frozen=True, eq=False)
class Sensitivity:
    """Every array's last axis is by error."""

    fit: Fit

    @cached_property
    def moves(self) -> Floats:
        """As fitted. Measured ones share their noise with the residuals, which would look like a scale."""
        return self.fit.chain.group.difference(self.fit.poses[:-1], self.fit.poses[1:])

    @cached_property
    def _step_errors(self) -> Floats:
        roots, dim = self.fit.chain.steps.roots, self.fit.chain.group.dim
        turns = np.eye(roots.shape[1] - dim)
        errors = np.zeros((*roots.shape[:2], len(turns) + 2))
        errors[:, :dim, WHEELS] = self.moves[:, :dim]
        errors[:, dim:, GYRO] = turns / np.abs(np.einsum("nii->ni", roots))[:, dim:, None]
        return errors

    @cached_property
    def _loads(self) -> tuple[Floats, Floats, Floats, Floats]:
        fit, chain = self.fit, self.fit.chain
        slopes = chain.steps.roots @ self._step_errors
        rows = fit.step_rows, fit.sighting_rows, chain.seen_from, chain.tracks
        return _loads(*rows, len(fit.points), slopes, np.ascontiguousarray(self.moves))

    def shifts(self, given: Given, errors: Floats) -> Floats:
        """How far those errors move each pose, while all that is given stays."""
        return kernels.respond(given.links, given.spreads, self._loads[0] @ errors)

    def passed_on(self, given: Given) -> Floats:
        """The η on [the last pose, the landmarks] that each error makes."""
        on_poses, on_points, _, _ = self._loads
        (_, dof, count), width = on_poses.shape, given.gains.shape[2]
        vectors = (given.gains.reshape(-1, width).T @ on_poses.reshape(-1, count))[:-1]
        vectors[dof : dof + len(on_points), LAG] += on_points
        return vectors

    def moments(self, elimination: Elimination) -> Floats:
        """The χ² that is left with errors θ taken out is [θ, 1] · moments · [θ, 1]."""
        (on_poses, _, _, plain), given = self._loads, elimination.given()
        (_, dof, count), triangle = on_poses.shape, elimination.triangle
        taken = np.linalg.solve(triangle[dof:-1, dof:-1].T, self.passed_on(given)[dof:])
        moves = np.stack([*(self.shifts(given, unit) for unit in np.eye(count)), -given.gains[..., -1]])
        moments = plain.copy()
        moments[:, :-1] -= moves.reshape(count + 1, -1) @ on_poses.reshape(-1, count)
        moments[:, :-1] -= np.column_stack([taken, triangle[dof:-1, -1]]).T @ taken
        moments[:, -1] = *moments[-1, :-1], elimination.misfit
        return moments

    def corrected(self, errors: Floats) -> Chain:
        """The chain with those taken out of its measurements."""
        chain, late = self.fit.chain, self._loads[2] * errors[LAG]
        steps, seen = chain.steps, chain.sightings
        steps = replace(steps, values=chain.group.retract(steps.values, -self._step_errors @ errors))
        if errors[LAG]:
            seen = replace(seen, values=seen.values - np.linalg.solve(seen.roots, late[..., None])[..., 0])
        return replace(chain, steps=steps, sightings=seen)


def message_of(elimination: Elimination, calibration: Calibration) -> Gaussian:
    """Its message, with what that calibration has put into it."""
    message, fit = elimination.message(), elimination.fit
    bias = Sensitivity(fit).passed_on(elimination.given())[fit.chain.group.dof :] @ calibration.errors
    return replace(message, bias=bias, excess=calibration.variance - 1, is_biased=calibration.is_sure)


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
