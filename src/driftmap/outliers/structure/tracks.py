"""Gives a node to each *track*: a landmark as some pieces and sums surely share it.

A landmark's best track keeps the landmark's own node. That another track is the same place is an
*association*: a made-up claim, which is tested like a doubtful one.
"""

from collections.abc import Iterator
from dataclasses import dataclass

import numpy as np

from driftmap.gaussian.factor import MINE, Claim, Factor, Kind
from driftmap.gaussian.problem import Problem
from driftmap.gaussian.ragged import found, ints
from driftmap.gaussian.tables import NOWHERE
from driftmap.model.arrays import Bools, Ints
from driftmap.outliers.structure import forest
from driftmap.outliers.structure.conditionals import Hung
from driftmap.outliers.structure.ends import Ends
from driftmap.outliers.structure.trilateration import APART_M

ASSOCIATION_SIGMA_M = 0.003  # A move of less than ten times this is never seen.


@dataclass(frozen=True, eq=False)
class Tracks:
    end_node: Ints
    body: Ints  # By node: its body's smallest node, or NOWHERE.
    copies: Ints  # For each extra track: its landmark's node,
    partner: Ints  # and the track that it is associated with.
    subtracting: Ints  # The ends of amendments that are on the tracks of the sum which they are taken from.

    def merged(self, chosen: Bools) -> tuple["Tracks", Ints]:
        """With the chosen extra tracks made one with their partners. Also returns each node's new number."""
        given = len(self.body) - len(chosen)
        kept, node = np.append(np.ones(given, dtype=bool), ~chosen), np.arange(len(self.body))
        node[~kept] = self.partner[chosen]
        node[:] = (np.cumsum(kept) - 1)[node[node]]
        copies, partner = self.copies[~chosen], node[self.partner[~chosen]]
        return Tracks(node[self.end_node], self.body[kept], copies, partner, self.subtracting), node

    def problem(self, given: Problem) -> Problem:
        """The given claims and nodes, then the associations and the extra tracks.

        A table that borrows a landmark with several tracks can't yet tell which it means. One that subtracts
        can, and must: without some of its rows, the rest would take more from the sum than the sum has.
        """
        group, count = given.group, len(self.copies)
        if not count:
            return given
        root = np.hstack([np.eye(group.dim), -np.eye(group.dim)]) / ASSOCIATION_SIGMA_M
        no_pose, numbers = np.empty((0, group.size)), (np.zeros((2, group.dim)), root, np.zeros(group.dim))
        made_up = [
            Claim(
                (*given.claims[-1].name, i),
                Kind.DOUBTFUL,
                Factor(MINE, (), no_pose, (landmark,) * 2, *numbers),
            )
            for i, landmark in enumerate(given.keys.ids_of(self.copies).tolist())
        ]
        unsure = given.borrowed & given.is_table[given.end_claim] & np.isin(self.end_node, self.copies)
        unsure[self.subtracting] = False
        pairs = np.stack([given.node_count + np.arange(count), self.partner], axis=1)
        end_node = np.append(np.where(unsure, 0, self.end_node), pairs)
        return Problem(group, given.claims + made_up).rewired(end_node, self.copies)


def tracks_of(
    ends: Ends, body: Ints, seen: Ints, same: Ints, hung: Hung, singles: Ints, hubs: Ints, deposed: Ints
) -> tuple[Tracks, Ints]:
    """`same` labels the `seen` ends by track; `singles` are the ends of sightings and surveys.

    The tracks of the ends `hubs` count as the best. Also returns those singles that give a track to a
    landmark with none, which are its *leaders*. The `deposed` ends lead only where no other can.
    """
    problem, count, end_node = ends.problem, len(body), ends.problem.end_node.copy()
    members = seen[same[seen] == seen]
    support = np.bincount(same[seen], ends.information[seen], len(same))[members].astype(float)
    support[np.isin(members, same[hubs])] = np.inf
    landmark, own_body = end_node[members], body[ends.anchor[members]]
    rivals = np.flatnonzero(np.bincount(landmark, minlength=count)[landmark] > 1)
    extra = np.zeros(len(members), dtype=bool)
    extra[rivals] = True
    extra[rivals[forest.firsts(landmark[rivals], -support[rivals])]] = False
    end_node[members] = node = np.where(extra, count + np.cumsum(extra) - 1, landmark)
    end_node[seen], body = end_node[same[seen]], np.concatenate([body, own_body[extra]])
    body[node] = own_body
    # A track is associated with the best one in its own body, and that one with the landmark's best.
    best = rivals[forest.firsts(own_body[rivals] * count + landmark[rivals], -support[rivals])]

    def nearest(bodies: Ints, landmarks: Ints) -> Ints:
        at = found(own_body[best] * count + landmark[best], bodies * count + landmarks)
        return np.where(at >= 0, np.append(node[best], -1)[at], landmarks)

    partner = nearest(own_body[extra], landmark[extra])
    for others in hung.ends, singles:
        end_node[others] = nearest(body[ends.anchor[others]], end_node[others])
    rigid = hung.is_sure | (body[ends.anchor[hung.ends]] == body[ends.anchor[hung.meant]])
    end_node[hung.ends[rigid]] = end_node[hung.meant[rigid]]
    orphans = singles[body[end_node[singles]] == NOWHERE]
    doubted = problem.of_kind(Kind.DOUBTFUL)[problem.end_claim[orphans]]
    is_late = np.isin(orphans, deposed) | _are_stood_for(ends, orphans)
    is_whole_survey = (ends.anchor[orphans] == 0) & (ends.sigma_m[orphans] < APART_M)
    order = doubted, is_late, ~is_whole_survey, ends.sigma_m[orphans]
    leaders = orphans[forest.firsts(end_node[orphans], *order)]
    body[end_node[leaders]] = body[ends.anchor[leaders]]
    partner = np.where(partner == node[extra], landmark[extra], partner)
    meant = dict(_taken_from(problem, seen))
    end_node[ints(meant)] = end_node[ints(meant.values())]
    return Tracks(end_node, body, landmark[extra], partner, ints(meant)), leaders


def _are_stood_for(ends: Ends, orphans: Ints) -> Bools:
    """The surveys that an axle repeats in a local frame, and the repeats, which are to be tested there."""
    problem, is_survey = ends.problem, ends.anchor[orphans] == 0
    if not is_survey.any():
        return is_survey
    axles = problem.end_start[ints(at for at, claim in enumerate(problem.claims) if claim.has_mine_axes)]
    is_repeat = np.isin(ends.anchor[orphans], problem.end_node[axles])
    return is_repeat | is_survey & np.isin(problem.end_node[orphans], problem.end_node[orphans[is_repeat]])


def _taken_from(problem: Problem, seen: Ints) -> Iterator[tuple[int, int]]:
    """Each end of an amendment that subtracts, with its sum's end at that landmark.

    Where two of the sum's bodies have the landmark, the one that shares more with the amendment comes last.
    """
    node, claims = problem.end_node, problem.claims
    for at in np.flatnonzero(problem.of_kind(Kind.AMENDMENT)).tolist():
        if names := claims[at].taken_from:
            own = {int(node[end]): end for end in range(*problem.end_start[at : at + 2])}
            shared = seen[np.isin(node[seen], ints(own))]
            bodies = (shared[problem.end_claim[shared] == n] for n, x in enumerate(claims) if x.name in names)
            yield from ((own[node[end]], end) for body in sorted(bodies, key=len) for end in body.tolist())
