"""The part of a graph that needs no test, and the candidates that do.

A *body* is a set of nodes that paths and trusted claims hold rigidly. Paths share a landmark only where they
surely mean the same place (see `sites`), so nothing untested can bend the skeleton.
"""

from dataclasses import dataclass, replace
from functools import cached_property
from typing import NamedTuple

import numpy as np

from driftmap.graph.factor import Kind
from driftmap.graph.judge import forest
from driftmap.graph.judge.hope import LOOP_M, STEP_M, STEP_RAD, Hope, hoped_sites
from driftmap.graph.judge.matching import coinciding, match
from driftmap.graph.judge.placement import Links, along_tree, fitted, moved
from driftmap.graph.judge.sites import Sites
from driftmap.graph.judge.terms import ASSUMED_SIGMA_M, ASSUMED_SIGMA_RAD, Terms, batches
from driftmap.graph.problem import Problem
from driftmap.graph.tools.ragged import ints, runs
from driftmap.graph.verdict import IN, NOWHERE, Verdict
from driftmap.model.arrays import Bools, Floats, Ints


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
    judged: Bools  # By given claim: it is one measurement, and paths have brought its poses.
    certain: Bools  # By claim: in without a test.
    body: Ints  # By node: its body's smallest node, or NOWHERE.
    landmark: Ints  # By node: the given node that it is, or is a site of.
    values: Floats
    links: Links  # The rigid links of the certain claims that are new.
    placers: Ints  # For each site that is new, the term that says best where it is.
    candidates: Candidates
    hopes: list[Hope]  # Ties that could be taken on hope. A hopeful skeleton has taken them.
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

    def nearly_in_place(self, candidates: Ints) -> Bools:
        """Which of those candidates, all of them measurements, are worth taking on hope."""
        near, far, rigid = (
            column[candidates]
            for column in (self.candidates.near, self.candidates.far, self.candidates.rigid)
        )
        gap_m = np.linalg.norm(np.subtract(*self.matched_points(self.values, candidates)), axis=1)
        close = (self.body[near] == self.body[far]) & (gap_m < np.where(near == 0, LOOP_M, STEP_M))
        close[rigid] &= (
            self.links_of(candidates[rigid]).openings_rad(self.problem.group, self.values) < STEP_RAD
        )
        return close

    def links_of(self, closures: Ints) -> Links:
        return _links_of(self.terms, self.candidates.term[closures])

    def matched_points(self, values: Floats, candidates: Ints) -> tuple[Floats, Floats]:
        """Where each candidate's `near` end puts the point, and where its `far` end is."""
        group, term = self.problem.group, self.candidates.term[candidates]
        near, far = values[self.candidates.near[candidates]], values[self.candidates.far[candidates]]
        points, seen = near[:, : group.dim].copy(), term >= 0
        points[seen] = group.from_local(near[seen], self.terms.value[term[seen], : group.dim])
        return points, far[:, : group.dim]


def build(
    problem: Problem, before: Verdict, barred: Bools, suspects: Ints, shaky: Ints, hopeful: bool
) -> Skeleton:
    """Builds on the claims that were in before, and their values.

    Each suspect term is a site by itself. Sites of a shaky landmark coincide only because of an untried tie.
    """
    return _Builder(problem, before, barred).skeleton(suspects, shaky, hopeful)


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
        self.judged = self.ready & ~self.paths & ~problem.of_kind(Kind.PULL)
        self.singles = self.judged.copy()
        self.singles[self.claim[self.anchor == self.node]] = False  # From a pose to itself: it says nothing.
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

    def skeleton(self, suspects: Ints, shaky: Ints, hopeful: bool) -> Skeleton:
        problem, nodes, old = self.problem, np.arange(self.count), self.old[self.claim]
        body = forest.joined(nodes, self.anchor[old], self.node[old])
        holder = np.where((body < problem.pose_count) & (nodes >= problem.pose_count), body, -1)
        new = (self.paths & ~self.old)[self.claim]
        first = problem.term_factor == problem.factor_start[self.claim]
        seen, echoes = (np.flatnonzero(new & self.is_point & which) for which in (first, ~first))
        echoed, unsuspected = self._echoed(seen, echoes), np.setdiff1d(seen, suspects)
        matched, one, other = match(self.terms, unsuspected, holder, self.before.values)
        trusted = (self.singles & problem.of_kind(Kind.TRUSTED))[self.claim] & self.rigid
        stated = _links_of(self.terms, np.flatnonzero(trusted | new & ~self.is_point))
        links = Links.of([stated, matched, *self._last_poses(echoes, echoed)])
        body = np.where(self.brought | (holder >= 0), forest.joined(body, links.a, links.b), NOWHERE)
        values, held = self._placed(links, holder), np.flatnonzero(holder >= 0)

        same = forest.joined(np.arange(len(self.node) + self.count), one, other)
        steady = unsuspected[~np.isin(self.node[unsuspected], shaky)]
        same = forest.joined(same, *coinciding(self.terms, steady, held, body, values))
        hopes = hoped_sites(self.terms, seen, same, held, body, values)
        if hopeful:
            same = forest.joined(
                same, ints(hope.terms[0] for hope in hopes), ints(hope.joins for hope in hopes)
            )
        sites = Sites(self.terms, body, same)
        sites.add_paths(seen, held)
        sites.term_node[echoes] = sites.term_node[echoed]
        singles = problem.term_start[problem.factor_start[np.flatnonzero(self.singles)]]
        singles = singles[~trusted[singles]]
        leaders = sites.add_singles(singles[self.is_point[singles]])

        certain = np.append(self.paths, np.zeros(len(sites.copies), dtype=bool))
        certain[self.claim[trusted]] = certain[self.claim[leaders]] = True
        placing = np.concatenate([seen, leaders])
        placing = placing[~np.isin(sites.term_node[placing], held)]
        skeleton = Skeleton(
            given=problem,
            problem=sites.tied_problem(),
            terms=self.terms,
            judged=self.judged,
            certain=certain,
            body=sites.body,
            landmark=np.concatenate([nodes, sites.copies]),
            values=np.concatenate([values, values[sites.copies]]),
            links=links,
            placers=placing[forest.firsts(sites.term_node[placing], self.terms.sigma_m[placing])],
            candidates=self._candidates(np.setdiff1d(singles, leaders), sites),
            hopes=hopes,
            built_on=bool(self.old.any()),
        )
        return replace(skeleton, values=skeleton.with_sites_placed(skeleton.values))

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

    def _candidates(self, singles: Ints, sites: Sites) -> Candidates:
        ties, never = np.arange(len(sites.copies)), np.zeros(len(sites.copies), dtype=bool)
        immune = self.problem.of_kind(Kind.TRUSTED)[self.claim[singles]]
        single = self.claim[singles], singles, self.anchor[singles], sites.term_node[singles]
        tie = len(self.problem.claims) + ties, np.full(len(ties), -1), self.count + ties, sites.tied_to
        trusted = np.zeros(len(sites.body), dtype=bool)
        trusted[sites.term_node[(self.paths & self.terms.trusted)[self.claim]]] = True
        vouched = trusted[self.count + ties] & trusted[sites.tied_to]
        columns = zip((*single, self.rigid[singles], immune), (*tie, never, vouched), strict=True)
        return Candidates._make(map(np.concatenate, columns))
