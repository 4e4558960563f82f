"""What a belief shows of a robot whose steps are each measured from its last keyframe.

Such steps make no chain, so their owner can't work this out from its log. See journal/lone-sightings.md.
"""

import numpy as np

from driftmap.gaussian import regular
from driftmap.gaussian.problem import Problem
from driftmap.gaussian.ragged import ints
from driftmap.gaussian.solution import Solution
from driftmap.model.arrays import Floats, Ints
from driftmap.outliers.hypotheses.conflicts import COVERED, OtherAnswers
from driftmap.outliers.hypotheses.stretches import roots_of
from driftmap.outliers.lone_sightings import lone_ends
from driftmap.outliers.structure import forest
from driftmap.outliers.structure.drives import drives_of, step_ends


def beside_slips(solution: Solution, robot: int | None, others: OtherAnswers | None) -> tuple[Ints, Floats]:
    """The ids of that robot's poses around each doubtful step from a keyframe, and their variances."""
    problem = solution.problem
    ends = step_ends(problem)
    ends = ends[np.array([problem.keys.poses[x][0] == robot for x in problem.end_node[ends].tolist()], bool)]
    variances = np.maximum(_beside_rejected(solution, ends), _before_contested(problem, ends, others))
    nodes = np.flatnonzero(variances)
    return ints(problem.keys.poses[x][1] for x in nodes.tolist()), variances[nodes]


def _before_contested(problem: Problem, ends: Ints, others: OtherAnswers | None) -> Floats:
    """By node. A rival that frees the step to the next keyframe moves none of the poses on the way there."""
    variances, firsts, lasts = (
        np.zeros(problem.node_count),
        problem.anchor[problem.end_claim[ends]],
        problem.end_node[ends],
    )
    counts = np.bincount(firsts, minlength=problem.node_count)
    if others and (is_leaf := (counts[firsts] > 1) & (counts[lasts] == 0)).any():
        squares, of_next = others.farthest(problem.node_count)[:, 0] ** 2, np.zeros(problem.node_count)
        np.maximum.at(of_next, firsts[~is_leaf], squares[lasts[~is_leaf]])
        variances[lasts[is_leaf]] = (of_next[firsts] - squares[lasts])[is_leaf].clip(0) / COVERED
    return variances


def _beside_rejected(solution: Solution, ends: Ints) -> Floats:
    """By node.

    Wheels slip for a while, so the steps from that keyframe and its two neighbours may each have part of the
    error. Each pose may then be off by as much of it as its own sightings allow, whether they are in or out.
    """
    problem, group, frames = solution.problem, solution.problem.group, solution.lineariser.frames
    steps, lasts = problem.end_claim[ends], problem.end_node[ends]
    firsts = problem.anchor[steps]
    is_false = ~solution.inside[steps] & (frames[firsts] == frames[lasts]) & (np.bincount(firsts)[firsts] > 1)
    if not len(false := np.flatnonzero(is_false & (problem.claim_rows[steps] == group.dof))):
        return np.zeros(problem.node_count)
    residuals = solution.whitened(steps[false])[1].reshape(-1, group.dof, 1)
    errors = regular.solve(roots_of(solution, steps[false]), residuals)[:, : group.dim, 0]
    moves = np.zeros((problem.node_count, group.dof))
    worst = forest.firsts(firsts[false], -(sizes_m := np.linalg.norm(errors, axis=1)))
    for at in worst[sizes_m[worst].argsort()].tolist():
        keyframe = firsts[false[at]]
        is_near = np.isin(firsts, [keyframe, *firsts[lasts == keyframe], *lasts[firsts == keyframe]])
        moves[np.append(lasts[is_near], keyframe), : group.dim] = errors[at]
    nodes, seen = np.flatnonzero(moves.any(axis=1)), problem.end_claim[lone_ends(solution)]
    jacobian, misses = solution.whitened(seen := seen[np.isin(problem.anchor[seen], nodes)])
    slopes, pose = jacobian @ moves.ravel(), nodes.searchsorted(problem.anchor[seen]).repeat(group.dim)
    scores, weights = (np.bincount(pose, slopes * each, len(nodes)) for each in (misses, slopes))
    shares = np.minimum((scores / (1 + weights)) ** 2 + 1 / (1 + weights), 1.0)
    return np.bincount(nodes, shares * (moves[nodes] ** 2).sum(axis=1), problem.node_count).astype(float)


def believed_paces(solution: Solution, robot: int | None, ids: Ints) -> Floats:
    """The mean step between the poses on both sides of each, in its drive. Nil if it has none."""
    problem, frames = solution.problem, solution.lineariser.frames
    nodes = problem.keys.find_poses([(robot or 0, pose) for pose in ids.tolist()]).clip(0)
    drives = drives_of(problem)
    sides = (nodes + np.array([[-1], [1]])).clip(0, len(drives) - 1)
    before, after = np.where(
        (drives[sides] == drives[nodes]) & (frames[sides] == frames[nodes]), sides, nodes
    )
    moves = problem.group.difference(solution.values[before], solution.values[after])
    return moves / np.maximum(after - before, 1)[:, None]
