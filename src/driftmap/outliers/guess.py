"""A guess at which candidates are in, from the claims alone: all that are nearly in place.

It makes such associations before the solve, so that one solve is usually all. Everything that it presumes is
tested afterwards.
"""

from dataclasses import dataclass, replace

import numpy as np

from driftmap.gaussian.factor import Kind
from driftmap.gaussian.tables import NOWHERE
from driftmap.model.arrays import Bools, Floats, Ints
from driftmap.outliers.structure import joining
from driftmap.outliers.structure.backbone import Backbone
from driftmap.outliers.structure.placement import OPEN_RAD, Links, along_tree, relaxed

LOOP_M = 20.0  # The widest gap that an association, a prior or a survey is presumed to close.
STEP_M, STEP_RAD = 0.5, 0.05  # And any other candidate, which is likelier to be false.


@dataclass(frozen=True, eq=False)
class Guess:
    backbone: Backbone  # With the presumed associations made.
    values: Floats
    on: Bools  # By candidate.
    merged: Ints  # The ends of the tracks that were merged into others,
    merged_track: Ints  # and a label for each one's track.


def guess_of(backbone: Backbone, split: Bools) -> Guess:
    """`split` has the landmarks' nodes whose tracks are not to be presumed one."""
    candidates, given = backbone.candidates, backbone.given
    measured, (values, frames) = candidates.end >= 0, _laid_out(backbone)
    together = frames[candidates.near] == frames[candidates.far]
    near = together & _nearly_in_place(backbone, values)
    on = near & measured & (candidates.near == 0)
    frames = joining.frames_of(backbone, on, values)[0]
    chosen = (
        near & (frames[candidates.near] == frames[candidates.far]) & ~split[backbone.landmark[candidates.far]]
    )[~measured]
    old_node, kept = backbone.tracks.end_node, np.append(np.ones(given.node_count, dtype=bool), ~chosen)
    if chosen.any():
        backbone = replace(backbone, tracks=backbone.tracks.merged(chosen)[0])
    merged, left = backbone.holding[~kept[old_node[backbone.holding]]], np.append(measured[measured], ~chosen)
    free = np.arange(kept.sum()) > 0
    values = backbone.without_seams(values[kept], free, candidates.end[on])
    on = on[left] | (together & measured)[left] & _nearly_in_place(backbone, values)
    return Guess(backbone, values, on, merged, old_node[merged])


def _nearly_in_place(backbone: Backbone, values: Floats) -> Bools:
    candidates = backbone.candidates
    gap_m = np.linalg.norm(
        np.subtract(*backbone.matched_points(values, np.arange(len(candidates.end)))), axis=1
    )
    close = gap_m < np.where((candidates.near == 0) | (candidates.end < 0), LOOP_M, STEP_M)
    rigid = np.flatnonzero(candidates.rigid)
    close[rigid] &= backbone.links_of(rigid).openings_rad(backbone.given.group, values) < STEP_RAD
    return close


def _laid_out(backbone: Backbone) -> tuple[Floats, Ints]:
    """Values in which the bodies hang from their priors and steps, and a label for each set so joined."""
    given, group = backbone.given, backbone.given.group
    joiners = backbone.links_of(np.flatnonzero(backbone.candidates.alone))
    links = Links.of([backbone.links.where(np.argsort(backbone.links.sigma_rad, kind="stable")), joiners])
    poses, root = along_tree(group, given.pose_count, links.a, links.b, links.a_from_b)
    if given.of_kind(Kind.SUM).any():
        joiners = joiners.where(joiners.openings_rad(group, poses) < OPEN_RAD)  # Others would twist the map.
        poses = relaxed(group, poses, Links.of([backbone.links, joiners]))
    return backbone.with_landmarks_seen(poses), root[backbone.body * (backbone.body != NOWHERE)]
