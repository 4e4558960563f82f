"""Verdicts where a tag has moved, and the tests of single claims have not parted its two places.

`moves` says which claims mean the other place. They are given a tag of their own, and all is judged again, so
that nothing stays out that only the bent map had failed. That tag then becomes a private copy of the first.
journal/moves-by-all-sightings.md has the reasons.
"""

from dataclasses import replace
from itertools import compress

import numpy as np

from driftmap.gaussian import effort
from driftmap.gaussian.factor import Kind
from driftmap.gaussian.gate import gate
from driftmap.gaussian.problem import Problem
from driftmap.gaussian.ragged import batches, ints
from driftmap.gaussian.solution import Solution
from driftmap.gaussian.solver import solve
from driftmap.model.arrays import Ints
from driftmap.outliers.gating.cost import TAG
from driftmap.outliers.gating.strain import freed_of
from driftmap.outliers.hypotheses.moves import (
    Move,
    best_move,
    gain_by_calibration,
    likeliest_move,
    robots_of,
    sighting_ends,
)
from driftmap.outliers.hypotheses.suspects import FALSE_ALARM
from driftmap.outliers.inliers import IN
from driftmap.outliers.selection import Selection
from driftmap.outliers.sensors.calibration_trial import WITNESSES
from driftmap.outliers.sensors.debiasing import restated, select_despite_bias, with_keyframes
from driftmap.outliers.sensors.keyframe_errors import keyframe_steps
from driftmap.outliers.structure.joining import IN_VIEW_M

_MOST_MOVED = 0.1  # Of the tags, besides one. More have a common cause.


def select_despite_moves(problem: Problem) -> Selection:
    best = select_despite_bias(problem)
    if best.are_places_one or best.miscalibration.leans:  # The strain of either would pass for moves.
        return best
    if not (moves := _moves_in(best) or _blamed_on_steps(problem, best)) or not effort.may_try("moves"):
        return best
    ids = range(last := int(problem.keys.landmarks[-1]) + 1, last + len(moves))
    if ids[-1] > np.iinfo(np.int64).max:
        return best
    claims = [*problem.claims]
    for move, new in zip(moves, ids, strict=True):
        old = problem.keys.ids_of(np.array(move.node))
        for at in problem.end_claim[move.ends].tolist():
            if factor := claims[at].factor:
                landmarks = tuple(new if tag == old else tag for tag in factor.landmarks)
                claims[at] = replace(claims[at], factor=replace(factor, landmarks=landmarks))
    found = select_despite_bias(Problem(problem.group, claims))
    frames, nodes = found.inliers.frames, ints(move.node for move in moves)
    if (frames[nodes] != frames[problem.node_count + np.arange(len(moves))]).any():
        return best
    # A dispute has paid for its tag already.
    paid = TAG * len(best.disputed.intersection(problem.keys.ids_of(nodes).tolist()))
    saved, group = best.cost - paid - found.cost_beside(best), problem.group
    # Moves are sought in the claims as stated. Where surveys strain a wrong scale, any tag gives way.
    if found.miscalibration.stretch_of(None) and saved < len(moves) * gate(group.dim) / gate(group.dof):
        return best
    if not saved > 0:
        return _covering(best, found, nodes)
    found = replace(found, cost=found.cost + min(TAG * len(moves), paid + saved))
    return _as_copies(found, problem, moves)


def _covering(best: Selection, parted: Selection, nodes: Ints) -> Selection:
    """The other places, where a calibration explains those moves as well."""
    problem, frames = parted.solution.problem, parted.inliers.frames
    others = problem.keys.find_landmarks(problem.keys.landmarks[-len(nodes) :])
    points = parted.inliers.values[others, : problem.group.dim]
    sigmas_m = np.sqrt(np.einsum("nii->n", parted.solution.marginals.of_gaps(nodes, others)).clip(0))
    is_new = (frames[nodes] == best.inliers.frames[nodes]) & ~np.isin(nodes, [x[0] for x in best.elsewhere])
    places = compress(zip(nodes.tolist(), points, sigmas_m.tolist(), strict=True), is_new)
    return replace(best, elsewhere=[*best.elsewhere, *places])


def _moves_in(selection: Selection) -> list[Move]:
    """Those after which no other is left. Their nodes are the landmarks' own, and their ends in or out."""
    solution, moves = selection.miscalibration.of_keyframes.on_time, list[Move]()
    scale, keys = max(selection.inliers.scale, selection.drift), solution.problem.keys
    while move := likeliest_move(solution, scale):
        node = int(keys.find_landmarks(solution.problem.keys.ids_of(np.array([move.node])))[0])
        if not move.gain > _most_variance(selection, node) * gate(solution.problem.group.dim, FALSE_ALARM):
            break
        if any(node == each.node for each in moves):
            break  # A third place is for the selection to find.
        if len(moves) > _MOST_MOVED * len(keys.landmarks) or _is_a_slip(solution, move, scale):
            return []
        if node in keys.copies:
            if not (whole := _at_one_place(solution, node)):
                break
            solution, move = whole, best_move(whole, node)
        if not len(move.ends):
            break
        before, solution = solution, _parted(solution, move)
        if _is_miscalibration(before, solution, move, scale):
            break
        moves.append(move._replace(ends=_at_the_lesser_place(solution, node)))
    return moves


def _blamed_on_steps(problem: Problem, selection: Selection) -> list[Move]:
    """Those that show only with every step from a keyframe in, and explain clearly more than any one step.

    The owner of a chain weighs that before it doubts a step. Here each step has been judged by itself.
    """
    steps = problem.end_claim[np.concatenate([ints(()), *keyframe_steps(problem)])]
    if (
        ~selection.solution.inside[steps]
    ).sum() < WITNESSES:  # One is a rival in the selection's own contest.
        return []
    if not (whole := with_keyframes(problem, selection)):
        return []
    scale = max(selection.inliers.scale, selection.drift)
    steps, most = steps[whole.inside[steps]], scale * gate(problem.group.dof)
    least = freed_of(whole, steps)[1].max(initial=0) + most
    if not (move := likeliest_move(whole, scale)) or move.gain < least:
        return []
    if freed_of(_parted(whole, move), steps)[1].max() > most:  # Several slips may together pass for a move.
        return []
    return moves if len(moves := _moves_in(replace(selection, solution=whole))) == 1 else []


def _most_variance(selection: Selection, node: int) -> float:
    """Of the mean of that landmark's sightings in any claim, over the stated."""
    problem, of_lone = selection.solution.problem, selection.miscalibration.correction.variances
    claims = problem.end_claim[problem.end_node == node].tolist()
    stated = (own.lasting for at in claims if (own := problem.claims[at].calibration))
    of_steps = selection.miscalibration.of_keyframes.variances.values()
    return max([1.0, *stated, *of_steps, *(of_lone.get(at, 1.0) for at in claims)])


def _is_a_slip(solution: Solution, move: Move, scale: float) -> bool:
    """Whether some odometry explains clearly more, as it does if every tag in view seems to move at once."""
    problem = solution.problem
    is_bare = solution.inside & problem.of_kind(Kind.PIECE) & (np.diff(problem.end_start) == 1)
    paths = problem.end_claim[problem.pose_ends]
    gains = freed_of(solution, paths[is_bare[paths]])[1]
    return bool(gains.max(initial=0.0) > move.gain + scale * gate(problem.group.dof, 0.5))


def _is_miscalibration(whole: Solution, parted: Solution, move: Move, scale: float) -> bool:
    """Whether the move would pass the plain gate, if those who saw the tag had calibrated odometry."""
    problem = whole.problem
    ends = sighting_ends(problem)
    anchors = problem.anchor[problem.end_claim[ends[problem.end_node[ends] == move.node]]]
    robots = {problem.keys.poses[node][0] for node in anchors.tolist()}
    gain = move.gain + gain_by_calibration(parted, robots) - gain_by_calibration(whole, robots)
    return gain < scale * gate(problem.group.dim)


def _at_one_place(solution: Solution, node: int) -> Solution | None:
    """With the landmark's copies made one with it, unless one is far off or more than sightings hold it."""
    problem, frames = solution.problem, solution.lineariser.frames
    copies = problem.node_count - len(problem.keys.copies) + np.flatnonzero(problem.keys.copies == node)
    ends = np.flatnonzero(np.isin(problem.end_node, copies))
    apart_m = np.linalg.norm(solution.values[copies] - solution.values[node], axis=1)
    if (frames[copies] != frames[node]).any() or apart_m.max() > IN_VIEW_M / 2:
        return None
    if not np.isin(ends, sighting_ends(problem)).all():
        return None
    end_node, frames = problem.end_node.copy(), frames.copy()
    end_node[ends], frames[copies] = node, copies  # Each is held still, as a frame of its own.
    return solve(problem.rewired(end_node, problem.keys.copies), solution.values, solution.inside, frames)


def _parted(solution: Solution, move: Move) -> Solution:
    """With the other place as its last node."""
    problem, end_node = solution.problem, solution.problem.end_node.copy()
    end_node[move.ends] = problem.node_count
    nodes = np.append(np.arange(problem.node_count), move.node)
    problem = problem.rewired(end_node, np.append(problem.keys.copies, move.node))
    return solve(problem, solution.values[nodes], solution.inside, solution.lineariser.frames[nodes])


def _at_the_lesser_place(solution: Solution, node: int) -> Ints:
    """Of a landmark that has just been parted: the ends, in or out, that are to have the private copy."""
    problem, other = solution.problem, solution.problem.node_count - 1
    holding = np.flatnonzero(np.isin(problem.end_node, [node, other]))
    ends = np.intersect1d(holding, sighting_ends(problem))
    claims, is_other = problem.end_claim[ends], problem.end_node[ends] == other
    swapped = solution.values.copy()
    swapped[[node, other]] = swapped[[other, node]]
    leads = solution.chi2[claims] - solution.lineariser.at(swapped, False).chi2[claims]
    is_in, anchors = solution.inside[claims], problem.anchor[claims]
    for own in batches(robots_of(problem, ends)):
        kept, out = own[is_in[own]], own[~is_in[own]]
        kept = kept[np.argsort(anchors[kept], kind="stable")]
        # Between two of one place it is of that. Anywhere else it is of the place that it fits better.
        shares = np.interp(anchors[out], anchors[kept], is_other[kept], 0.5, 0.5) if len(kept) else 0.5
        is_other[out] = np.where(shares % 1 > 0, leads[out] > 0, shares)
    is_held = solution.inside[problem.end_claim[np.setdiff1d(holding, ends)]].any()
    supports = np.bincount(is_other[is_in], -leads[is_in], 2)
    return ends[is_other if is_held or supports[0] >= supports[1] else ~is_other]


def _as_copies(found: Selection, given: Problem, moves: list[Move]) -> Selection:
    """Its last landmarks are the other places, so they have the nodes of the first copies already."""
    parted, count = found.solution.problem, len(moves)
    nodes, others = ints(move.node for move in moves), given.node_count + np.arange(count)
    landmark = np.append(np.arange(given.node_count), nodes)
    tags = given.keys.ids_of(nodes).tolist()
    tag_of = dict(zip(parted.keys.landmarks[-count:].tolist(), tags, strict=True))
    parted.keys = replace(given.keys, copies=np.append(nodes, landmark[parted.keys.copies]))
    anonymous = {
        claim: {tag_of.get(tag, tag): name - count for tag, name in names.items()}
        for claim, names in found.anonymous.items()
    }
    for copy, (tag, node) in enumerate(zip(tags, others.tolist(), strict=True)):
        for claim in (parted.claims[at] for at in parted.end_claim[parted.end_node == node].tolist()):
            if found.inliers.standing[claim] == IN:
                anonymous.setdefault(claim, {})[tag] = ~copy
    inliers, disputed = (
        replace(found.inliers, keys=parted.keys),
        found.disputed.difference(tag_of).union(tags),
    )
    found = restated(replace(found, inliers=inliers, anonymous=anonymous, disputed=disputed), given)
    points = found.solution.values[others, : given.group.dim]
    sigmas_m = np.sqrt(np.einsum("nii->n", found.solution.marginals.of_gaps(nodes, others)).clip(0))
    elsewhere = [(int(landmark[node]), point, sigma_m) for node, point, sigma_m in found.elsewhere]
    return replace(
        found, elsewhere=[*elsewhere, *zip(nodes.tolist(), points, sigmas_m.tolist(), strict=True)]
    )
