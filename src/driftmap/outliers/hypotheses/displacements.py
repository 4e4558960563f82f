"""How the mine's frame of one selection moves to become that of another, as twists.

A twist is as long as the move or longer, and a rigid motion cancels exactly between two things that share it.
What the other selection holds only by hinges is put on those, and may swing right round them.
"""

from typing import NamedTuple

import numpy as np
from scipy.spatial import KDTree

from driftmap.gaussian.tables import NOWHERE
from driftmap.geometry import Group
from driftmap.model.arrays import Bools, Floats, Ints
from driftmap.outliers.hypotheses.conflicts import FULL_SWING_RAD
from driftmap.outliers.hypotheses.hinges import Hinges
from driftmap.outliers.inliers import Inliers
from driftmap.outliers.structure.matching import MIN_HEIGHT_M
from driftmap.outliers.structure.placement import fitted

_NEIGHBOURS = 8  # Poses, of which a landmark turns with one.


class _Swing(NamedTuple):
    pivot: Floats
    turn: Floats  # A rotation vector.
    frames: list[int]  # Those that go with it.


def displacements(group: Group, kept: Inliers, other: Inliers, region: Bools) -> Floats:
    """Of those nodes, by slot of `kept`. The first column is the move, and each further one a swing."""
    keys, dim = kept.keys, group.dim
    own = np.append(np.arange(len(keys.poses)), keys.pose_count + np.arange(len(keys.landmarks)))
    theirs = np.append(other.keys.find_poses(keys.poses), other.keys.find_landmarks(keys.landmarks))
    is_shared = (theirs >= 0) & (kept.frames[own] == 0) & (other.frames[theirs] != NOWHERE)
    is_shared &= region[own] | (own == 0)
    own, theirs = own[is_shared], theirs[is_shared]
    is_pose, frames = own < keys.pose_count, other.frames[theirs]
    here, local = _as_poses(group, kept.values[own], is_pose), _as_poses(group, other.values[theirs], is_pose)

    there, (placings, swings) = here.copy(), _hung(group, other, theirs, here[:, :dim])
    for frame, placing in placings.items():
        there[frames == frame] = group.compose(placing, local[frames == frame])
    there[~is_pose] = _turned_with_poses(group, here, there, is_pose)

    columns = [group.difference(here, there)]
    for swing in (swing for swing in swings if np.isin(frames, swing.frames).any()):
        from_pivot = group.pose_of(group.rotation(here), there[:, :dim] - swing.pivot)
        twists = group.adjoint(group.inverse(from_pivot))[:, :, dim:] @ swing.turn
        columns.append(twists * np.isin(frames, swing.frames)[:, None])
    moves = np.zeros((len(kept.values), group.dof, len(columns)))
    moves[own] = np.stack(columns, axis=2)
    moves[keys.pose_count :, dim:] = 0.0
    return moves.reshape(-1, len(columns))


def _as_poses(group: Group, values: Floats, is_pose: Bools) -> Floats:
    """Landmarks get the frame's axes."""
    values[~is_pose, group.dim :] = group.identity()[group.dim :]
    return values


def _hung(
    group: Group, other: Inliers, nodes: Ints, places: Floats
) -> tuple[dict[int, Floats], list[_Swing]]:
    """A pose in the mine's frame for each frame that hinges tie to it, and how those frames can swing.

    A frame is turned so that those nodes are at those places, as far as its hinges allow.
    """
    pairs, points, frames = Hinges.of(other, group.dim)
    hinges = np.hstack([pairs, pairs[::-1]])
    holder, hanger = frames[hinges]
    placings, swings = {0: group.identity()}, list[_Swing]()
    while len(links := np.flatnonzero(np.isin(holder, [*placings]) & ~np.isin(hanger, [*placings]))):
        link = links[holder[links].argmin()]
        parent, frame = int(holder[link]), int(hanger[link])
        fixed, held = points[hinges[:, (holder == parent) & (hanger == frame)]]
        start, is_own = group.identity(), frames[nodes] == frame
        if is_own.any():
            start = fitted(group, places[None, is_own], points[None, nodes[is_own]])[0]
        fixed, held = group.from_local(placings[parent], fixed), group.from_local(start, held)
        placings[frame] = group.compose(fitted(group, _braced(fixed)[None], _braced(held)[None])[0], start)
        for swing in swings:
            if parent in swing.frames:
                swing.frames.append(frame)
        swings += [_Swing(fixed.mean(axis=0), FULL_SWING_RAD * x, [frame]) for x in _free_axes(group, fixed)]
    return placings, swings


def _braced(points: Floats) -> Floats:
    """With more points just beside their centre, so that a fit makes no turn that it needn't."""
    beside = 1e-3 * np.eye(points.shape[1])
    return np.vstack([points, points.mean(axis=0) + beside, points.mean(axis=0) - beside])


def _free_axes(group: Group, hinges: Floats) -> Floats:
    _, extents_m, axes = np.linalg.svd(hinges - hinges.mean(axis=0), full_matrices=False)
    is_axle = group.dim == 3 and extents_m[0] > MIN_HEIGHT_M
    return axes[:1] if is_axle else np.eye(group.dof - group.dim)


def _turned_with_poses(group: Group, here: Floats, there: Floats, is_pose: Bools) -> Floats:
    """Each landmark's new place, with the turn of the pose nearby whose motion best explains it."""
    old, new = here[~is_pose, : group.dim], there[~is_pose, : group.dim]
    motions = group.compose(there[is_pose], group.inverse(here[is_pose]))
    ranks = [*range(1, min(_NEIGHBOURS, len(motions)) + 1)]
    motions = motions[KDTree(here[is_pose, : group.dim]).query(old, ranks)[1]]
    misses_m = np.linalg.norm(group.from_local(motions, old[:, None]) - new[:, None], axis=2)
    return group.pose_of(group.rotation(motions[np.arange(len(old)), misses_m.argmin(axis=1)]), new)
