"""Which priors and surveys fail only because the odometry is biased.

A gyro's bias adds the same turn to every step, and a wrong wheel radius the same length. To a piece of path
that is the same as a steady torque, or a steady push, on its last pose. So the two are unknowns that can be
added to the linear belief with one solve each: with F their force by slot, the map moves by Σ F τ.
"""

import numpy as np

from driftmap.gaussian.factor import Kind
from driftmap.gaussian.gate import gate
from driftmap.model.arrays import Bools, Floats
from driftmap.outliers import chi_squared
from driftmap.outliers.growth import Growth
from driftmap.outliers.state import SHORTEST_LEVER_M


def excused(growth: Growth, failed: Bools) -> Bools:
    """Those of the candidates that would pass with the bias taken out, if what is in shows one by itself."""
    state, found = growth.state, np.zeros_like(failed)
    if not failed.any():
        return found
    score, information, moves = _evidence(growth)
    covariance = np.linalg.pinv(information, hermitian=True)
    if not score @ covariance @ score > growth.scale * gate(len(score)):
        return found
    residual, predicted = (each[failed[state.failed]] for each in state.innovations_of_those_out)
    slopes = np.zeros((*residual.shape, len(score)))
    is_row = np.arange(residual.shape[1]) < growth.rows[failed, None]
    slopes[is_row] = state.solution.whitened(growth.candidates.claim[failed])[0] @ moves
    shifts, sigma_m = slopes @ covariance @ score, growth.backbone.ends.sigma_m[growth.candidates.end[failed]]
    # A tunnel that swings sideways also falls short.
    short = np.einsum("ni,ni->n", shifts, shifts) * sigma_m / (2 * SHORTEST_LEVER_M)
    predicted += slopes @ covariance @ slopes.mT + short[:, None, None] ** 2 * np.eye(residual.shape[1])
    tests = chi_squared.while_out(residual + shifts, predicted)
    found[failed] = tests.chi2 < growth.scale * growth.limit[failed]
    return found


def _evidence(growth: Growth) -> tuple[Floats, Floats, Floats]:
    """The score and information of the torque and the push, and how each moves the map."""
    solution, ends, group = growth.state.solution, growth.backbone.ends, growth.problem.group
    given, values = ends.problem, growth.state.solution.values
    steps = np.flatnonzero(ends.rigid & given.of_kind(Kind.PIECE)[given.end_claim])
    ahead = -group.inverse(ends.value[steps])[:, : group.dim]
    forces = np.zeros((len(steps), group.dof, 2))
    forces[:, -1, 0] = 1.0
    forces[:, : group.dim, 1] = ahead / np.maximum(np.linalg.norm(ahead, axis=1, keepdims=True), 1e-9)
    coordinates = (given.end_coordinate[steps, None] + np.arange(group.dof)).ravel()
    jacobian, stacked = solution.lineariser.sparse(solution.jacobian, coordinates), forces.reshape(-1, 2)
    believed = group.between(values[ends.anchor[steps]], values[given.end_node[steps]])
    errors = group.difference(ends.value[steps], believed).ravel() + jacobian @ growth.state.tester.step
    moves = solution.sigma.times(np.ascontiguousarray(jacobian.T @ stacked))
    yields = (ends.pose_covariance[given.end_claim[steps]] @ forces).reshape(-1, 2)
    return errors @ stacked, stacked.T @ (yields - jacobian @ moves), moves
