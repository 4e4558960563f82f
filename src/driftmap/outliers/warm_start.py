"""Where a warm selection starts: earlier values, and a guess at which candidates are in.

What was in is presumed to be in still. An optimistic start also presumes whatever is nearly in place, and
makes such associations before the solve, so that one solve is usually all. Everything presumed is tested
afterwards.
"""

from dataclasses import dataclass, replace

import numpy as np

from driftmap.gaussian.factor import Kind
from driftmap.gaussian.tables import NOWHERE
from driftmap.model.arrays import Bools, Floats, Ints
from driftmap.outliers.inliers import IN, NEW, Earlier
from driftmap.outliers.structure import forest, joining
from driftmap.outliers.structure.backbone import Backbone
from driftmap.outliers.structure.ends import ASSUMED_SIGMA_M
from driftmap.outliers.structure.matching import AGREE_SIGMAS
from driftmap.outliers.structure.placement import (
    OPEN_RAD,
    Links,
    along_tree,
    fitted,
    moved,
    relaxed,
    sides_and_height,
)

LOOP_M = 20.0  # The widest gap that an association, a prior or a survey is presumed to close.
STEP_M, STEP_RAD = 0.5, 0.05  # And any other candidate, which is likelier to be false.


@dataclass(frozen=True, eq=False)
class WarmStart:
    backbone: Backbone  # With the presumed associations made.
    values: Floats
    on: Bools  # By candidate.
    merged: Ints  # The ends of the tracks that were merged into others,
    merged_track: Ints  # and a label for each one's track.


def warm_start(backbone: Backbone, earlier: Earlier, split: Bools, optimistic: bool) -> WarmStart:
    """`split` has the landmarks' nodes whose tracks are not to be presumed one, or where they were."""
    candidates, given = backbone.candidates, backbone.given
    measured = candidates.end >= 0
    standing = np.append(earlier.standing, NEW)[np.where(measured, candidates.claim, -1)]
    joiners = np.flatnonzero(candidates.alone & (standing == NEW) & optimistic)
    values, placed, frames = _placed(backbone, earlier, split, backbone.links_of(joiners))
    together = frames[candidates.near] == frames[candidates.far]
    near = optimistic & together & _nearly_in_place(backbone, values)
    new = together & measured & (standing == NEW)
    on = near & new & (candidates.near == 0) | together & (standing == IN)
    frames = joining.frames_of(backbone, on, values)[0]
    chosen = (
        near & (frames[candidates.near] == frames[candidates.far]) & ~split[backbone.landmark[candidates.far]]
    )[~measured]
    old_node, kept = backbone.tracks.end_node, np.append(np.ones(given.node_count, dtype=bool), ~chosen)
    if chosen.any():
        backbone = replace(backbone, tracks=backbone.tracks.merged(chosen)[0])
    merged, left = backbone.holding[~kept[old_node[backbone.holding]]], np.append(measured[measured], ~chosen)
    values = backbone.without_seams(values[kept], ~placed[kept], candidates.end[on & (candidates.near == 0)])
    on = on[left] | optimistic & new[left] & _nearly_in_place(backbone, values)
    return WarmStart(backbone, values, on, merged, old_node[merged])


def _nearly_in_place(backbone: Backbone, values: Floats) -> Bools:
    candidates = backbone.candidates
    gap_m = np.linalg.norm(
        np.subtract(*backbone.matched_points(values, np.arange(len(candidates.end)))), axis=1
    )
    close = gap_m < np.where((candidates.near == 0) | (candidates.end < 0), LOOP_M, STEP_M)
    rigid = np.flatnonzero(candidates.rigid)
    close[rigid] &= backbone.links_of(rigid).openings_rad(backbone.given.group, values) < STEP_RAD
    return close


def _placed(backbone: Backbone, earlier: Earlier, split: Bools, joiners: Links) -> tuple[Floats, Bools, Ints]:
    """Values in which each earlier frame keeps its shape, and the rest hangs from it.

    Also returns which nodes are where they were, and a label for each set of nodes that has been laid out as
    one.
    """
    given, group, count = backbone.given, backbone.given.group, backbone.given.pose_count
    known = (earlier.frames != NOWHERE) & (backbone.body[: given.node_count] != NOWHERE) & ~split
    # An earlier frame is one node of the tree, and comes before the poses.
    labels, unit = np.unique(earlier.frames[known], return_inverse=True)
    units = len(labels) + np.arange(given.node_count)
    units[known] = unit
    offsets = np.where(known[:count, None], earlier.values[:count], group.identity())
    links = Links.of([backbone.links.where(np.argsort(backbone.links.sigma_rad, kind="stable")), joiners])
    links = links.where(units[links.a] != units[links.b])
    between = group.compose(group.compose(offsets[links.a], links.a_from_b), group.inverse(offsets[links.b]))
    frame, pose, located = _located(backbone, earlier.values, np.where(known, units, -1))
    a, b = np.append(frame, units[links.a]), np.append(units[pose], units[links.b])
    shifts, root = along_tree(group, len(labels) + count, a, b, np.concatenate([located, between]))
    values, astray = earlier.values.copy(), np.flatnonzero(known)[root[unit] != unit]
    values[:count][~known[:count]] = shifts[units[:count][~known[:count]]]
    values = moved(group, values, count, astray, shifts[units[astray]])
    if known.sum() == 1 and given.of_kind(Kind.SUM).any():
        joiners = joiners.where(joiners.openings_rad(group, values) < OPEN_RAD)  # Others would twist the map.
        values[:count] = relaxed(group, values[:count], Links.of([backbone.links, joiners]))

    frames, seen = (
        root[units[backbone.body] * (backbone.body != NOWHERE)],
        backbone.with_landmarks_seen(values),
    )
    landmark, placed = backbone.landmark, known[backbone.landmark]
    gaps = seen[:, : group.dim] - values.take(landmark, 0)[:, : group.dim]
    placed &= (np.einsum("ni,ni->n", gaps, gaps) < LOOP_M**2) & (root[units[landmark] * placed] == frames)
    return np.where(placed[:, None], values.take(landmark, 0), seen), placed, frames


def _located(backbone: Backbone, values: Floats, unit: Ints) -> tuple[Ints, Ints, Floats]:
    """Earlier frames, new anchors, and their poses there, from landmarks that have kept their shape."""
    given, ends, dim = backbone.given, backbone.ends, backbone.given.group.dim
    corners, sigma, sides, height = backbone.simplices
    nodes, anchor = given.end_node[corners], ends.anchor[corners[:, 0]]
    points, frame = values.take(nodes, 0)[..., :dim], unit[nodes[:, 0]]
    agree = (
        np.abs(sides - sides_and_height(points)[0]) < AGREE_SIGMAS * np.hypot(sigma, ASSUMED_SIGMA_M)[:, None]
    )
    agree = agree.all(axis=1) & (unit[anchor] < 0) & (frame >= 0)
    for corner in nodes.T[1:]:
        agree &= unit[corner] == frame
    best = np.flatnonzero(agree)[forest.firsts(anchor[agree], (sigma / height)[agree])]
    poses = fitted(given.group, points[best], ends.value[corners[best], :dim])
    return frame[best], anchor[best], poses
