"""Error bars for a landmark that ranges alone leave loose, as those of a parked robot do.

It lies on an arc, and an ellipse follows only the tangent.
"""

import numpy as np

from driftmap.gaussian.solution import Solution
from driftmap.model.arrays import Floats

_LOOSE = 0.05  # Its sigma, given the poses, over its range.


def sags(solution: Solution) -> Floats | None:
    """By node: the variance to add in every direction, so that three sigmas along the arc are covered."""
    problem, dim = solution.problem, solution.problem.group.dim
    ends = np.flatnonzero(solution.inside[problem.end_claim] & ~problem.borrowed)
    is_held = np.arange(problem.node_count) < problem.pose_count
    is_held[problem.end_node[ends[~problem.polar[problem.end_claim[ends]]]]] = True
    if not len(ends := ends[~is_held[problem.end_node[ends]]]):
        return None
    slopes, node = solution.whitened(problem.end_claim[ends])[0], problem.end_node[ends]
    nodes, which, counts = np.unique(node, return_inverse=True, return_counts=True)
    slots, normal = solution.marginals.slots(nodes).reshape(-1, dim), (slopes.T @ slopes).tocsr()
    information = normal[slots.repeat(dim, axis=1).ravel(), np.tile(slots, dim).ravel()]
    variances = 1 / np.linalg.eigvalsh(np.reshape(information, (-1, dim, dim)))[:, 0].clip(1e-12)
    range_m, out = np.bincount(which, problem.end_value[ends, 0]) / counts, np.zeros(problem.node_count)
    sag_m = np.minimum(1.5 * variances / range_m.clip(1e-9), range_m)
    out[nodes] = np.where(variances > (_LOOSE * range_m) ** 2, sag_m**2, 0.0)
    return out if out.any() else None
