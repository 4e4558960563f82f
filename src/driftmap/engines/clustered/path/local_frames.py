"""Moves of poses and landmarks against the few landmarks from which a table would state each.

A table follows a gentle bend of the whole piece. In one frame for the whole piece such a bend grows with its
length to the power of 1.5, and would condemn all fast driving.
"""

import numpy as np

from driftmap.engines.clustered.chain.fit import Fit
from driftmap.engines.clustered.wire.trees import shortest_tree
from driftmap.model.arrays import Floats, Ints

_NEIGHBOURS = 6  # A piece at walking pace has no more landmarks than this.


def rigid_motions(fit: Fit, places: Floats, moves: Floats) -> Floats:
    """At each place, the shift and turn that best explain how its neighbours move, along the frame's axes.

    `moves` is (landmarks, dim, cases), and the result is (places, dof, cases).
    """
    group, arms = fit.chain.group, fit.points - places[:, None]
    near = _neighbours(fit.points)[np.square(arms).sum(axis=2).argmin(axis=1)]
    weights = np.sqrt(fit.chain.track_lengths[near])[..., None, None]
    motions = weights * group.generators(np.take_along_axis(arms, near[..., None], axis=1))
    moved = (weights * moves[near]).reshape(len(places), -1, moves.shape[-1])
    return np.linalg.pinv(motions.reshape(len(places), -1, group.dof)) @ moved


def among_neighbours(fit: Fit, moves: Floats) -> Floats:
    """What is left of each landmark's moves."""
    return moves - rigid_motions(fit, fit.points, moves)[:, : fit.chain.group.dim]


def _neighbours(points: Floats) -> Ints:
    """The nearest along the tree. On a spiral the next turn is near too, but only through the rock."""
    joined = shortest_tree(np.ascontiguousarray(points)) | np.eye(len(points), dtype=np.bool_)
    ways = np.where(joined, np.linalg.norm(points[:, None] - points, axis=2), np.inf)
    for by in range(len(points)):
        ways = np.minimum(ways, ways[:, by, None] + ways[by])
    return ways.argsort(axis=1, kind="stable")[:, :_NEIGHBOURS]
