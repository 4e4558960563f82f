"""What lone sightings show of the camera that made them: its true noise, and its lag.

An owner finds those only where its own track places the tags. With ranges alone, a camera that looks seldom,
or odometry from keyframes, it takes the map. See journal/lone-sightings.md.
"""

from collections.abc import Callable

import numpy as np

from driftmap.gaussian.factor import Kind
from driftmap.gaussian.gate import gate
from driftmap.gaussian.problem import Problem
from driftmap.gaussian.ragged import batches, ints
from driftmap.gaussian.solution import Solution
from driftmap.gaussian.tables import NOWHERE
from driftmap.model.arrays import Floats, Ints
from driftmap.outliers.gating.chi_squared import Tester
from driftmap.outliers.gating.noise import MAX_SCALE_IF_GAUSSIAN
from driftmap.outliers.gating.strain import LEAST_REDUNDANCY
from driftmap.outliers.sensors.off_scale import medians
from driftmap.outliers.structure.drives import drives_of
from driftmap.outliers.structure.joining import IN_VIEW_M

_SURE_SIGMAS = 4  # Of a median. So it takes more numbers than the square of that.
_LEAST_LEFT = 0.01  # Of a variance. A smaller residual shows only how far the solve has got.


def true_variances(solution: Solution) -> dict[int, float]:
    """By claim, over the stated, for the drives whose lone sightings are surely noisier than they say.

    Rejected ones count too, since the gate has cut off the noise's tails. Each is also held against the
    last two of its tag: a slip, a move or a wrong scale cancels in both, and twins do in the second.
    """
    problem, found = solution.problem, dict[int, float]()
    if len(ends := lone_ends(solution)) * problem.group.dim <= _SURE_SIGMAS**2:
        return found
    ends = ends[np.lexsort((problem.anchor[problem.end_claim[ends]], problem.end_node[ends]))]
    claims, tags = problem.end_claim[ends], problem.end_node[ends]
    errors = _standardised(solution, claims)
    for own in batches(drives_of(problem)[problem.anchor[claims]]):
        scatters = [_scatter(errors[own], tags[own])]
        for one, other in (own[1:], own[:-1]), (own[2:], own[:-2]):
            is_pair = tags[one] == tags[other]
            scatters.append(_scatter((errors[one] - errors[other])[is_pair], tags[one][is_pair]) / 2)
        least, variance = np.min(scatters, axis=0).tolist()
        if least > 1 and variance < MAX_SCALE_IF_GAUSSIAN:
            found |= dict.fromkeys(claims[own].tolist(), variance)
    return found


def _standardised(solution: Solution, claims: Ints) -> Floats:
    """Their residuals, over what the solution leaves of the stated noise. NaN where that shows nothing."""
    jacobian, residuals = solution.whitened(claims)
    left, is_in = np.ones((len(claims), solution.problem.group.dim)), solution.inside[claims]
    if is_in.any():
        left[is_in] -= np.einsum("nii->ni", solution.predicted(claims[is_in, None]))
    is_measured = (jacobian.power(2).sum(axis=1) > IN_VIEW_M**-2).reshape(left.shape)
    return residuals.reshape(left.shape) / np.sqrt(np.where(is_measured & (left > _LEAST_LEFT), left, np.nan))


def _scatter(errors: Floats, tags: Ints) -> Floats:
    """The least variance that they leave likely, and the likeliest. The typical tag must show it too."""
    rows, axes = np.nonzero(np.isfinite(errors))
    if len(squares := errors[rows, axes] ** 2 / gate(1, 0.5)) <= _SURE_SIGMAS**2:
        return np.zeros(2)
    both = np.quantile(squares, [(1 - _SURE_SIGMAS / len(squares) ** 0.5) / 2, 0.5])
    typical = np.median(medians(tags[rows], squares)[1])
    return np.asarray(both * typical / both[1] if typical < both[1] else both)


def lag_of(solution: Solution, robot: int | None, paces: Callable[[Ints], Floats]) -> tuple[float, float]:
    """In poses, by the lone sightings of that robot's newest drive; and its information.

    `paces` gives the step at each of some pose ids. With S the change in the whitened residuals if every
    sighting were a pose late, the information is Sᵀ S − Sᵀ J Σ Jᵀ S: what the poses and tags can't take up.
    """
    problem, ends = solution.problem, lone_ends(solution)
    claims = problem.end_claim[ends[solution.inside[problem.end_claim[ends]]]]
    claims = claims[_are_of(problem, robot, problem.anchor[claims])]
    if len(claims) * problem.group.dim <= _SURE_SIGMAS**2:
        return 0.0, 0.0
    drives = drives_of(problem)[problem.anchor[claims]]
    claims = claims[drives == drives.max()]
    nodes, moves = np.unique(problem.anchor[claims]), np.zeros((problem.node_count, problem.group.dof))
    moves[nodes] = paces(ints(problem.keys.poses[node][1] for node in nodes.tolist()))
    jacobian, residuals = solution.whitened(claims)
    loads = jacobian.T @ (slopes := jacobian @ moves.ravel())
    information = float(slopes @ slopes - loads @ solution.sigma.times(loads[:, None])[:, 0])
    if not information > LEAST_REDUNDANCY * (slopes @ slopes):
        return 0.0, 0.0
    lag = float(slopes @ residuals + loads @ Tester(solution).step) / information
    return lag, information / max(float(np.average(residuals**2, weights=slopes**2)), 1.0)


def _are_of(problem: Problem, robot: int | None, poses: Ints) -> Ints:
    return np.flatnonzero([problem.keys.poses[node][0] == robot for node in poses.tolist()])


def lone_ends(solution: Solution) -> Ints:
    """Of sightings, in or out, whose pose and tag are in one frame."""
    problem, frames = solution.problem, solution.lineariser.frames
    is_lone = (
        problem.of_kind(Kind.DOUBTFUL) & (problem.anchor > 0) & (problem.claim_rows == problem.group.dim)
    )
    ends = np.flatnonzero(is_lone[problem.end_claim] & (problem.end_node >= problem.pose_count))
    own = frames[problem.anchor[problem.end_claim[ends]]]
    return ends[(own == frames[problem.end_node[ends]]) & (own != NOWHERE)]
