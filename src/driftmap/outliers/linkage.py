"""Hinges that say something about the shape of their frames, though they don't make them one.

Tags in a line that two paths share, or a ring of hinges, leave a roll or a flip open, but not the distances
between those tags. So each such frame gets one more pose, which stands for the first frame of its linkage,
and the copies of a hinge have to look the same from those poses. Every frame keeps its own origin.
"""

from collections.abc import Iterator, Sequence
from dataclasses import replace
from typing import NamedTuple

import numpy as np

from driftmap.gaussian import effort
from driftmap.gaussian.factor import MINE, NO_ROBOT, Claim, Kind, PoseKey
from driftmap.gaussian.gate import gate
from driftmap.gaussian.problem import Problem
from driftmap.gaussian.ragged import batches, ints
from driftmap.gaussian.solver import solve
from driftmap.gaussian.table import Row, Table
from driftmap.gaussian.tables import NOWHERE
from driftmap.geometry import Group
from driftmap.model.arrays import Floats, Ints
from driftmap.outliers.axles import HELD_RAD, Axle, loose_tie
from driftmap.outliers.gating.chi_squared import MOST_CHI2
from driftmap.outliers.gating.state import FINAL_STEPS
from driftmap.outliers.selection import Selection
from driftmap.outliers.structure import forest
from driftmap.outliers.structure.ends import UNKNOWN_SIGMA
from driftmap.outliers.structure.placement import fitted, fitted_in_groups
from driftmap.outliers.structure.trilateration import rough_ends

_NO_NODES = np.empty(0, dtype=np.int64)
_PLAY_M = 0.001  # Of a hinge. With less, rounding would drown what holds the roll.
_FREE_RAD = 100.0
_NEGLIGIBLE = 0.03  # A hinge's sigma over what a tie allows it. With more, the tie would tighten the map.
_STARTS, _MOST_ROUNDS, _AT_REST_M = 6, 300, 1e-4


class _Linkage(NamedTuple):
    """By node that is a hinge or a copy of one, in the order of their frames."""

    nodes: Ints
    frames: Ints
    landmarks: Ints  # Ids.
    points: Floats  # About where each is in the first frame.
    least_turn_rad: float  # No tie may hold a frame's turn more tightly.


def linked(selection: Selection, axles: Sequence[Axle], seated: Ints = _NO_NODES) -> Selection:
    """With its hinges closed, but for any linkage that doesn't fit.

    A hinge that ranges alone hold may be at its mirror image, so it stays open unless it is `seated`.
    """
    if len(selection.solution.loose) or not (linkages := [*_linkages(selection, axles, seated)]):
        return selection
    if (best := _closed(selection, axles, linkages)) or len(linkages) == 1:
        return best or selection
    fitting: list[_Linkage] = []
    for linkage in linkages:
        if found := _closed(selection, axles, [*fitting, linkage]):
            best, fitting = found, [*fitting, linkage]
    return best or selection


def _linkages(selection: Selection, axles: Sequence[Axle], seated: Ints) -> Iterator[_Linkage]:
    """Only hinges that are on a loop of frames can bear a force."""
    keys, frames, group = selection.inliers.keys, selection.inliers.frames, selection.solution.problem.group
    is_hinge = ~np.isin(keys.ids_of(keys.copies), list(selection.disputed))
    is_hinge[ints(~name for names in selection.anonymous.values() for name in names.values())] = False
    nodes = np.union1d(keys.copies[is_hinge], len(frames) - len(is_hinge) + np.flatnonzero(is_hinge))
    nodes = nodes[frames[nodes] != NOWHERE]
    hinges = keys.find_landmarks(keys.ids_of(nodes))
    order = forest.firsts(frames[nodes] * len(frames) + hinges)
    if forest.bridges(len(frames), frames[nodes[order]], hinges[order]).all():
        return
    rough = ints(rough_ends(selection.solution))
    order = order[~np.isin(nodes[order], np.setdiff1d(rough, seated))]
    order = order[~forest.bridges(len(frames), frames[nodes[order]], hinges[order])]
    nodes, hinges = nodes[order], hinges[order]
    label = forest.joined(np.arange(len(frames)), frames[nodes], hinges)[hinges]
    for own in (np.sort(alike) for alike in batches(label)):
        ids = keys.ids_of(nodes[own])
        sharp = np.setdiff1d(nodes[own], rough)  # The others may be loose along an arc until they are linked.
        sigma_m = np.sqrt(
            selection.solution.marginals.of_landmarks(sharp).trace(axis1=1, axis2=2).max(initial=0)
        )
        if sigma_m < _NEGLIGIBLE * UNKNOWN_SIGMA and not np.isin(ids, _surveyed(axles)).all():
            points = _laid_out(group, frames[nodes[own]], ids, selection.inliers.values[nodes[own]])
            lever_m = min(np.linalg.norm(np.ptp(points[x], axis=0)) for x in batches(frames[nodes[own]]))
            if sigma_m < (most := _NEGLIGIBLE * float(lever_m)) * _FREE_RAD:
                yield _Linkage(nodes[own], frames[nodes[own]], ids, points, sigma_m / most)


def _surveyed(axles: Sequence[Axle]) -> Ints:
    """The hinges that axles have closed already."""
    return ints(landmark for axle in axles for landmark in axle.landmarks.tolist())


def _laid_out(group: Group, frames: Ints, ids: Ints, values: Floats) -> Floats:
    """Fits frames to hinges and hinges to frames, in turn. A ring may jam, so from a few starts."""
    frame, hinge = (np.unique(labels, return_inverse=True)[1] for labels in (frames, ids))
    local, is_first, counts = values[:, : group.dim], frame == 0, np.bincount(hinge)[:, None]
    rng, found = np.random.default_rng(0), []
    for _ in range(1 if is_first.sum() == len(counts) else _STARTS):
        points = local[0] + np.ptp(local[is_first], axis=0).max() * rng.normal(size=(len(counts), group.dim))
        points[hinge[is_first]] = local[is_first]
        for _ in range(_MOST_ROUNDS):
            effort.spend(1)
            placed = group.from_local(fitted_in_groups(group, frame, points[hinge], local)[1][frame], local)
            before, points = points, np.column_stack([np.bincount(hinge, x) for x in placed.T]) / counts
            points[hinge[is_first]] = local[is_first]
            if np.abs(points - before).max() < _AT_REST_M:
                break
        found.append((float(((placed - points[hinge]) ** 2).sum()), points[hinge]))
    return min(found, key=lambda pair: pair[0])[1]


def _closed(selection: Selection, axles: Sequence[Axle], linkages: list[_Linkage]) -> Selection | None:
    """None if the hinges fail their test. Hinges that are exactly in line need their roll held."""
    for turn_rad in _FREE_RAD, max(HELD_RAD, *(each.least_turn_rad for each in linkages)):
        found, rows = _solved(selection, axles, linkages, turn_rad)
        if found.solution.converged and not len(found.solution.loose):
            chi2 = 2 * (found.solution.point.cost - selection.solution.point.cost)
            scale = max(selection.inliers.scale, selection.drift)
            return found if chi2 < scale * (MOST_CHI2 + gate(rows)) else None
    return None


def _solved(
    selection: Selection, axles: Sequence[Axle], linkages: list[_Linkage], turn_rad: float
) -> tuple[Selection, int]:
    """Also returns how many coordinates have been made equal."""
    old, inliers = selection.solution.problem, selection.inliers
    group, keys, dim = old.group, old.keys, old.group.dim
    viewers = {int(inliers.frames[keys.pose_node[axle.pose]]): axle for axle in axles}
    starts: dict[
        PoseKey, tuple[int, Floats]
    ] = {}  # The frame and the value of each pose that stands for one.
    ties, links, ends, seers = list[Claim](), list[Claim](), list[int](), list[PoseKey]()
    for nodes, frames, ids, points, _ in linkages:
        poses, seen = [keys.poses[frames[0]]] * len(nodes), points.copy()
        for own in [*batches(frames)][1:]:
            frame = int(frames[own[0]])
            axle = viewers.get(frame) if frames[0] == 0 else None
            pose = axle.pose if axle else (NO_ROBOT, len(axles) + len(ties))
            seen[own] -= axle.centre if axle else points[own].mean(axis=0)
            starts[pose] = frame, fitted(group, inliers.values[None, nodes[own], :dim], seen[None, own])[0]
            if not axle:
                tie = loose_tie(group, keys.poses[frame], pose, starts[pose][1], turn_rad)
                ties.append(replace(tie, has_mine_axes=frames[0] == 0))
            for at in own.tolist():
                poses[at] = pose
        for first, *others in (np.sort(alike).tolist() for alike in batches(ids)):
            for other in others if ids[first] not in _surveyed(axles) else ():
                links.append(_link(len(links), keys.landmarks[:2], seen[[first, other]]))
                ends += nodes[[first, other]].tolist()
                seers += [poses[first], poses[other]]

    # The new claims come last by name, and the new poses last among the real ones.
    problem, node = Problem(group, [*old.claims, *ties, *links]), np.arange(old.node_count)
    node[len(keys.poses) :] += len(ties)
    end_node, row_ends, seen_from = (
        problem.end_node.copy(),
        problem.tables.ends.copy(),
        problem.tables.seen.copy(),
    )
    end_node[: len(old.end_node)], end_node[len(end_node) - len(ends) :] = node[old.end_node], node[ends]
    row_ends[: len(old.tables.ends)] = old.tables.ends
    seen_from[len(old.tables.ends) :] += 3 * problem.keys.find_poses(seers).repeat(dim)
    problem = problem.rewired(end_node, node[keys.copies])
    problem.tables = problem.tables._replace(ends=row_ends, seen=seen_from)
    values, frames = problem.blank_values(), np.full(problem.node_count, NOWHERE)
    was = np.where(inliers.frames == NOWHERE, NOWHERE, node[inliers.frames])
    values[node], frames[node] = inliers.values, was
    shown = frames.copy()
    for pose, start in starts.items():
        frames[problem.keys.pose_node[pose]], values[problem.keys.pose_node[pose]] = start
    inside = np.append(selection.solution.inside, np.ones(len(ties) + len(links), dtype=bool))
    inside[: len(old.claims)] &= inliers.frames[old.anchor] != NOWHERE
    solution = solve(problem, values, inside, frames, max_steps=FINAL_STEPS)
    return replace(
        selection,
        inliers=replace(inliers, keys=problem.keys, values=solution.values, frames=shown),
        solution=solution,
        elsewhere=[(int(node[landmark]), *rest) for landmark, *rest in selection.elsewhere],  # type: ignore[misc]
        others=selection.others and selection.others.carried_to(solution, node),
    ), dim * len(links)


def _link(number: int, ids: Ints, seen: Floats) -> Claim:
    """Two points stray equally from where they are `seen`. Both they and the poses are wired in later."""
    dim = seen.shape[1]
    rows = np.array([(Row.SEEN, landmark, *MINE, axis) for landmark in ids for axis in range(dim)])
    upper = np.kron([[1.0, -1.0], [0.0, 1.0]], np.eye(dim)) / _PLAY_M**2
    table = Table(rows, seen.ravel(), np.zeros(2 * dim), np.argwhere(upper), upper[upper != 0])
    return Claim((NO_ROBOT + 1, number), Kind.AMENDMENT, table=table)
