"""Grows the set of claims that are in, from the skeleton outwards, surest first.

Each round solves, throws out what fails its test, and lets in the candidates that could hardly pass by luck:
those whose gate is small, and those that many neighbours agree with. What only a wide gate admits comes last,
when the map is as tight as the others can make it. It ends when all that is in passes and all that is out fails.
"""

from functools import cached_property

import numpy as np

from driftmap.graph.factor import Kind
from driftmap.graph.judge import consensus, forest, gate, joining
from driftmap.graph.judge.placement import Links, along_tree, moved, rebased, relaxed
from driftmap.graph.judge.skeleton import Skeleton
from driftmap.graph.problem import Problem, runs
from driftmap.graph.solution import Solution
from driftmap.graph.solver import solve
from driftmap.graph.verdict import NOWHERE
from driftmap.model.arrays import Bools, Floats, Ints

ROUGH_M, FINE_M = 1e-4, 1e-6  # How far solves converge while the set grows, and at the end.
TIE_WIDENING = 4.0  # A failed tie takes whole paths out, and a track's errors have long tails.
TIGHT = np.log(4.0)  # A gate is small if it is within this of the claim's own noise, per axis.
RUN = 4  # False closures come in runs of up to about this many, so real support is more.
SMALL_RUN = 8  # A run this short that came in by a wide gate stays on probation.
OPEN_RAD = 0.5  # A cycle that is open by more than this needs the chordal start.
EXACT_TESTS = 200  # More candidates than this are screened by draws first.
STRIKES = 2  # A candidate that is thrown out this often stays out.
MAX_ROUNDS = 200


class ContestedError(Exception):
    """The outcome could depend on what was decided before, so it has to be found from nothing."""


class Belief:
    """One solve, and what is worked out from it when first needed."""

    def __init__(self, solution: Solution) -> None:
        self.solution = solution

    @cached_property
    def draws(self) -> Floats:
        return gate.draws_from(self.solution)


class Growth:
    def __init__(self, skeleton: Skeleton, on: Bools, scale: float, warm: bool) -> None:
        """A warm growth starts from earlier decisions, and raises `ContestedError` where they could matter."""
        self.skeleton, self.candidates, self.warm, self.scale = skeleton, skeleton.candidates, warm, scale
        self.problem, self.values, self.fine = skeleton.problem, skeleton.values, warm
        self.rows = self.problem.claim_rows[self.candidates.claim]
        self.limit = gate.limit(self.rows) * np.where(self.candidates.term < 0, TIE_WIDENING, 1.0)
        factors = self.problem.factor_start[self.candidates.claim]
        entries = self.problem.root[runs(self.problem.root_start, factors)]
        owners = np.repeat(np.arange(len(factors)), np.diff(self.problem.root_start)[factors])
        self.stiffness = np.sqrt(np.bincount(owners, entries**2, len(factors)))
        count = len(on)
        self.tests = np.full(count, np.inf)  # The latest, over its limit.
        self.strikes, self.recent = np.zeros(count, dtype=np.int64), np.zeros(count, dtype=bool)
        self.probation = np.full(count, -1)  # The run that it came in with, if that is on probation.
        self.disputed = np.zeros(count, dtype=bool)  # Point matches between frames that disagree.
        self.switch(on)
        self._open_by(skeleton.links)

    @property
    def across(self) -> Bools:
        return self.frames[self.candidates.near] != self.frames[self.candidates.far]

    def contest(self, reason: str) -> None:
        if self.warm:
            raise ContestedError(reason)

    def switch(self, on: Bools) -> None:
        self.frames, self.on = joining.frames_of(self.skeleton, on, self.values)
        self._belief: Belief | None = None

    @property
    def belief(self) -> Belief:
        if self._belief is None:
            weights = self.skeleton.certain.copy()
            weights[self.candidates.claim[self.on]] = True
            if self.fine:
                weights |= pulls_within(self.problem, self.frames)
            origins = np.flatnonzero(self.frames == np.arange(len(self.frames)))
            values = rebased(self.problem.group, self.values, self.problem.pose_count, self.frames)
            solution = solve(self.problem, values, weights, origins, FINE_M if self.fine else ROUGH_M)
            self._belief, self.values = Belief(solution), solution.values
        return self._belief

    def settle(self) -> None:
        """Grows until nothing changes, at a gate as wide as the noise then shows that it should be."""
        for _ in range(MAX_ROUNDS):
            if not (self._eject() or self._admit() or self._rescale()):
                return

    def finish(self) -> None:
        """Settles at full precision and with the pulls, then leaves out what nothing confirms."""
        if not self.fine:
            self.fine, self._belief = True, None
            self.strikes = np.minimum(self.strikes, STRIKES - 1)
        self.settle()
        lone = self.on & self.candidates.rigid & self._bridges(self.on, self.skeleton.body)
        if lone.any():
            self.switch(self.on & ~lone)

    def _bridges(self, among: Bools, sets: Ints) -> Bools:
        """Those of the candidates that alone connect their two ends, given those sets of nodes."""
        near, far = sets[self.candidates.near], sets[self.candidates.far]
        edges, cut = np.flatnonzero(among & (near != far)), np.zeros(len(among), dtype=bool)
        if len(edges):
            cut[edges] = forest.bridges(len(sets), near[edges], far[edges])
        return cut

    def _rescale(self) -> bool:
        judged = self.on & (self.candidates.term >= 0)
        typical = gate.typical_scale((self.tests * self.limit * self.scale)[judged], self.rows[judged])
        scale = min(max(typical, gate.overall_scale(self.belief.solution)), gate.MAX_VARIANCE_SCALE)
        ratio, self.scale = self.scale / scale, scale
        self.tests *= ratio
        if ratio < 0.95:
            self.strikes[:] = 0
        return not 0.99 < ratio < 1.01

    def _eject(self) -> bool:
        tested = np.flatnonzero(self.on & ~self.candidates.immune)
        recent, self.recent = self.recent, np.zeros_like(self.recent)
        if not len(tested):
            return False
        slack = self.stiffness[tested] * (FINE_M if self.fine else ROUGH_M)
        tests = gate.while_in(self.belief.solution, self.candidates.claim[tested], slack)
        self.tests[tested] = np.nan_to_num(tests, nan=1e300) / (self.limit[tested] * self.scale)
        failing = self.on & ~self.candidates.immune & (self.tests > 1)
        if not failing.any():
            return False
        self.contest("a claim that was in fails")
        # A false claim strains its neighbours too, so the newest and worst go first.
        self.recent = recent
        failing &= recent if (failing & recent).any() else True
        failing &= self.tests >= self.tests[failing].max() / 4
        self.strikes += failing
        self.leave_out(failing)
        return True

    def leave_out(self, leaving: Bools) -> None:
        self.probation[leaving] = -1
        self.switch(self.on & ~leaving)

    def test_while_out(self, candidates: Ints) -> Floats:
        """Updates their tests, and returns how loose each one's gate is, per axis."""
        claims, limit = self.candidates.claim[candidates], self.limit[candidates] * self.scale
        tests, volumes, exact = np.zeros(len(claims)), np.zeros(len(claims)), np.ones(len(claims), dtype=bool)
        if len(claims) > EXACT_TESTS:
            tests, volumes = gate.roughly_while_out(self.belief.solution, claims, self.belief.draws)
            exact = (tests > limit / 2) & (tests < limit * 3)
            if (tests <= limit / 2).sum() > EXACT_TESTS:
                exact[:] = False  # There is plenty to go on with, and these will be tested again.
        if exact.any():
            tests[exact], volumes[exact] = gate.while_out(self.belief.solution, claims[exact])
        self.tests[candidates] = tests / limit
        return volumes / np.maximum(self.rows[candidates], 1)

    def _admit(self) -> bool:
        out, across = ~self.on & (self.strikes < STRIKES), self.across
        if self._join_by_points(np.flatnonzero(out & across & ~self.candidates.rigid)):
            return True
        inside, looseness = np.flatnonzero(out & ~across), np.full(len(out), np.inf)
        looseness[inside] = self.test_while_out(inside)
        passing = out & ~across & ((self.tests <= 1) | self.candidates.immune)
        chosen = passing & ((looseness < TIGHT) | self.candidates.immune)
        joiners = out & across & self.candidates.rigid
        if joiners.any():
            joiners &= ~self._bridges(out, self.frames)
        loose = np.flatnonzero(passing & ~chosen | joiners)
        if len(loose):
            chosen[self._best_supported(loose, looseness[loose], urgent=not chosen.any())] = True
        if chosen.any():
            self._let_in(chosen)
        return bool(chosen.any())

    def _best_supported(self, loose: Ints, looseness: Floats, urgent: bool) -> Ints:
        """The candidates with a wide gate that go in next. Unless it is urgent, they need strong support."""
        agreement = consensus.Consensus.none(len(loose))
        if self.candidates.rigid[loose].sum() > 1:
            draws = self.belief.draws
            agreement = consensus.among(self.skeleton, loose, self.values, self.frames, draws, self.scale)
        support, strikes = agreement.support, self.strikes[loose]
        rank = np.argsort(np.lexsort((looseness, -support, strikes)))
        best = int(np.argmin(rank))
        chosen = (strikes == 0) & (support >= max(RUN, support[best] // 2))
        if urgent and not chosen.any():
            chosen = (support == support[best]) & (strikes == 0) & (rank < max(4, len(loose) // 3))
            chosen &= np.isinf(looseness) == np.isinf(looseness[best])
            chosen[best] = True
        chosen = agreement.unopposed(chosen, rank)
        if (crossing := chosen & self.across[loose]).any():
            chosen = chosen & ~crossing | self._join_by_closures(
                loose, np.flatnonzero(crossing), rank, agreement
            )
        run = agreement.runs
        short = np.isin(run, run[chosen]) & (np.bincount(run)[run] <= SMALL_RUN)
        self.probation[loose[short]] = loose[run[short]]
        return loose[chosen]

    def _join_by_closures(
        self, loose: Ints, crossing: Ints, rank: Ints, agreement: consensus.Consensus
    ) -> Bools:
        """Moves frames together along a tree of the best closures. Returns those and their supporters."""
        group, crossing = self.problem.group, crossing[np.argsort(rank[crossing])]
        a, b, a_from_b, _, _ = self.skeleton.links_of(loose[crossing])
        between = group.compose(group.compose(self.values[a], a_from_b), group.inverse(self.values[b]))
        chosen = np.zeros(len(loose), dtype=bool)
        chosen[crossing[self._move_together(self.frames[a], self.frames[b], between)]] = True
        return agreement.with_supporters(chosen)

    def _join_by_points(self, matches: Ints) -> bool:
        self.disputed[:] = False
        joins = [
            joining.join_by(
                self.skeleton, shared, self.belief.solution.values, self.frames, self.belief.draws, self.scale
            )
            for shared in joining.between_frames(self.skeleton, matches, self.frames)
        ]
        for join in joins:
            self.disputed[join.compared] = len(join.agreeing) < len(join.compared)
        joins = sorted((j for j in joins if j.lower_from_higher is not None), key=lambda j: -len(j.agreeing))
        if not joins:
            return False
        lower, higher = np.array([(join.lower, join.higher) for join in joins]).T.copy()
        chosen = np.zeros(len(self.on), dtype=bool)
        for i in np.flatnonzero(
            self._move_together(lower, higher, np.array([j.lower_from_higher for j in joins]))
        ):
            agreeing = joins[i].agreeing
            chosen[agreeing] = True
            self.probation[agreeing] = agreeing[0] if len(agreeing) <= SMALL_RUN else -1
        self._let_in(chosen)
        self.strikes += chosen & ~self.on
        return True

    def _move_together(self, a: Ints, b: Ints, a_from_b: Floats) -> Bools:
        """Puts frames into common coordinates by the first of those links that form a tree, and returns them."""
        group, count = self.problem.group, self.problem.pose_count
        poses, root = along_tree(group, count, a, b, a_from_b)
        nodes = np.flatnonzero((self.frames != NOWHERE) & (root[self.frames] != self.frames))
        self.values = moved(group, self.values, count, nodes, poses[self.frames[nodes]])
        return forest.spanning(count, a, b)

    def _let_in(self, chosen: Bools) -> None:
        self.recent = chosen
        self.switch(self.on | chosen)
        self._open_by(self.skeleton.links_of(np.flatnonzero(chosen & self.candidates.rigid)))

    def _open_by(self, links: Links) -> None:
        """Starts again from the chordal estimate if those links are too far from the values to descend."""
        group, count = self.problem.group, self.problem.pose_count
        if len(links.a) and links.openings_rad(group, self.values).max() > OPEN_RAD:
            self.contest("a long loop closes")
            closures = self.skeleton.links_of(np.flatnonzero(self.on & self.candidates.rigid))
            values = self.values.copy()
            values[:count] = relaxed(group, values[:count], Links.of([self.skeleton.links, closures]))
            self.values = self.skeleton.with_sites_placed(values)


def pulls_within(problem: Problem, frames: Ints) -> Bools:
    """The pulls whose variables are all in one frame."""
    pulls, frame = problem.of_kind(Kind.PULL), frames[problem.anchor]
    apart = problem.term_factor[frames[problem.term_node] != frame[problem.term_factor]]
    pulls[problem.claim_of[apart]] = pulls[problem.claim_of[frame == NOWHERE]] = False
    return pulls
