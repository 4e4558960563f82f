"""Error bars for a landmark that ranges alone leave loose, as those of a parked robot do.

It lies on an arc, and an ellipse follows only the tangent. So the arc is covered like any rival, as far round
as it ties. A short path bends to suit its landmarks, so that is further than they could go if it stayed.
"""

import numpy as np

from driftmap.gaussian.gate import gate
from driftmap.gaussian.solution import Solution
from driftmap.model.arrays import Floats, Ints
from driftmap.outliers.gating.cost import TIE
from driftmap.outliers.hypotheses.conflicts import COVERED

_LOOSE = 0.05  # Its sigma, given the poses, over its range.


def sags(solution: Solution) -> Floats | None:
    """By node: the variance to add in every direction, so that those places on the arc are covered."""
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
    range_m = np.bincount(which, problem.end_value[ends, 0]) / counts
    if not (is_loose := variances > (_LOOSE * range_m) ** 2).any():
        return None
    middles = np.argsort(which, kind="stable")[counts.cumsum() - (counts + 1) // 2][is_loose]
    poses, nodes, range_m = (
        problem.anchor[problem.end_claim[ends[middles]]],
        nodes[is_loose],
        range_m[is_loose],
    )
    along_m = np.sqrt(TIE * gate(problem.group.dof) * _around(solution, poses, nodes))
    out = np.zeros(problem.node_count)
    out[nodes] = (range_m * (1 - np.cos(np.minimum(along_m / range_m.clip(1e-9), np.pi)))) ** 2 / COVERED
    return out if out.any() else None


def _around(solution: Solution, poses: Ints, nodes: Ints) -> Floats:
    """Each landmark's widest variance from a pose that sights it, unless that pose is the looser."""
    group, joint = solution.problem.group, solution.marginals.joint(np.column_stack([poses, nodes]))
    slopes = np.zeros((len(nodes), group.dim, group.dof + group.dim))
    slopes[..., : group.dim], slopes[..., group.dof :] = (
        -group.rotation(solution.values[poses]),
        np.eye(group.dim),
    )
    both = np.stack([slopes @ joint @ slopes.mT, joint[:, group.dof :, group.dof :]])
    return np.linalg.eigvalsh(both)[..., -1].min(axis=0).clip(0)
