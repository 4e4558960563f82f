"""What the claims that have failed would say of the calibration, if they were true after all.

A rejected prior or survey, and the gap between a tag's two places, each leave a residual r with the
covariance C. If the unknowns θ have moved those by A θ, then they add Aᵀ C⁻¹ A to θ's information.
"""

from typing import NamedTuple

import numpy as np
from scipy.sparse import csr_array, vstack

from driftmap.gaussian.calibration import Tugs
from driftmap.gaussian.factor import Kind
from driftmap.gaussian.gate import gate
from driftmap.gaussian.ragged import ints
from driftmap.gaussian.solution import Solution
from driftmap.gaussian.tables import NOWHERE
from driftmap.model.arrays import Floats, Ints

WITNESSES = 2  # One is as likely to be false as a sensor is to be off.
_MOST, _MOST_TUGS = 32, 64


class Testimony(NamedTuple):
    information: Floats
    scores: Floats
    witnesses: int


def testimony(solution: Solution, anchors: Ints, moves: Floats, noise: float) -> Testimony | None:
    """Of those that likely errors can explain together. The last column of `moves` is already known.

    None if they are few, or if one shift explains them as well, since neighbours may share a mistake.
    """
    if not (found := _doubts(solution, anchors)):
        return None
    jacobian, residual, stated, shifts, label = found
    slopes = jacobian @ moves
    slopes, residual = slopes[:, :-1], residual - slopes[:, -1]
    reach = np.bincount(label, np.square(slopes).sum(axis=1)) * label[-1] ** 2
    kept = np.flatnonzero(np.bincount(label, residual**2) < gate(1) * reach)
    if len(kept) < WITNESSES:
        return None
    rows = np.flatnonzero(np.isin(label, kept[:: 1 + len(kept) // _MOST]))
    spread = noise * (solution.sigma.between(jacobian[rows], jacobian[rows]) + np.diag(stated[rows]))
    while (count := len(np.unique(label[rows]))) >= WITNESSES:
        # Each further witness makes a larger error credible.
        weights = np.linalg.pinv(spread + (count - 1) ** 2 * slopes[rows] @ slopes[rows].T, hermitian=True)
        misfits = (weights @ residual[rows]) ** 2 / weights.diagonal().clip(1e-30)
        if misfits.max() < gate(1):
            break
        stays = label[rows] != label[rows[misfits.argmax()]]
        rows, spread = rows[stays], spread[np.ix_(stays, stays)]
    else:
        return None
    weights, slopes, residual = np.linalg.pinv(spread, hermitian=True), slopes[rows], residual[rows]
    pulls = shifts[rows].T @ weights
    left = residual - shifts[rows] @ np.linalg.lstsq(pulls @ shifts[rows], pulls @ residual)[0]
    if not left @ weights @ left > gate(len(rows) - shifts.shape[1]):
        return None
    return Testimony(slopes.T @ weights @ slopes, residual @ weights @ slopes, count)


def tugs_on(robot: int | None, solution: Solution, moves: Floats, stated: Floats) -> Tugs:
    """By some of its priors and closures with others, in or out. The last two are a `Miscalibration`'s."""
    problem, dof = solution.problem, solution.problem.group.dof
    is_own = np.array([owner == robot for owner, _ in problem.keys.poses])
    claims = problem.end_claim[ends := problem.pose_ends]
    is_single = (problem.of_kind(Kind.DOUBTFUL) | problem.of_kind(Kind.TRUSTED)) & (problem.claim_rows == dof)
    claims, ends = (each[is_single[claims]] for each in (claims, ends))
    near, far = problem.anchor[claims], problem.end_node[ends]
    frames = solution.lineariser.frames
    are_beside = (frames[near] == frames[far]) & (frames[near] != NOWHERE)
    chosen = np.flatnonzero((is_own[near] != is_own[far]) & are_beside)[-_MOST_TUGS:]
    nodes = np.where(is_own[near], near, far)[chosen]
    jacobian, residual = solution.whitened(claims[chosen])
    slopes = jacobian[:, solution.marginals.slots(nodes)].toarray().reshape(len(nodes), dof, len(nodes), dof)
    slopes, shifts = np.einsum("ninj->nij", slopes), jacobian @ moves
    misses = np.column_stack([residual - shifts[:, 0], shifts[:, 0] - jacobian @ stated, shifts[:, 1:]])
    forces = -slopes.mT @ misses.reshape(len(nodes), dof, misses.shape[1])
    poses = ints(problem.keys.poses[node][1] for node in nodes.tolist())
    return Tugs(poses, forces[..., 0], slopes.mT @ slopes, forces[..., 1:])


def _doubts(solution: Solution, anchors: Ints) -> tuple[csr_array, Floats, Floats, Floats, Ints] | None:
    """By row: its Jacobian, residual and stated variance; its slopes for a common shift; and whose it is."""
    problem, frames, dim = solution.problem, solution.lineariser.frames, solution.problem.group.dim
    firsts = problem.keys.copies
    seconds = np.arange(problem.node_count - len(firsts), problem.node_count)
    is_beside = (frames[firsts] == frames[seconds]) & (frames[firsts] != NOWHERE)
    firsts, seconds = firsts[is_beside], seconds[is_beside]
    anchors = anchors[frames[problem.end_node[problem.end_start[anchors]]] == 0]
    if len(anchors) + len(firsts) < WITNESSES:
        return None
    of_anchors, misses = solution.whitened(anchors)
    slots = np.column_stack([solution.marginals.slots(seconds), solution.marginals.slots(firsts)])
    entries = np.tile([1.0, -1.0], len(slots)), slots.ravel(), 2 * np.arange(len(slots) + 1)
    of_gaps = csr_array(entries, shape=(len(slots), of_anchors.shape[1]))
    shift = np.tile(np.eye(problem.group.dof, dim), (problem.node_count, 1, 1))
    shift[: problem.pose_count, :dim] = problem.group.rotation(solution.values[: problem.pose_count]).mT
    sizes = np.append(problem.claim_rows[anchors], np.full(len(firsts), dim))
    return (
        vstack([of_anchors, of_gaps], format="csr"),
        np.append(misses, (solution.values[seconds] - solution.values[firsts])[:, :dim]),
        np.repeat([1.0, 0.0], [len(misses), len(slots)]),
        np.vstack([of_anchors @ shift.reshape(-1, dim), np.tile(np.eye(dim), (len(firsts), 1))]),
        np.arange(len(sizes)).repeat(sizes),
    )
