"""Surveys that lie in a line. They leave a path in space free to roll, and so in a local frame, but shape it.

The mine's frame becomes one more pose of that local frame, and each survey a sighting from there.
"""

from collections import defaultdict
from dataclasses import replace
from typing import NamedTuple

import numpy as np

from driftmap.gaussian.factor import Claim, Factor, Kind, PoseKey
from driftmap.gaussian.tables import NOWHERE
from driftmap.model.arrays import Floats, Ints
from driftmap.outliers.ends import UNKNOWN_SIGMA
from driftmap.outliers.inliers import IN
from driftmap.outliers.placement import fitted
from driftmap.outliers.selection import Selection

_NO_ROBOT = 2**63  # Beyond every id, so that no frame is named after such a pose.
_FREE = 0.9 * UNKNOWN_SIGMA  # It still counts as a tie, but holds the pose only where nothing else does.
_HELD_RAD = 1.0


class Axle(NamedTuple):
    pose: PoseKey  # It has the mine's axes,
    centre: Floats  # and is at this point of the mine.
    landmarks: Ints
    tie: Factor
    surveys: dict[Claim, Claim]  # By the sighting that stands for each.

    def claims(self, holds_roll: bool) -> list[Claim]:
        """Surveys that are exactly in line leave the roll so free that a solve may wander."""
        root = np.diag(1 / np.repeat([_FREE, _HELD_RAD], 3)) if holds_roll else self.tie.root
        return [Claim(self.pose, Kind.PIECE, replace(self.tie, root=root)), *self.surveys]

    def refuted(self, selection: Selection) -> list[Claim]:
        """The surveys whose sightings have failed there. It is all of them, unless most have passed."""
        failed = [survey for seen, survey in self.surveys.items() if selection.inliers.standing[seen] != IN]
        return failed if 2 * len(failed) < len(self.surveys) else [*self.surveys.values()]


def axles_of(selection: Selection) -> list[Axle]:
    """One for each local frame with two landmarks or more that only surveys hold in the mine's."""
    problem, frames, values = selection.solution.problem, selection.inliers.frames, selection.inliers.values
    group, keys, claim = problem.group, problem.keys, problem.end_claim
    if group.dim < 3 or not len(keys.copies):
        return []
    inside = selection.solution.inside[claim]
    is_survey = inside & (problem.anchor == 0)[claim] & ~problem.is_table[claim]
    is_bare = np.isin(keys.copies, problem.end_node[is_survey])
    is_bare &= ~np.isin(keys.copies, problem.end_node[inside & ~is_survey & ~problem.borrowed])
    is_bare &= ~np.isin(keys.ids_of(keys.copies), list(selection.disputed))
    hinges: dict[int, dict[int, int]] = defaultdict(dict)  # By frame and landmark's node: its copy there.
    for at in np.flatnonzero(is_bare).tolist():
        copy = problem.node_count - len(keys.copies) + at
        hinges[int(frames[copy])].setdefault(int(keys.copies[at]), copy)
    axles: list[Axle] = []
    for frame, copies in sorted(hinges.items()):
        if frame in (0, NOWHERE) or len(copies) < 2:
            continue
        nodes, pose = np.array([*copies]), (_NO_ROBOT, len(axles))
        centre = values[nodes, : group.dim].mean(axis=0)
        start = fitted(
            group, values[None, [*copies.values()], : group.dim], values[None, nodes, : group.dim] - centre
        )
        root = np.eye(group.dof) / _FREE
        tie = Factor(
            keys.poses[frame], (pose,), start, (), np.empty((0, group.dim)), root, np.zeros(group.dof)
        )
        surveys = [problem.claims[i] for i in claim[is_survey & np.isin(problem.end_node, nodes)].tolist()]
        seen = {_as_sighting(survey, pose, centre): survey for survey in surveys}
        axles.append(Axle(pose, centre, keys.ids_of(nodes), tie, seen))
    return axles


def _as_sighting(survey: Claim, pose: PoseKey, centre: Floats) -> Claim:
    """It is as doubtful as the survey, which as a hinge has had no test."""
    assert survey.factor
    factor = replace(survey.factor, anchor=pose, landmark_values=survey.factor.landmark_values - centre)
    return Claim((*pose, *survey.name), survey.kind, factor)


def with_hinges_moved(selection: Selection, axles: list[Axle]) -> Selection:
    """Of the claims and those axles' claims: with each hinge where its local frame puts it in the mine."""
    inliers, group = selection.inliers, selection.solution.problem.group
    keys, frames, values = inliers.keys, inliers.frames, inliers.values.copy()
    copies = np.arange(len(frames) - len(keys.copies), len(frames))
    for pose, centre, landmarks, *_ in axles:
        node = keys.pose_node[pose]
        own = (frames[copies] == frames[node]) & (frames[keys.copies] == 0)
        own &= np.isin(keys.ids_of(keys.copies), landmarks)
        points = group.to_local(values[node], values[copies[own], : group.dim])
        values[keys.copies[own], : group.dim] = centre + points
    return replace(selection, inliers=replace(inliers, values=values))
