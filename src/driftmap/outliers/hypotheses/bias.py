"""Which priors and surveys fail only because the odometry is biased.

A gyro's bias adds the same turn to every step, and a wrong wheel radius the same length. To a piece of path
that is the same as a steady torque, or a steady push, on its last pose. So the two are unknowns that can be
added to the linear belief with one solve each: with F their force by slot, the map moves by Σ F τ.
"""

from typing import NamedTuple

import numpy as np
from scipy.spatial.distance import pdist, squareform

from driftmap.gaussian.factor import Kind
from driftmap.gaussian.gate import gate
from driftmap.gaussian.ragged import batches
from driftmap.model.arrays import Bools, Floats, Ints
from driftmap.outliers.gating import chi_squared
from driftmap.outliers.gating.growth import Growth
from driftmap.outliers.gating.noise import MAX_SCALE_IF_GAUSSIAN
from driftmap.outliers.gating.state import SHORTEST_LEVER_M
from driftmap.outliers.structure import forest
from driftmap.outliers.structure.ends import Ends
from driftmap.outliers.structure.trilateration import is_rough

# The sigmas of a bias, before any evidence: in radians a metre, and as a share of the length.
_LIKELY = np.array([0.005, 0.05])
_FEW_RANGES = 5
_LEFT = 0.2  # A force on a piece's last pose is only about so like a bias in each of its steps.


class Paths(NamedTuple):
    """The last poses of the pieces and steps."""

    ends: Ints
    forces: Floats  # (n, dof, 2): of a turn of a radian a metre, and of a stretch to twice the length.
    yields: Floats  # How far those would move each, by itself.

    @classmethod
    def of(cls, ends: Ends) -> "Paths":
        given, group = ends.problem, ends.problem.group
        is_step = np.array([claim.odometry or claim.kind is Kind.PIECE for claim in given.claims], dtype=bool)
        steps = np.flatnonzero(ends.rigid & is_step[given.end_claim])
        ahead = -group.inverse(ends.value[steps])[:, : group.dim]
        forces, lengths_m = np.zeros((len(steps), group.dof, 2)), np.linalg.norm(ahead, axis=1, keepdims=True)
        forces[:, -1, 0], forces[:, : group.dim, 1] = 1.0, ahead / np.maximum(lengths_m, 1e-9)
        yields = ends.pose_covariance[given.end_claim[steps]] @ forces
        units = lengths_m.sum() / np.maximum(np.einsum("nik,nik->k", forces, yields), 1e-30)
        return cls(steps, units * forces, units * yields)


class Suspicion(NamedTuple):
    size: Floats  # Of the turn and the stretch that would undo the bias.
    least_gain: int  # So many more priors, surveys and steps have to pass without it, to bear it out.
    drift: float = 1.0  # What will be left of it between priors and surveys, in times the variance.


def excused(growth: Growth, failed: Bools) -> Bools:
    """Those of the candidates that would pass with the bias taken out, if what is in shows one by itself."""
    found = np.zeros_like(failed)
    if failed.any() and (model := _Model(growth, failed)).is_shown:
        found[failed] = model.gains(model.shown, model.information) > 0
    return found


def suspected(growth: Growth) -> Suspicion | None:
    """A bias that could be why priors or surveys are out."""
    state, candidates = growth.state, growth.candidates
    # No owner has screened ranges alone, so they too may be the first to show it.
    rough = np.flatnonzero(candidates.sighting & state.failed)
    rough = rough[is_rough(growth.backbone.ends, candidates.end[rough])]
    if not (candidates.placing & ~state.on & (candidates.near == 0)).any() and len(rough) < _FEW_RANGES:
        return None
    model = _Model(growth, state.failed & (candidates.near == 0))
    if model.is_shown:
        return Suspicion(model.shown, 1, model.left_of(model.shown))
    return _between_surveys(growth)


def _between_surveys(growth: Growth) -> Suspicion | None:
    """The stretch that most distances need, between surveys that have joined no frame to the mine's."""
    state, candidates = growth.state, growth.candidates
    left = np.flatnonzero(growth.discordant & state.across & (candidates.near == 0))
    left = left[forest.firsts(candidates.far[left])]
    for own in (left[alike] for alike in batches(state.frames[candidates.far[left]]) if len(alike) > 2):
        stated, believed = map(pdist, growth.backbone.matched_points(state.solution.values, own))
        stretch = float(np.median(stated / np.maximum(believed, 1e-9))) - 1
        # Neighbours may share one mistake, so a third has to be well away from the outermost two.
        apart = squareform(stated)
        third_m = apart[[*np.unravel_index(apart.argmax(), apart.shape)]].min(axis=0).max()
        if abs(stretch) < 2 * _LIKELY[1] and third_m > stated.max() / 4:
            return Suspicion(np.array([0.0, stretch]), 3)
    return None


class _Model:
    """The linear belief with the bias as two more unknowns, and some candidates that have failed."""

    def __init__(self, growth: Growth, failed: Bools) -> None:
        state = growth.state
        self._score, information, moves = _evidence(growth)
        self.information = information + np.diag(growth.scale / _LIKELY**2)
        self.shown, self._price = np.linalg.solve(self.information, self._score), growth.scale * gate(2)
        self.is_shown = bool(self._score @ self.shown > self._price)
        self._limit = growth.scale * growth.limit[failed]
        if failed.any():
            self._residual, self._predicted = (
                x[failed[state.failed]] for x in state.innovations_of_those_out
            )
            self._slopes, self._eye = np.zeros((*self._residual.shape, 2)), np.eye(self._residual.shape[1])
            is_row = np.arange(len(self._eye)) < growth.rows[failed, None]
            self._slopes[is_row] = state.solution.whitened(growth.candidates.claim[failed])[0] @ moves
            self._sigma_m = growth.backbone.ends.sigma_m[growth.candidates.end[failed]]

    def gains(self, size: Floats, information: Floats) -> Floats:
        """By how much χ² each would pass without that bias, if at all."""
        shifts = self._slopes @ size
        # A tunnel that swings sideways also falls short.
        short = np.einsum("ni,ni->n", shifts, shifts) * self._sigma_m / (2 * SHORTEST_LEVER_M)
        spread = self._slopes @ np.linalg.inv(information) @ self._slopes.mT
        spread += short[:, None, None] ** 2 * self._eye
        return (
            self._limit - chi_squared.while_out(self._residual + shifts, self._predicted + spread).chi2
        ).clip(0)

    def left_of(self, size: Floats) -> float:
        if not len(self._limit):
            return 1.0
        chi2 = chi_squared.while_out(_LEFT * self._slopes @ size, self._predicted).chi2
        return float(np.clip(np.median(chi2) / len(self._eye), 1.0, MAX_SCALE_IF_GAUSSIAN))


def _evidence(growth: Growth) -> tuple[Floats, Floats, Floats]:
    """The score and information of the turn and the stretch, and how each moves the map."""
    solution, ends, group = growth.state.solution, growth.backbone.ends, growth.problem.group
    given, values, paths = ends.problem, growth.state.solution.values, Paths.of(ends)
    is_in = solution.inside[given.end_claim[paths.ends]]
    steps, stacked, yields = paths.ends[is_in], *(x[is_in].reshape(-1, 2) for x in paths[1:])
    coordinates = (given.end_coordinate[steps, None] + np.arange(group.dof)).ravel()
    jacobian = solution.lineariser.sparse(solution.jacobian, coordinates)
    believed = group.between(values[ends.anchor[steps]], values[given.end_node[steps]])
    errors = group.difference(ends.value[steps], believed).ravel() + jacobian @ growth.state.tester.step
    moves = solution.sigma.times(np.ascontiguousarray(jacobian.T @ stacked))
    return errors @ stacked, stacked.T @ (yields - jacobian @ moves), moves
