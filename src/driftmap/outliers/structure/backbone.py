"""The part of a graph that needs no test, and the candidates that do. Both follow from the claims alone.

A *body* is a set of nodes that pieces, sums and trusted claims hold rigidly. They share a landmark only where
they surely mean the same place (see `tracks`), so nothing untested can bend the backbone.
"""

from collections.abc import Mapping
from dataclasses import dataclass, field
from functools import cached_property
from typing import NamedTuple

import numpy as np

from driftmap.gaussian.factor import Kind
from driftmap.gaussian.problem import Problem
from driftmap.gaussian.ragged import ints, owners, runs, starts_of
from driftmap.gaussian.tables import NOWHERE
from driftmap.geometry.group import times
from driftmap.model.arrays import Bools, Floats, Ints
from driftmap.outliers.structure import forest
from driftmap.outliers.structure.conditionals import hang
from driftmap.outliers.structure.ends import Ends
from driftmap.outliers.structure.matching import Simplices, coinciding, match
from driftmap.outliers.structure.placement import Links, along_tree, spaced
from driftmap.outliers.structure.sighted import relaxed_with_points
from driftmap.outliers.structure.tracks import Tracks, tracks_of
from driftmap.outliers.structure.trilateration import Spots, trilaterated


class Candidates(NamedTuple):
    """Claims that are tested before they go in. Each puts the node `far` somewhere as seen from `near`."""

    claim: Ints
    end: Ints  # Of `far`; -1 for an association, which is between two tracks. These come last.
    near: Ints
    far: Ints
    rigid: Bools  # It is a whole pose. Any other candidate matches only a point.
    trusted: Bools  # It is, or its pieces are: it is in whenever its two nodes share a frame.
    alone: Bools  # A prior or odometry: it joins two frames with nothing to confirm it.

    @property
    def placing(self) -> Bools:
        """A doubtful prior, survey or step: a few such may be all that places a part of the map."""
        return (self.alone | (self.near == 0)) & ~self.trusted

    @property
    def step(self) -> Bools:
        return self.alone & (self.near > 0)

    @property
    def sighting(self) -> Bools:
        """Of a landmark or of a peer, from a pose."""
        return ~self.rigid & (self.end >= 0) & (self.near > 0)

    @property
    def closure(self) -> Bools:
        """It may be one of a run of false ones."""
        return self.rigid & ~self.trusted & ~self.alone


@dataclass(frozen=True, eq=False)
class Backbone:
    ends: Ends
    tracks: Tracks
    judged: Bools  # By given claim: it is one measurement, and its poses have been brought.
    untested: Bools  # By given claim: it is in without a test.
    singles: Ints  # The ends of the measurements that are candidates.
    holding: Ints  # The ends that hold landmarks without a test.
    links: Links  # The rigid links of the untested claims.
    poses: Floats  # By pose node: each body laid out along a tree of those links.
    spots: list[Spots]
    two_placed: Ints = field(default_factory=lambda: np.empty(0, dtype=np.int64))  # Landmarks' nodes.

    @property
    def given(self) -> Problem:
        return self.ends.problem

    @property
    def body(self) -> Ints:
        return self.tracks.body

    @cached_property
    def problem(self) -> Problem:
        return self.tracks.problem(self.given)

    @cached_property
    def landmark(self) -> Ints:
        """By node: the given node that it is, or is a track of."""
        return np.append(np.arange(self.given.node_count), self.tracks.copies)

    @cached_property
    def ups(self) -> tuple[Ints, Floats]:
        """The poses that the untested claims have tilts for, and which way is up in the frame of each."""
        given = self.given
        return given.anchor[given.has_up & self.untested], given.ups[self.untested[given.has_up]]

    @cached_property
    def candidates(self) -> Candidates:
        given, ends, tracks, singles = self.given, self.ends, self.tracks, self.singles
        count, claim, near = len(tracks.copies), given.end_claim[singles], ends.anchor[singles]
        extra, never, rigid = np.arange(count), np.zeros(count, dtype=bool), ends.rigid[singles]
        alone = rigid & (
            (near == 0) | np.array([given.claims[i].odometry for i in claim.tolist()], dtype=bool)
        )
        single = (
            claim,
            singles,
            near,
            tracks.end_node[singles],
            rigid,
            given.of_kind(Kind.TRUSTED)[claim],
            alone,
        )
        vouched = np.zeros(len(tracks.body), dtype=bool)
        vouched[tracks.end_node[self.holding[ends.trusted[given.end_claim[self.holding]]]]] = True
        trusted, pair = (
            vouched[given.node_count :] & vouched[tracks.partner],
            (given.node_count + extra, tracks.partner),
        )
        made_up = len(given.claims) + extra, np.full(count, -1), *pair, never, trusted, never
        return Candidates._make(map(np.concatenate, zip(single, made_up, strict=True)))

    @cached_property
    def stiffness(self) -> Floats:
        """By candidate."""
        return self.stiffness_of(self.candidates.claim)

    def stiffness_of(self, claims: Ints) -> Floats:
        """The most that each one's whitened residual changes for a move of one metre or radian."""
        numbers = self.problem.numbers
        owner = owners(starts_of(np.diff(numbers.root_start)[claims]))
        return np.sqrt(np.bincount(owner, numbers.root[runs(numbers.root_start, claims)] ** 2, len(claims)))

    def with_landmarks_seen(self, poses: Floats) -> Floats:
        """Values with those poses, and each track where its surest end puts it."""
        given, node = self.given, self.tracks.end_node
        values, placers = np.zeros((len(self.body), given.group.size)), self.holding
        values[: given.pose_count] = poses[: given.pose_count]
        placers = placers[forest.firsts(node[placers], self.ends.sigma_m[placers])]
        values[node[placers], : given.group.dim] = self.ends.points(placers, poses)
        return values

    def with_tracks_placed(self, poses: Floats) -> Floats:
        return self.without_seams(self.with_landmarks_seen(poses), np.arange(len(self.body)) > 0)

    def without_seams(self, values: Floats, free: Bools, also: Ints | None = None) -> Floats:
        """Moves the free nodes so that sums which overlap agree, and each keeps its shape between neighbours.

        A body may be metres out of shape from end to end, which is enough to fold the map where two meet.
        Each claim keeps its anchor's rotation. The ends in `also` take part as well.
        """
        given, ends, node, dim = self.given, self.ends, self.tracks.end_node, self.given.group.dim
        pairs = ends.edges.compress(free[node[ends.edges[:, 0]]] | free[node[ends.edges[:, 1]]], axis=0)
        if not len(pairs):
            return values
        spokes = np.flatnonzero((self.untested & ~given.is_table)[given.end_claim])
        spokes = spokes if also is None else np.append(spokes, also)
        a, b = np.append(node[pairs[:, 0]], ends.anchor[spokes]), np.append(node[pairs[:, 1]], node[spokes])
        local = np.concatenate(
            [ends.value.take(pairs[:, 1], 0) - ends.value.take(pairs[:, 0], 0), ends.value[spokes]]
        )
        rotation = given.group.rotation(values[: given.pose_count]).take(
            ends.anchor[np.append(pairs[:, 0], spokes)], 0
        )
        values = values.copy()
        values[:, :dim] = spaced(values[:, :dim], a, b, times(rotation, local[:, :dim]), free)
        return values

    def relaxed(self, values: Floats, frames: Ints, on: Bools) -> Floats:
        """Values that suit those candidates, however far off these are. Each lies within one frame."""
        candidates, given = self.candidates, self.given
        seen = np.append(self.holding, candidates.end[on & ~candidates.rigid & (candidates.end >= 0)])
        links = Links.of([self.links, self.links_of(np.flatnonzero(on & candidates.rigid))])
        points = _links_of(self.ends, seen)._replace(b=self.tracks.end_node[seen])
        free = (frames != np.arange(len(frames))) & (frames != NOWHERE)
        return relaxed_with_points(given.group, values, given.pose_count, links, points, free)

    def links_of(self, closures: Ints) -> Links:
        return _links_of(self.ends, self.candidates.end[closures])

    def matched_points(self, values: Floats, candidates: Ints) -> tuple[Floats, Floats]:
        """Where each candidate's `near` node puts the point, and where its `far` node is."""
        group, end = self.given.group, self.candidates.end[candidates]
        near, far = values[self.candidates.near[candidates]], values[self.candidates.far[candidates]]
        points, seen = near[:, : group.dim].copy(), end >= 0
        points[seen] = group.from_local(near[seen], self.ends.value[end[seen], : group.dim])
        return points, far[:, : group.dim]


def build(
    ends: Ends, barred: Bools, suspects: Ints, lent: Mapping[int, int], hubs: Ints, moved: Mapping[int, int]
) -> Backbone:
    """Without the barred claims. See also `hang` and `tracks_of`.

    Each suspect end is a track by itself, unless it is `moved` to that of another end. A suspect sighting or
    survey is a candidate, though it would otherwise give its landmark a track.
    """
    problem, claim, node = ends.problem, ends.problem.end_claim, ends.problem.end_node
    holders = (problem.of_kind(Kind.PIECE) | problem.of_kind(Kind.SUM)) & ~barred
    held, brought = holders[claim] & ~problem.borrowed, np.arange(problem.node_count) == 0
    seen, steps = np.flatnonzero(held & ends.is_point), np.flatnonzero(held & ~ends.is_point)
    brought[problem.anchor[holders]] = brought[node[steps]] = True
    steps = steps[
        ~ends.void_steps[claim[steps]]
    ]  # One that measures nothing brings its poses, and ties nothing.
    hung = hang(ends, problem.of_kind(Kind.CONDITIONAL) & ~barred, seen, brought, lent)
    brought[problem.anchor[hung.claims]] = True

    judged = (
        (problem.of_kind(Kind.TRUSTED) | problem.of_kind(Kind.DOUBTFUL)) & ~barred & brought[problem.anchor]
    )
    judged[claim[~brought[node] & ~ends.is_point]] = False
    singles = problem.end_start[:-1][judged]
    singles = singles[ends.anchor[singles] != node[singles]]  # From a pose to itself, it says nothing.
    trusted = problem.of_kind(Kind.TRUSTED)[claim[singles]] & ends.rigid[singles]
    singles, trusted = singles[~trusted], singles[trusted]

    clear = held & ends.is_point
    clear[suspects] = False
    matched, one, other = match(ends, Simplices.among(ends, clear))
    links = Links.of([_links_of(ends, np.union1d(steps, trusted)), matched, hung.links])
    tree = links.where(np.argsort(links.sigma_rad, kind="stable"))
    poses, root = along_tree(problem.group, problem.pose_count, tree.a, tree.b, tree.a_from_b)
    body = np.full(problem.node_count, NOWHERE)
    body[brought] = root[brought[: len(root)]]

    same = forest.joined(np.arange(len(node)), one, other)
    tracks_of_landmark = np.bincount(node[seen[same[seen] == seen]], minlength=len(body))
    same = forest.joined(
        same, *coinciding(ends, np.flatnonzero(clear & (tracks_of_landmark[node] > 1)), body, poses)
    )
    pairs = ints([end for pair in moved.items() for end in pair]).reshape(-1, 2)
    same = forest.joined(same, *pairs[np.equal(*body[ends.anchor[pairs]].T) & held[pairs].all(axis=1)].T)
    tracks, leaders = tracks_of(ends, body, seen, same, hung, singles[ends.is_point[singles]], hubs, suspects)
    leaders, spots = trilaterated(ends, leaders, singles, tracks.end_node, tracks.body, poses)
    untested = holders | hung.claims | problem.of_kind(Kind.AMENDMENT)
    untested[ends.void_steps] = False
    untested[claim[trusted]] = untested[claim[leaders]] = True
    singles, holding = np.setdiff1d(singles, leaders, assume_unique=True), np.append(seen, leaders)
    return Backbone(ends, tracks, judged, untested, singles, holding, links, poses, spots)


def _links_of(ends: Ends, chosen: Ints) -> Links:
    nodes = ends.anchor[chosen], ends.problem.end_node[chosen]
    return Links(*nodes, ends.value[chosen], ends.sigma_m[chosen], ends.sigma_rad[chosen])
