"""The part of a graph that needs no test, and the candidates that do.

A *body* is a set of nodes that paths and trusted claims hold rigidly. A *site* is a landmark as some paths
surely share it. Where one id has several sites, each gets a node of its own, and that they are one place is a
*tie*: a made-up claim, judged like a doubtful one. So nothing untested can bend the skeleton.
"""

from dataclasses import dataclass
from functools import cached_property
from typing import NamedTuple

import numpy as np

from driftmap.graph.factor import MINE, Claim, Factor, Kind
from driftmap.graph.judge import forest
from driftmap.graph.judge.matching import match
from driftmap.graph.judge.placement import Links, along_tree, fitted, moved
from driftmap.graph.judge.terms import ASSUMED_SIGMA_M, ASSUMED_SIGMA_RAD, Terms, batches
from driftmap.graph.problem import Problem
from driftmap.graph.ragged import runs
from driftmap.graph.verdict import IN, NOWHERE, Verdict
from driftmap.model.arrays import Bools, Floats, Ints

TIE_SIGMA_M = 0.01


class Candidates(NamedTuple):
    """Claims that are tested before they go in. Each puts the node `far` somewhere as seen from `near`."""

    claim: Ints
    term: Ints  # Of `far`; -1 for a tie, whose ends are both sites.
    near: Ints
    far: Ints
    rigid: Bools  # It is a whole pose. Any other candidate matches only a point.
    immune: Bools  # It is trusted, or ties trusted paths, and is in whenever its ends share a frame.


@dataclass(frozen=True)
class Skeleton:
    given: Problem
    problem: Problem  # The given claims and nodes, then the ties and the extra sites.
    terms: Terms
    ready: Bools  # By given claim: it isn't barred, and paths have brought its poses.
    certain: Bools  # By claim: in without a test.
    body: Ints  # By node: its body's smallest node, or NOWHERE.
    landmark: Ints  # By node: the given node that it is, or is a site of.
    values: Floats
    links: Links  # The rigid links of the certain claims that are new.
    placers: Ints  # For each site that is new, the term that says best where it is.
    candidates: Candidates
    built_on: bool  # Some paths were in before, and have no links here.

    @cached_property
    def stiffness(self) -> Floats:
        """By candidate: the most that its whitened residual changes for a move of one metre or radian."""
        problem = self.problem
        factors = problem.factor_start[self.candidates.claim]
        owners = np.repeat(np.arange(len(factors)), np.diff(problem.root_start)[factors])
        return np.sqrt(
            np.bincount(owners, problem.root[runs(problem.root_start, factors)] ** 2, len(factors))
        )

    def with_sites_placed(self, values: Floats) -> Floats:
        problem, dim, values = self.problem, self.problem.group.dim, values.copy()
        anchors = values[problem.anchor[problem.term_factor[self.placers]]]
        points = problem.group.from_local(anchors, self.terms.value[self.placers, :dim])
        values[problem.term_node[self.placers], :dim] = points
        return values

    def links_of(self, closures: Ints) -> Links:
        return _links_of(self.terms, self.candidates.term[closures])

    def matched_points(self, values: Floats, candidates: Ints) -> tuple[Floats, Floats]:
        """Where each candidate's `near` end puts the point, and where its `far` end is."""
        group, term = self.problem.group, self.candidates.term[candidates]
        near, far = values[self.candidates.near[candidates]], values[self.candidates.far[candidates]]
        points, seen = near[:, : group.dim].copy(), term >= 0
        points[seen] = group.from_local(near[seen], self.terms.value[term[seen], : group.dim])
        return points, far[:, : group.dim]


def build(problem: Problem, before: Verdict, barred: Bools, suspects: Ints) -> Skeleton:
    """Builds on the claims that were in before, and their values. Each suspect term is a site by itself."""
    return _Builder(problem, before, barred).skeleton(suspects)


def _links_of(terms: Terms, chosen: Ints) -> Links:
    problem = terms.problem
    ends = problem.anchor[problem.term_factor[chosen]], problem.term_node[chosen]
    return Links(*ends, terms.value[chosen], terms.sigma_m[chosen], terms.sigma_rad[chosen])


class _Builder:
    def __init__(self, problem: Problem, before: Verdict, barred: Bools) -> None:
        self.problem, self.before, self.terms = problem, before, Terms(problem)
        self.count = len(problem.keys)
        self.anchor, self.node = problem.anchor[problem.term_factor], problem.term_node  # By term.
        self.claim = problem.claim_of[problem.term_factor]
        self.is_point = self.node >= problem.pose_count
        self.paths = problem.of_kind(Kind.PATH) & ~barred
        self.brought = self._brought()
        self.ready = ~barred & self._all(self.brought, points_too=False)
        self.singles = self.ready & ~self.paths & ~problem.of_kind(Kind.PULL)
        whole = self._all(before.frames != NOWHERE, points_too=True)
        whole[self.claim[before.frames[self.anchor] != before.frames[self.node]]] = False
        self.old = self.paths & (before.standing == IN) & whole
        self.terms.read(np.flatnonzero((self.singles | self.paths & ~self.old)[problem.claim_of]))
        self.rigid = self.terms.whole[problem.term_factor] & ~self.is_point  # By term.
        self.rigid[problem.polar_terms] = False

    def _brought(self) -> Bools:
        brought = np.arange(self.count) == 0
        brought[self.problem.anchor[self.paths[self.problem.claim_of]]] = True
        brought[self.node[self.paths[self.claim] & ~self.is_point]] = True
        return brought

    def _all(self, good: Bools, points_too: bool) -> Bools:
        """The claims whose poses are all good, and if asked for, whose landmarks are."""
        claims = np.ones(len(self.problem.claims), dtype=bool)
        claims[self.problem.claim_of[~good[self.problem.anchor]]] = False
        claims[self.claim[~good[self.node] & (points_too | ~self.is_point)]] = False
        return claims

    def skeleton(self, suspects: Ints) -> Skeleton:
        problem, old = self.problem, self.old[self.claim]
        body = forest.joined(np.arange(self.count), self.anchor[old], self.node[old])
        holder = np.where(
            (body < problem.pose_count) & (np.arange(self.count) >= problem.pose_count), body, -1
        )
        new = (self.paths & ~self.old)[self.claim]
        first = problem.term_factor == problem.factor_start[self.claim]
        seen, echoes = (np.flatnonzero(new & self.is_point & which) for which in (first, ~first))
        echoed = self._echoed(seen, echoes)
        matched, one, other = match(self.terms, np.setdiff1d(seen, suspects), holder, self.before.values)
        trusted = (self.singles & problem.of_kind(Kind.TRUSTED))[self.claim] & self.rigid
        stated = _links_of(self.terms, np.flatnonzero(trusted | new & ~self.is_point))
        links = Links.of([stated, matched, *self._last_poses(echoes, echoed)])
        body = forest.joined(body, links.a, links.b)
        body = np.where(self.brought | (holder >= 0), body, NOWHERE)

        same = forest.joined(np.arange(len(self.node) + self.count), one, other)
        sites = _Sites(self, body)
        sites.add_paths(seen, same, np.flatnonzero(holder >= 0))
        sites.term_node[echoes] = sites.term_node[echoed]
        singles = problem.term_start[problem.factor_start[np.flatnonzero(self.singles)]]
        singles = singles[~trusted[singles]]
        leaders = sites.add_singles(singles[self.is_point[singles]])

        certain = self.paths.copy()
        certain[self.claim[trusted]] = certain[self.claim[leaders]] = True
        placing = np.concatenate([seen, leaders])
        placing = placing[np.append(holder, -1)[np.minimum(sites.term_node[placing], self.count)] < 0]
        placers = placing[forest.firsts(sites.term_node[placing], self.terms.sigma_m[placing])]
        values = np.concatenate([self._placed(links, holder), problem.blank_values()[sites.copies]])
        landmark = np.concatenate([np.arange(self.count), sites.copies])
        certain = np.concatenate([certain, np.zeros(len(sites.copies), dtype=bool)])
        tied, candidates = sites.problem(), self._candidates(np.setdiff1d(singles, leaders), sites)
        parts = self.terms, self.ready, certain, sites.body, landmark, values, links, placers, candidates
        skeleton = Skeleton(problem, tied, *parts, built_on=bool(self.old.any()))
        values[:] = skeleton.with_sites_placed(values)
        return skeleton

    def _echoed(self, seen: Ints, echoes: Ints) -> Ints:
        """For each term of a path's second factor, the term of its first factor for the same landmark."""
        keys = self.claim[seen] * self.count + self.node[seen]
        order = np.argsort(keys)
        wanted = self.claim[echoes] * self.count + self.node[echoes]
        return seen[order[np.searchsorted(keys, wanted, sorter=order)]]

    def _last_poses(self, echoes: Ints, echoed: Ints) -> list[Links]:
        """The links from first pose to last of the paths that have two factors."""
        _, starts, counts = np.unique(self.claim[echoes], return_index=True, return_counts=True)
        group, value, links = self.problem.group, self.terms.value, []
        for alike in batches(counts):
            at = starts[alike, None] + np.arange(counts[alike[0]])
            poses = fitted(group, value[echoed[at], : group.dim], value[echoes[at], : group.dim])
            ends = self.anchor[echoed[at[:, 0]]], self.anchor[echoes[at[:, 0]]]
            sigmas = np.full(len(at), ASSUMED_SIGMA_M), np.full(len(at), ASSUMED_SIGMA_RAD)
            links.append(Links(*ends, poses, *sigmas))
        return links

    def _placed(self, links: Links, holder: Ints) -> Floats:
        """Values in which each old frame keeps its shape, and new poses hang from it."""
        problem, group, before = self.problem, self.problem.group, self.before
        known = np.flatnonzero(self.brought & (before.frames != NOWHERE))
        origins = before.frames[known]
        shifts = np.unique(origins)
        # An old frame is one node of the tree, so its links are taken to its origin.
        offsets = np.tile(group.identity(), (problem.pose_count, 1))
        offsets[known] = before.values[known]
        unit = np.arange(problem.pose_count)
        unit[known] = origins
        links = links.where(np.argsort(links.sigma_rad, kind="stable"))
        links = links.where(unit[links.a] != unit[links.b])
        between = group.compose(
            group.compose(offsets[links.a], links.a_from_b), group.inverse(offsets[links.b])
        )
        poses, root = along_tree(group, problem.pose_count, unit[links.a], unit[links.b], between)
        values = before.values.copy()
        fresh = np.setdiff1d(np.flatnonzero(self.brought), known, assume_unique=True)
        values[fresh] = poses[fresh]
        if (root[shifts] == shifts).all():
            return values
        nodes = np.concatenate([known, np.flatnonzero(holder >= 0)])
        return moved(group, values, problem.pose_count, nodes, poses[before.frames[nodes]])

    def _candidates(self, singles: Ints, sites: "_Sites") -> Candidates:
        ties, never = np.arange(len(sites.copies)), np.zeros(len(sites.copies), dtype=bool)
        immune = self.problem.of_kind(Kind.TRUSTED)[self.claim[singles]]
        single = self.claim[singles], singles, self.anchor[singles], sites.term_node[singles]
        tie = len(self.problem.claims) + ties, np.full(len(ties), -1), self.count + ties, sites.tied_to
        trusted = np.zeros(len(sites.body), dtype=bool)
        trusted[sites.term_node[(self.paths & self.terms.trusted)[self.claim]]] = True
        vouched = trusted[self.count + ties] & trusted[sites.tied_to]
        columns = zip((*single, self.rigid[singles], immune), (*tie, never, vouched), strict=True)
        return Candidates(*map(np.concatenate, columns))


class _Sites:
    """Gives each site a node. A landmark's best site keeps the landmark's own."""

    def __init__(self, builder: _Builder, body: Ints) -> None:
        self.builder, self.body = builder, body
        self.term_node = builder.node.copy()
        self.copies = self.tied_to = np.empty(0, dtype=np.int64)

    def add_paths(self, seen: Ints, same: Ints, old: Ints) -> None:
        """`same` names the site of each term, then of each node; `old` are the nodes that have a site."""
        builder = self.builder
        members = np.concatenate([len(builder.node) + old, seen])
        _, member, site = np.unique(same[members], return_index=True, return_inverse=True)
        support = np.bincount(
            site, np.concatenate([np.full(len(old), np.inf), builder.terms.information[seen]])
        )
        landmark = np.concatenate([old, builder.node[seen]])[member]
        body = self.body[np.concatenate([old, builder.anchor[seen]])[member]]
        extra = np.ones(len(member), dtype=bool)
        extra[forest.firsts(landmark, -support)] = False
        node = np.where(extra, builder.count + np.cumsum(extra) - 1, landmark)
        self.copies = landmark[extra]
        self.body = np.concatenate([self.body, body[extra]])
        self.body[node] = body
        self.term_node[seen] = node[site[len(old) :]]
        # A site is tied to the best one in its own body, and that one to the landmark's best.
        rivals = np.flatnonzero(np.isin(landmark, self.copies))
        keys = body[rivals] * builder.count + landmark[rivals]
        best = forest.firsts(keys, -support[rivals])
        self.keys, self.nodes = keys[best], node[rivals[best]]
        nearest = self._nearest(body[extra], self.copies)
        self.tied_to = np.where(nearest == node[extra], self.copies, nearest)

    def _nearest(self, body: Ints, landmark: Ints) -> Ints:
        wanted = body * self.builder.count + landmark
        at = np.searchsorted(self.keys, wanted)
        return np.where(np.append(self.keys, -1)[at] == wanted, np.append(self.nodes, -1)[at], landmark)

    def add_singles(self, singles: Ints) -> Ints:
        """Points sightings and surveys at sites. Returns those that give a site to a landmark with none."""
        builder = self.builder
        landmark, anchor = builder.node[singles], builder.anchor[singles]
        self.term_node[singles] = self._nearest(self.body[anchor], landmark)
        orphans = singles[self.body[landmark] == NOWHERE]
        doubted = builder.problem.of_kind(Kind.DOUBTFUL)[builder.claim[orphans]]
        order = doubted, builder.anchor[orphans] != 0, builder.terms.sigma_m[orphans]
        leaders = orphans[forest.firsts(builder.node[orphans], *order)]
        self.body[builder.node[leaders]] = self.body[builder.anchor[leaders]]
        return leaders

    def problem(self) -> Problem:
        given, group = self.builder.problem, self.builder.problem.group
        if not len(self.copies):
            return given
        root = np.hstack([np.eye(group.dim), -np.eye(group.dim)]) / TIE_SIGMA_M
        numbers = np.zeros((2, group.dim)), root, np.zeros(group.dim)
        ties = []
        for i, node in enumerate(self.copies.tolist()):
            factor = Factor(MINE, (), np.empty((0, group.size)), (given.keys[node],) * 2, *numbers)  # type: ignore[arg-type]
            ties.append(Claim((*given.claims[-1].name, i), Kind.DOUBTFUL, (factor,)))
        ends = np.stack([len(given.keys) + np.arange(len(ties)), self.tied_to], axis=1)
        term_node = np.concatenate([self.term_node, ends.ravel()])
        return Problem(group, [*given.claims, *ties]).rewired(term_node, self.copies)
