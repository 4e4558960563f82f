"""Surveys and priors that leave a path in a local frame, but shape it.

Surveys in a line leave a path in space free to roll, surveys of one axis may allow two placings, and a prior
may leave some of its axes unmeasured. The mine's frame becomes one more pose of that local frame, and each of
them a measurement from there.
"""

from collections import defaultdict
from dataclasses import replace
from typing import NamedTuple

import numpy as np

from driftmap.gaussian.factor import NO_ROBOT, Claim, Factor, Kind, PoseKey
from driftmap.gaussian.ragged import ints
from driftmap.gaussian.solution import Solution
from driftmap.gaussian.tables import NOWHERE
from driftmap.geometry import Group
from driftmap.model.arrays import Bools, Floats, Ints
from driftmap.outliers.gating.resection import as_seen, as_surveyed, is_partial
from driftmap.outliers.hypotheses.conflicts import Conflict
from driftmap.outliers.inliers import IN, REJECTED
from driftmap.outliers.selection import Selection
from driftmap.outliers.structure.ends import UNKNOWN_SIGMA
from driftmap.outliers.structure.placement import fitted
from driftmap.outliers.structure.trilateration import rough_ends

_FREE = 0.9 * UNKNOWN_SIGMA  # It still counts as a tie, but holds the pose only where nothing else does.
HELD_RAD = 1.0


class Axle(NamedTuple):
    pose: PoseKey  # It has the mine's axes,
    centre: Floats  # and is at this point of the mine.
    landmarks: Ints
    origin: PoseKey
    start: Floats
    surveys: dict[Claim, Claim]  # By the measurement that stands for each.
    priors: dict[Claim, Claim]

    def claims(self, group: Group, holds_roll: bool) -> list[Claim]:
        """Surveys that are exactly in line leave the roll so free that a solve may wander."""
        tie = loose_tie(group, self.origin, self.pose, self.start, HELD_RAD if holds_roll else _FREE)
        return [replace(tie, has_mine_axes=True), *self.surveys, *self.priors]

    def refuted(self, selection: Selection) -> list[Claim]:
        """Those that have failed there. It is all of a kind, unless most have passed."""
        found: list[Claim] = []
        for kind in self.surveys, self.priors:
            failed = [claim for seen, claim in kind.items() if selection.inliers.standing[seen] != IN]
            found += failed if 2 * len(failed) < len(kind) else kind.values()
            # The next selection will lack the loser, so nothing would cover it. The winner goes too.
            ties = (each.kept for each in selection.conflicts if not kind.keys().isdisjoint(each.rejected))
            found += [kind[seen] for kept in ties for seen in kept if seen in kind]
        return found


def loose_tie(group: Group, origin: PoseKey, pose: PoseKey, start: Floats, turn_rad: float) -> Claim:
    """It brings a made-up pose into the frame of that origin."""
    root = np.diag(1 / np.repeat([_FREE, turn_rad], [group.dim, group.dof - group.dim]))
    factor = Factor(origin, (pose,), start[None], (), np.empty((0, group.dim)), root, np.zeros(group.dof))
    return Claim(pose, Kind.PIECE, factor)


def anchoring(solution: Solution) -> Bools:
    """By claim: the priors and surveys that are in, and those that stand for them in a local frame."""
    problem = solution.problem
    is_mine = np.zeros(problem.pose_count, dtype=bool)
    is_mine[[0, *(node for (robot, _), node in problem.keys.pose_node.items() if robot == NO_ROBOT)]] = True
    return solution.inside & problem.of_kind(Kind.DOUBTFUL) & is_mine[problem.anchor]


def axles_of(selection: Selection) -> list[Axle]:
    """One for each local frame that has priors, or several landmarks that only surveys hold in the mine's."""
    problem, values = selection.solution.problem, selection.inliers.values
    group, keys, claim = problem.group, problem.keys, problem.end_claim
    is_survey = (selection.solution.inside & (problem.anchor == 0) & ~problem.is_table)[claim]
    hinges, priors = _bare_hinges(selection, is_survey), _priors_left(selection)
    axles: list[Axle] = []
    for frame in sorted((hinges.keys() | priors.keys()) - {0, NOWHERE}):
        copies, own, pose = hinges.get(frame, {}), priors.get(frame, []), (NO_ROBOT, len(axles))
        nodes = ints(copies)
        # The points that are measured, and where the frame has them. A compass gives none.
        fixes = [end for end in own if _measures(problem.claims[claim[end]], slice(group.dim), UNKNOWN_SIGMA)]
        fixes = fixes or own[: not copies]
        stated = np.vstack([values[nodes], problem.end_value[fixes]])[:, : group.dim]
        held = values[[*copies.values(), *problem.end_node[fixes]], : group.dim]
        centre = stated.mean(axis=0)
        start = fitted(group, held[None], stated[None] - centre)[0]
        surveyed = np.flatnonzero(is_survey & np.isin(problem.end_node, nodes))
        factors = [x for at in claim[surveyed].tolist() if (x := problem.claims[at].factor)]
        if any(map(is_partial, factors)):  # The axes that those don't measure may hold any number.
            points = values[[copies[node] for node in problem.end_node[surveyed].tolist()], : group.dim]
            start = group.inverse(as_surveyed(group, factors, points))
            start[: group.dim] = group.from_local(start, centre)
        if turned := [
            end for end in own if _measures(problem.claims[claim[end]], slice(group.dim, None), np.pi)
        ]:
            turn = group.compose(
                values[problem.end_node[turned[0]]], group.inverse(problem.end_value[turned[0]])
            )
            start = group.pose_of(group.rotation(turn), start[: group.dim])
        kinds = claim[surveyed], claim[own]
        surveys, moved = (
            {_seen_from(pose, centre, problem.claims[i]): problem.claims[i] for i in kind.tolist()}
            for kind in kinds
        )
        axles.append(Axle(pose, centre, keys.ids_of(nodes), keys.poses[frame], start, surveys, moved))
    return axles


def _bare_hinges(selection: Selection, is_survey: Bools) -> dict[int, dict[int, int]]:
    """By frame and landmark's node: its copy there."""
    problem, frames = selection.solution.problem, selection.inliers.frames
    keys, inside = problem.keys, selection.solution.inside[problem.end_claim]
    if not len(keys.copies):
        return {}
    is_bare = np.isin(keys.copies, problem.end_node[is_survey])
    is_bare &= ~np.isin(keys.copies, problem.end_node[inside & ~is_survey & ~problem.borrowed])
    is_bare &= ~np.isin(keys.ids_of(keys.copies), list(selection.disputed))
    hinges: dict[int, dict[int, int]] = defaultdict(dict)
    for at in np.flatnonzero(is_bare).tolist():
        copy = problem.node_count - len(keys.copies) + at
        hinges[int(frames[copy])].setdefault(int(keys.copies[at]), copy)
    several = {frame: copies for frame, copies in hinges.items() if len(copies) > 1}
    if several and problem.group.dim == 2:  # There two whole surveys tie the frame, unless one is false.
        factors = (problem.claims[at].factor for at in problem.end_claim[is_survey].tolist())
        partial = keys.find([x.landmarks[0] for x in factors if x and x.landmarks and is_partial(x)])
        several = {frame: copies for frame, copies in several.items() if np.isin([*copies], partial).any()}
    rough = rough_ends(selection.solution) if several else {}

    def is_a_wall(copies: dict[int, int]) -> bool:
        """Ranges alone bear those surveys out. Their side is for `mirrors` to find."""
        ends, points = (
            [rough[x] for x in copies.values() if x in rough],
            selection.inliers.values[[*copies], :3],
        )
        return len(ends) == len(copies) and as_seen(selection.solution, ends, points)[1].min() > 0.5

    return {frame: copies for frame, copies in several.items() if not is_a_wall(copies)}


def _priors_left(selection: Selection) -> dict[int, list[int]]:
    """By frame: the ends of the priors that are out, and leave some axis unmeasured."""
    problem, inliers = selection.solution.problem, selection.inliers
    ends, found = (
        problem.pose_ends[problem.anchor[problem.end_claim[problem.pose_ends]] == 0],
        defaultdict(list),
    )
    for end in ends.tolist():
        prior = problem.claims[problem.end_claim[end]]
        if inliers.standing[prior] == REJECTED and not _is_whole(prior):
            found[int(inliers.frames[problem.end_node[end]])].append(end)
    return found


def _is_whole(prior: Claim) -> bool:
    return bool(prior.factor and not prior.factor.is_fix) and _measures(prior, slice(None), UNKNOWN_SIGMA)


def _measures(prior: Claim, axes: slice, sigma: float) -> bool:
    """Whether it gives all those axes to better than that sigma."""
    assert prior.factor
    root = prior.factor.root[:, axes]
    return bool(np.linalg.matrix_rank(root, tol=1 / sigma) == root.shape[1])


def _seen_from(pose: PoseKey, centre: Floats, claim: Claim) -> Claim:
    """It is as doubtful as the survey or prior, which has had no test."""
    assert claim.factor
    poses = claim.factor.pose_values.copy()
    poses[:, : len(centre)] -= centre
    points = claim.factor.landmark_values - centre
    factor = replace(claim.factor, anchor=pose, pose_values=poses, landmark_values=points)
    return Claim((*pose, *claim.name), claim.kind, factor)


def with_hinges_moved(selection: Selection, axles: list[Axle]) -> Selection:
    """Of the axles' claims too: with their priors in, and each hinge where its local frame puts it."""
    inliers, group = selection.inliers, selection.solution.problem.group
    keys, frames, values = inliers.keys, inliers.frames, inliers.values.copy()
    copies = np.arange(len(frames) - len(keys.copies), len(frames))
    for pose, centre, landmarks, *_ in axles:
        node = keys.pose_node[pose]
        own = (frames[copies] == frames[node]) & (frames[keys.copies] == 0)
        own &= np.isin(keys.ids_of(keys.copies), landmarks)
        points = group.to_local(values[node], values[copies[own], : group.dim])
        values[keys.copies[own], : group.dim] = centre + points
    standing = inliers.standing | {prior: IN for axle in axles for prior in axle.priors.values()}
    real = {seen: x for axle in axles for seen, x in (axle.surveys | axle.priors).items()}
    sides = ((each.kept, each.rejected) for each in selection.conflicts)
    conflicts = [Conflict(*(tuple(real.get(x, x) for x in side) for side in both)) for both in sides]
    return replace(selection, inliers=replace(inliers, values=values, standing=standing), conflicts=conflicts)
