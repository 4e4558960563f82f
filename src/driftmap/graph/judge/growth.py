"""Grows the set of claims that are in, from the skeleton outwards, surest first.

Each round solves, throws out what fails its test, and lets in the candidates that could hardly pass by luck:
those whose gate is small, and those that many neighbours agree with. What only a wide gate admits comes last,
when the map is as tight as the others can make it. It ends when all that is in passes and the rest fails.
"""

import numpy as np

from driftmap.graph.judge import forest, gate, joining
from driftmap.graph.judge.consensus import Consensus, among
from driftmap.graph.judge.placement import Links, along_tree, moved, relaxed
from driftmap.graph.judge.skeleton import Skeleton
from driftmap.graph.judge.state import EXACT_TESTS, State
from driftmap.graph.judge.terms import batches
from driftmap.graph.verdict import NOWHERE
from driftmap.model.arrays import Bools, Floats, Ints

TIGHT = np.log(4.0)  # A gate is small if it is within this of the claim's own noise, per axis.
RUN = 4  # False closures come in runs of up to about this many, so real support is more.
SMALL_RUN = 8  # A run this short that came in by a wide gate stays on probation.
OPEN_RAD = 0.5  # A cycle that is open by more than this needs the chordal start.
STRIKES = 2  # A candidate that is thrown out this often stays out.
SLOW_ADMISSIONS, MOSTLY_CLEAN = 5, 0.002
MAX_ROUNDS, MAX_TRICKLES = 60, 4
# Until the last stage a candidate needs a mark below this, so that borderline ones don't go in and out again.
# Data that are far cleaner than stated make it lower still, so that true claims go in before false ones.
MARGIN, CLEAN_MARGIN = 0.7, 5.0
# Where many candidates fail, a wider gate lets in false ones, whose residuals would widen it again.
MAX_SCALE, MAX_SCALE_IF_MANY_FAIL = 400.0, 4.0


class ContestedError(Exception):
    """The outcome could depend on what was decided before, so it has to be found from nothing."""


class Growth:
    def __init__(self, skeleton: Skeleton, on: Bools, scale: float, warm: bool) -> None:
        """A warm growth starts from earlier decisions, and raises `ContestedError` where they could matter."""
        self.skeleton, self.candidates, self.problem = skeleton, skeleton.candidates, skeleton.problem
        self.warm = self.lenient = warm
        self.scale = scale  # Of every variance.
        self.rows = self.problem.claim_rows[self.candidates.claim]
        self.limit = gate.limit(self.rows)
        term = self.candidates.term
        precise = (skeleton.terms.sigma_rad[term] < gate.PRECISE_RAD) | (
            skeleton.stiffness > 1 / gate.PRECISE_M
        )
        self.borne = (term < 0) | self.candidates.rigid & precise
        self.margin, self.admissions, self.trickles = MARGIN, 0, [0, 0]
        self.strikes, self.recent = np.zeros(len(on), dtype=np.int64), np.zeros(len(on), dtype=bool)
        self.probation = np.full(len(on), -1)  # The run that it came in with, if that is on probation.
        self.disputed = np.zeros(len(on), dtype=bool)  # Point matches between frames that disagree.
        self.state = State(skeleton, on, skeleton.values, fine=warm)
        self._close(skeleton.links)

    def contest(self, reason: str) -> None:
        if self.warm:
            raise ContestedError(reason)

    @property
    def penalty(self) -> Floats:
        """The most strain that each candidate may cause, which is also the price of leaving it out."""
        most = gate.MOST_STRAIN * np.where(self.candidates.term < 0, self.scale, 1.0)
        return np.maximum(self.scale * self.limit, most * (self.borne & self.lenient))

    def marks(self, tests: gate.Tests | None = None, of: Ints | slice = slice(None)) -> Floats:
        """Each candidate's test over its limit: above 1, it fails."""
        strain, own, _ = self.state.tests if tests is None else tests
        own = np.where(self.candidates.term[of] < 0, 0.0, own)
        marks = np.maximum(strain / self.penalty[of], own / (self.scale * self.limit[of]))
        return np.where(self.candidates.immune[of], 0.0, marks)

    def leave_out(self, leaving: Bools) -> None:
        self.probation[leaving] = -1
        self.state = State(
            self.skeleton, self.state.on & ~leaving, self.state.solution.values, self.state.fine
        )

    def settle(self) -> None:
        """Grows until nothing changes, at a gate as wide as the noise then shows that it should be."""
        for _ in range(MAX_ROUNDS):
            if self._eject():
                continue
            self.admissions += 1
            if self.admissions == SLOW_ADMISSIONS and not self.warm:
                self._try_all()
            elif not (self._rescale() | self._admit() or self._eject_run()):
                return
        self.contest("the growth doesn't end")
        while self._eject():
            pass

    def _try_all(self) -> None:
        """Cuts a slow growth short where there turns out to be next to nothing false."""
        state, (group, count) = self.state, (self.problem.group, self.problem.pose_count)
        closures = np.flatnonzero(self.candidates.rigid)
        if self.skeleton.built_on or (~state.on[closures]).sum() <= len(closures) / 10:
            return
        links, values = self.skeleton.links_of(closures), state.solution.values.copy()
        values[:count] = relaxed(group, values[:count], Links.of([self.skeleton.links, links]))
        if links.openings_rad(group, values).max() < OPEN_RAD:
            trial = State(
                self.skeleton,
                state.on | self.candidates.rigid,
                self.skeleton.with_sites_placed(values),
                False,
            )
            if (trial.solution.chi2[self.candidates.claim] > self.limit)[closures].mean() < MOSTLY_CLEAN:
                self.state, self.lenient = trial, True

    def finish(self) -> None:
        """Settles at full precision and with the pulls, then leaves out what nothing confirms."""
        if not self.state.fine:
            self.lenient = True
            self.state = State(self.skeleton, self.state.on, self.state.solution.values, fine=True)
        self.settle()
        lone = self.candidates.rigid & self._bridges(self.state.on, self.skeleton.body)
        if lone.any():
            self.leave_out(lone)

    def _bridges(self, among: Bools, sets: Ints) -> Bools:
        """Those of the candidates that alone connect their two ends, given those sets of nodes."""
        near, far = sets[self.candidates.near], sets[self.candidates.far]
        edges, cut = np.flatnonzero(among & (near != far)), np.zeros(len(among), dtype=bool)
        if len(edges):
            cut[edges] = forest.bridges(len(sets), near[edges], far[edges])
        return cut

    def _rescale(self) -> bool:
        state = self.state
        judged = state.on & (self.candidates.term >= 0)
        at_least, at_most = gate.typical_scale(state.tests.strain[judged], self.rows[judged])
        self.margin = float(np.clip(CLEAN_MARGIN * at_most, MARGIN / 100, MARGIN))
        near = state.on & (state.tests.strain <= self.limit * MAX_SCALE_IF_MANY_FAIL)
        most = MAX_SCALE if near.sum() >= len(near) * 2 / 3 else MAX_SCALE_IF_MANY_FAIL
        scale = max(min(at_least, most), gate.private_scale(state.solution))
        ratio, self.scale = self.scale / scale, scale
        if ratio < 0.8:
            self.strikes[:] = 0
        return not 0.99 < ratio < 1.01

    def _eject(self) -> bool:
        self.state.test_those_in()
        marks = self.marks()
        failing = self.state.on & (marks > 1)
        if not failing.any():
            self.recent = np.zeros_like(failing)
            return False
        self.contest("a claim that was in fails")
        # A false claim strains its neighbours too, so the newest and worst go first.
        failing &= self.recent if (failing & self.recent).any() else True
        failing &= marks >= marks[failing].max() / 4
        self.strikes += failing
        self.leave_out(failing)
        return True

    def _eject_run(self) -> bool:
        """The members of a false run vouch for each other, so each run on probation is also tested as one."""
        state, penalty, failing = self.state, self.penalty, []
        members = np.flatnonzero(state.on & (self.probation >= 0) & self.candidates.rigid)
        for alike in batches(self.probation[members]):
            if len(run := members[alike]) > 1:
                strain = np.sum(state.whitened_together(run)[0] ** 2)
                further = gate.limit(self.rows[run].sum()) - self.limit[run[0]]
                if strain > penalty[run[0]] + self.scale * further:
                    failing.append((strain / len(run), run))
        if failing:
            self.contest("a run that was in fails")
            leaving = np.isin(np.arange(len(penalty)), max(failing, key=lambda pair: pair[0])[1])
            self.strikes += leaving
            self.leave_out(leaving)
        return bool(failing)

    def test_those_out(self) -> Floats:
        """The marks, after testing exactly those that draws can't decide."""
        self.state.screen_those_out()
        marks = self.marks()
        if (self.state.failed & (marks <= 0.5)).sum() > EXACT_TESTS:  # The rest can wait for a later round.
            return np.where(marks <= 0.5, marks, np.inf)
        self.state.test_exactly(self.state.failed & (marks < 3))
        return self.marks()

    def _admit(self) -> bool:
        state, rigid = self.state, self.candidates.rigid
        out = ~state.on & (self.strikes < STRIKES)
        if self._join_by_points(np.flatnonzero(out & state.across & ~rigid)):
            return True
        marks = self.test_those_out()
        passing = out & state.failed & (marks <= (1.0 if self.lenient else self.margin))
        if passing.any() and passing.sum() < state.on.sum() / 50 and marks[passing].min() > MARGIN / 2:
            # In data with no gap between true and false, each borderline claim that goes in brings another.
            self.trickles[self.lenient] += 1
            passing &= self.trickles[self.lenient] <= MAX_TRICKLES
        looseness = state.tests.volume / np.maximum(self.rows, 1)
        chosen, forced = passing & (looseness < TIGHT), passing & self.candidates.immune
        # A closure that fits a small gate poorly is first compared with the others, as if its gate were wide.
        chosen &= ~rigid | (state.tests.strain < self.scale * self.limit / 3)
        # Those that can't be refused still wait for the ones that fit, which gives the solver a better start.
        fitting = forced & (state.tests.strain < self.penalty)
        chosen = chosen & ~forced | (fitting if fitting.any() and not self.warm else forced)
        passing &= ~forced
        joiners = out & state.across & rigid
        if joiners.any():
            joiners &= ~self._bridges(out, state.frames)
        loose, values = np.flatnonzero(passing & ~chosen | joiners), state.solution.values
        if len(loose):
            agreement = Consensus.none(len(loose))
            if rigid[loose].sum() > 1:
                agreement = among(self.skeleton, loose, values, state.frames, state.draws, self.scale)
            best = self._best_supported(loose, looseness[loose], agreement, progress=chosen.sum())
            best, values = self._join_by_closures(loose, best, agreement)
            chosen[loose[best]] = True
            run = agreement.runs
            short = np.isin(run, run[best]) & (np.bincount(run)[run] <= SMALL_RUN)
            self.probation[loose[short]] = loose[run[short]]
        if chosen.any():
            self._let_in(chosen, values)
        return bool(chosen.any())

    def _best_supported(self, loose: Ints, looseness: Floats, agreement: Consensus, progress: int) -> Ints:
        """Positions of those with a wide gate to go in next, best first.

        The fewer go in by a small gate (the `progress`), the less support is asked for.
        """
        support, close, untried = agreement.support, agreement.close_support, self.strikes[loose] == 0
        order = np.lexsort((looseness, -support, -close, ~untried))
        rank, best = np.argsort(order), order[0]
        chosen = untried & (close >= RUN) & (close > agreement.opposition / 2)
        leading = untried & (2 * support >= support[best]) & (rank < max(4, len(loose) // 3))
        chosen |= looseness < TIGHT
        if not (progress := progress + chosen.sum()):
            chosen = leading & ((support > 0) | (np.isinf(looseness) == np.isinf(looseness[best])))
            chosen[best] = True
        elif progress < len(loose) / 8:
            chosen |= leading & (support >= RUN) & (agreement.opposition == 0)
        return order[agreement.unopposed(chosen, rank)[order]]

    def _join_by_closures(self, loose: Ints, best: Ints, agreement: Consensus) -> tuple[Bools, Floats]:
        """Of the best that join frames, keeps a tree and its supporters. Returns the values so joined too."""
        group, values, frames = self.problem.group, self.state.solution.values, self.state.frames
        across = self.state.across[loose[best]]
        chosen, crossing = np.zeros(len(loose), dtype=bool), best[across]
        if len(crossing):
            a, b, a_from_b, _, _ = self.skeleton.links_of(loose[crossing])
            between = group.compose(group.compose(values[a], a_from_b), group.inverse(values[b]))
            tree, values = self._moved_together(frames[a], frames[b], between)
            chosen[crossing[tree]] = True
            chosen = agreement.with_supporters(chosen)
        chosen[best[~across]] = True
        return chosen, values

    def _join_by_points(self, matches: Ints) -> bool:
        state, self.disputed[:] = self.state, False
        joins = [
            joining.join_by(
                self.skeleton, shared, state.solution.values, state.frames, state.draws, self.scale
            )
            for shared in joining.between_frames(self.skeleton, matches, state.frames)
        ]
        for join in joins:
            self.disputed[join.compared] = len(join.agreeing) < len(join.compared)
        joins = sorted((j for j in joins if j.lower_from_higher is not None), key=lambda j: -len(j.agreeing))
        if not joins:
            return False
        lower, higher = np.array([(join.lower, join.higher) for join in joins]).T.copy()
        tree, values = self._moved_together(lower, higher, np.array([j.lower_from_higher for j in joins]))
        chosen = np.zeros(len(state.on), dtype=bool)
        for i in np.flatnonzero(tree):
            agreeing = joins[i].agreeing
            chosen[agreeing] = True
            self.probation[agreeing] = agreeing[0] if len(agreeing) <= SMALL_RUN else -1
        self._let_in(chosen, values)
        self.strikes += chosen & ~self.state.on
        return True

    def _moved_together(self, a: Ints, b: Ints, a_from_b: Floats) -> tuple[Bools, Floats]:
        """The first of those links between frames that form a tree, and the values in common coordinates."""
        group, count, frames = self.problem.group, self.problem.pose_count, self.state.frames
        poses, root = along_tree(group, count, a, b, a_from_b)
        nodes = np.flatnonzero((frames != NOWHERE) & (root[frames] != frames))
        values = moved(group, self.state.solution.values, count, nodes, poses[frames[nodes]])
        return forest.spanning(count, a, b), values

    def _let_in(self, chosen: Bools, values: Floats) -> None:
        self.recent = chosen
        self.state = State(self.skeleton, self.state.on | chosen, values, self.state.fine)
        self._close(self.skeleton.links_of(np.flatnonzero(chosen & self.candidates.rigid)))

    def _close(self, links: Links) -> None:
        """Starts from the chordal estimate if those links are too far from the values to descend."""
        group, count, state = self.problem.group, self.problem.pose_count, self.state
        if len(links.a) and links.openings_rad(group, state.start).max() > OPEN_RAD:
            self.contest("a long loop closes")
            if self.skeleton.built_on:
                return
            closures = self.skeleton.links_of(np.flatnonzero(state.on & self.candidates.rigid))
            values = state.start.copy()
            values[:count] = relaxed(group, values[:count], Links.of([self.skeleton.links, closures]))
            state.start = self.skeleton.with_sites_placed(values)
