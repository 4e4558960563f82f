"""Grows the set of claims that are in, from the skeleton outwards, surest first.

Each round solves, throws out what fails its test, and lets in the candidates that could hardly pass by luck:
those whose gate is small, and those that many neighbours agree with. What only a wide gate admits comes last,
when the map is as tight as the others can make it. It ends when all that is in passes and the rest fails.
"""

import numpy as np

from driftmap.graph.judge import forest, gate, joining, noise, runs
from driftmap.graph.judge.consensus import Consensus, among
from driftmap.graph.judge.placement import Links, along_tree, moved, relaxed
from driftmap.graph.judge.sites import TIE_SIGMA_M
from driftmap.graph.judge.skeleton import Skeleton
from driftmap.graph.judge.state import EXACT_TESTS, State
from driftmap.graph.verdict import NOWHERE
from driftmap.model.arrays import Bools, Floats, Ints

TIGHT = np.log(4.0)  # A gate is small if it is within this of the claim's own noise, per axis.
TIGHT_TIE = np.log(0.25 / TIE_SIGMA_M)  # A tie has no noise of its own, so its gate is measured in metres.
SMALL_RUN = 8  # A run this short that came in by a wide gate stays on probation.
OPEN_RAD = 0.5  # A cycle that is open by more than this needs the chordal start.
STRIKES = 2  # A candidate that is thrown out this often stays out.
SLOW_ADMISSIONS, MOSTLY_CLEAN = 5, 0.002
MANY_CLOSURES = 1000  # With this many, every round is slow, so the shortcut for clean data is tried first.
MAX_ROUNDS = 60
# Rounds of throwing out, or tests made in them, after which only clear cases go in.
WEARY_EJECTIONS, WEARY_TESTS, WEARY_MARGIN = 12, 50_000, 0.2
# Until the last stage a candidate needs a mark below this, so that borderline ones don't go in and out again.
# Data that are far cleaner than stated make it lower still, so that true claims go in before false ones.
MARGIN, CLEAN_MARGIN = 0.7, 5.0
# Such data also narrow a closure's gate, to no less than this share, if that leaves this much room for tails.
NARROWEST, CLEAN_GATE = 1 / 3, 16.0


class ContestedError(Exception):
    """The outcome could depend on what was decided before, so it has to be found from nothing."""


class Growth:
    def __init__(self, skeleton: Skeleton, on: Bools, scale: float, warm: bool, news: bool) -> None:
        """A warm growth starts from earlier decisions, and raises `ContestedError` where they could matter.

        `news` says that some candidates have never been judged, so the first solve won't be the last.
        """
        self.skeleton, self.candidates, self.problem = skeleton, skeleton.candidates, skeleton.problem
        self.warm = self.lenient = warm
        self.scale, self.narrowing = scale, 1.0  # Of every variance, and of a closure's limit.
        self.rows = self.problem.claim_rows[self.candidates.claim]
        self.limit = gate.limit(self.rows)
        term = self.candidates.term
        precise = (skeleton.terms.sigma_rad[term] < gate.PRECISE_RAD) | (
            skeleton.stiffness > 1 / gate.PRECISE_M
        )
        self.borne = (term < 0) | self.candidates.rigid & precise
        self.tight = np.where(term < 0, TIGHT_TIE, TIGHT)
        self.margin, self.admissions, self.ejections = MARGIN, 0, 0
        self.strikes, self.recent = np.zeros(len(on), dtype=np.int64), np.zeros(len(on), dtype=bool)
        self.probation = np.full(len(on), -1)  # The run that it came in with, if that is on probation.
        self.disputed = np.zeros(len(on), dtype=bool)  # Point matches between frames that disagree.
        self.state = State(skeleton, on, skeleton.values, fine=warm and not news)
        self.inherited = self.state.on
        self._close(skeleton.links)

    def contest(self, reason: str) -> None:
        if self.warm:
            raise ContestedError(reason)

    @property
    def weary(self) -> bool:
        """Where no gap parts true from false, each borderline claim let in brings more. So they stop."""
        return self.ejections >= min(WEARY_EJECTIONS, max(4, WEARY_TESTS // max(len(self.rows), 1)))

    @property
    def penalty(self) -> Floats:
        """The most strain that each candidate may cause, which is also the price of leaving it out."""
        most = gate.MOST_STRAIN * np.where(self.candidates.term < 0, self.scale, 1.0)
        limit = self.scale * self.limit * np.where(self.candidates.rigid, self.narrowing, 1.0)
        return np.maximum(limit, most * (self.borne & self.lenient))

    def marks(self, tests: gate.Tests | None = None, of: Ints | slice = slice(None)) -> Floats:
        """Each candidate's test over its limit: above 1, it fails."""
        strain, own, _ = self.state.tests if tests is None else tests
        own = np.where(self.candidates.term[of] < 0, 0.0, own)
        marks = np.maximum(strain / self.penalty[of], own / (self.scale * self.limit[of]))
        return np.where(self.candidates.immune[of], 0.0, marks)

    def _state(self, on: Bools, start: Floats) -> State:
        return State(self.skeleton, on, start, fine=self.warm or self.state.fine)

    def leave_out(self, leaving: Bools) -> None:
        self.probation[leaving] = -1
        self.state = self._state(self.state.on & ~leaving, self.state.solution.values)

    def settle(self) -> None:
        """Grows until nothing changes, at a gate as wide as the noise then shows that it should be."""
        for _ in range(MAX_ROUNDS):
            if self._eject():
                continue
            self.admissions += 1
            if self.admissions == 1 and self.candidates.rigid.sum() >= MANY_CLOSURES and self._try_all():
                continue
            if self.admissions == SLOW_ADMISSIONS and not self.warm:
                self._try_all()
            elif not self._rescale() | self._admit():
                return
        self.contest("the growth doesn't end")
        while self._eject():
            pass

    def _try_all(self) -> bool:
        """Cuts a slow growth short where there turns out to be next to nothing false."""
        state, (group, count) = self.state, (self.problem.group, self.problem.pose_count)
        closures = np.flatnonzero(self.candidates.rigid)
        if self.warm or self.skeleton.built_on or (~state.on[closures]).sum() <= len(closures) / 10:
            return False
        state.screen_those_out()
        refuted = state.failed & (self.marks() > 10) & (state.tests.volume < TIGHT * self.rows)
        if refuted.sum() > MOSTLY_CLEAN * len(closures):
            return False
        links, values = self.skeleton.links_of(closures), state.solution.values.copy()
        values[:count] = relaxed(group, values[:count], Links.of([self.skeleton.links, links]))
        if (links.openings_rad(group, values) > OPEN_RAD + 3 * links.sigma_rad).mean() < MOSTLY_CLEAN:
            trial = self._state(state.on | self.candidates.rigid, self.skeleton.with_sites_placed(values))
            if (trial.solution.chi2[self.candidates.claim] > self.limit)[closures].mean() < MOSTLY_CLEAN:
                self.state, self.lenient, self.probation[:] = trial, True, -1
        return self.state is not state

    def relent(self) -> None:
        """Opens the gate to its full width."""
        self.lenient = True
        self.strikes *= self.weary

    def finish(self) -> None:
        """Settles at full precision and with the pulls, then leaves out what nothing confirms."""
        if self.warm:
            self.settle()
        if not self.state.fine and self.problem is self.skeleton.given:
            self.state = State(self.skeleton, self.state.on, self.state.solution.values, fine=True)
            self.settle()
        unconfirmed = runs.unconfirmed(self.state)
        if (unconfirmed & self.inherited).any():
            self.contest("a frame has lost its support")
        if unconfirmed.any():
            self.leave_out(unconfirmed)

    def _rescale(self) -> bool:
        scale, typical = noise.gate_scale(self.state)
        narrowing, self.narrowing = self.narrowing, float(np.clip(CLEAN_GATE * typical, NARROWEST, 1.0))
        self.margin = float(np.clip(CLEAN_MARGIN * typical, MARGIN / 100, MARGIN))
        ratio, self.scale = self.scale / scale, scale
        if ratio < 0.8:
            self.strikes[:] = 0
        return not (0.99 < ratio < 1.01 and 0.99 < narrowing / self.narrowing < 1.01)

    def _eject(self) -> bool:
        self.state.test_those_in()
        marks = self.marks()
        failing, strain, penalty = self.state.on & (marks > 1), self.state.tests.strain, self.penalty
        excess, run = 0.0, np.empty(0, dtype=np.int64)
        suspects = self.state.on & (strain > self.scale * self.limit * 0.75)
        if self.lenient and not self.weary and suspects.any():
            excess, run = runs.most_strained(self.state, suspects, penalty, self.scale)
        if not failing.any() and not excess:
            self.recent = np.zeros_like(failing)
            return False
        self.contest("a claim that was in fails")
        if excess > (strain - penalty)[failing].max(initial=0.0) and failing.sum() <= runs.RUN:
            failing = np.isin(np.arange(len(failing)), run)
        else:  # A false claim strains its neighbours too, so the newest and worst go first.
            failing &= self.recent if (failing & self.recent).any() else True
            failing &= marks >= marks[failing].max() / 4
        self.strikes, self.ejections = self.strikes + failing, self.ejections + 1
        self.leave_out(failing)
        return True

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
        out = ~state.on & (self.strikes < (1 if self.weary else STRIKES))
        if self._join_by_points(np.flatnonzero(out & state.across & ~rigid)):
            return True
        margin = min(self.margin, WEARY_MARGIN) if self.weary else 1.0 if self.lenient else self.margin
        passing = out & state.failed & (self.test_those_out() <= margin)
        looseness = state.tests.volume / np.maximum(self.rows, 1)
        chosen, forced = passing & (looseness < self.tight), passing & self.candidates.immune
        # Those that can't be refused still wait for the ones that fit, which gives the solver a better start.
        fitting = forced & (state.tests.strain < self.penalty)
        chosen = chosen & ~forced | (fitting if fitting.any() and not self.warm else forced)
        passing &= ~forced
        joiners = out & state.across
        if joiners.any():  # One that is on no cycle between frames can never be confirmed.
            ends = state.frames[self.candidates.near[joiners]], state.frames[self.candidates.far[joiners]]
            joiners[joiners] = rigid[joiners] & ~forest.bridges(len(state.frames), *ends)
        loose, values = np.flatnonzero(passing & ~chosen | joiners), state.solution.values
        if len(loose):
            agreement = Consensus.none(len(loose))
            if rigid[loose].sum() > 1:
                agreement = among(self.skeleton, loose, values, state.frames, state.draws, self.scale)
            best = self._best_supported(loose, looseness[loose], agreement, progress=chosen.sum())
            taken, values = self._join_by_closures(loose, best, agreement)
            chosen[loose[taken]] = True
            run = agreement.runs
            short = np.isin(run, run[taken]) & (np.bincount(run)[run] <= SMALL_RUN)
            self.probation[loose[short]] = loose[run[short]]
        if chosen.any():
            self._let_in(chosen, values)
        return bool(chosen.any())

    def _best_supported(self, loose: Ints, looseness: Floats, agreement: Consensus, progress: int) -> Ints:
        """Positions of those with a wide gate to go in next, best first.

        The fewer go in by a small gate (the `progress`), the less support is asked for.
        """
        support, close, untried = agreement.support, agreement.close_support, self.strikes[loose] == 0
        # A few that have been thrown out are tried again one by one; many would take too long.
        untried |= not untried.any() and len(loose) > runs.RUN
        order = np.lexsort((looseness, -support, -close, ~untried))
        rank, best = np.argsort(order), order[0]
        chosen = untried & (close >= runs.RUN) & (close > agreement.opposition / 2)
        leading = untried & (2 * support >= support[best]) & (rank < max(4, len(loose) // 3))
        if len(loose) < self.state.on.sum() / 100 and not len(agreement.conflicting[0]):
            leading = untried  # The last few of a dense graph.
        if not (progress := progress + chosen.sum()):
            chosen = leading & ((support > 0) | (np.isinf(looseness) == np.isinf(looseness[best])))
            chosen[best] = True
        elif progress < len(loose) / 8:
            chosen |= leading & (support >= runs.RUN) & (agreement.opposition == 0)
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
        self.state = self._state(self.state.on | chosen, values)
        self._close(self.skeleton.links_of(np.flatnonzero(chosen & self.candidates.rigid)))

    def _close(self, links: Links) -> None:
        """Starts from the chordal estimate if those links are too far from the values to descend."""
        group, count, state = self.problem.group, self.problem.pose_count, self.state
        slack_rad = 3 * links.sigma_rad * self.warm  # Against solved values, a weak link says little.
        if len(links.a) and (links.openings_rad(group, state.start) - slack_rad).max() > OPEN_RAD:
            self.contest("a long loop closes")
            if self.skeleton.built_on:
                return
            closures = self.skeleton.links_of(np.flatnonzero(state.on & self.candidates.rigid))
            values = state.start.copy()
            values[:count] = relaxed(group, values[:count], Links.of([self.skeleton.links, closures]))
            state.start = self.skeleton.with_sites_placed(values)
