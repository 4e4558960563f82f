"""One choice of the candidates that are in, and what follows from it, each worked out when first needed."""

from functools import cached_property

import numpy as np

from driftmap.graph.factor import Kind
from driftmap.graph.judge import joining
from driftmap.graph.judge.gate import Gate, Tests, draws_from, while_out
from driftmap.graph.judge.placement import rebased
from driftmap.graph.judge.skeleton import Skeleton
from driftmap.graph.problem import Problem
from driftmap.graph.solution import Solution
from driftmap.graph.solver import solve
from driftmap.graph.verdict import NOWHERE
from driftmap.model.arrays import Bools, Floats, Ints

ROUGH_M, ROUGH_STEPS = 0.05, 30  # How far solves converge while the set grows.
EXACT_TESTS = 200  # More candidates than this that are out are screened by draws first.


class State:
    def __init__(
        self, skeleton: Skeleton, on: Bools, start: Floats, pulled: bool, fine: bool = False
    ) -> None:
        """Any of the candidates that are left between two frames are out. A fine state is solved in full."""
        self.skeleton, self.candidates, self.start, self.pulled = skeleton, skeleton.candidates, start, pulled
        self.fine = fine and skeleton.problem is skeleton.given  # With ties, the last solve is another's.
        self.frames, self.on = joining.frames_of(skeleton, on, start)
        self.across = self.frames[self.candidates.near] != self.frames[self.candidates.far]
        self.failed = ~self.on & ~self.across
        self.tests = Tests(*np.full((3, len(on)), np.inf))  # By candidate, once they have been made.
        self._tested_in = self._screened = False
        self._exact = np.zeros(len(on), dtype=bool)

    def changed(self, on: Bools, start: Floats) -> "State":
        """Once the pulls are in, any state is likely to be the last."""
        return State(self.skeleton, on, start, self.pulled, fine=self.pulled)

    @cached_property
    def solution(self) -> Solution:
        problem, weights = self.skeleton.problem, self.skeleton.certain.copy()
        weights[self.candidates.claim[self.on]] = True
        if self.pulled:
            weights |= pulls_within(problem, self.frames)
        origins = np.flatnonzero(self.frames == np.arange(len(self.frames)))
        start = rebased(problem.group, self.start, problem.pose_count, self.frames)
        if self.fine:
            return solve(problem, start, weights, origins)
        return solve(problem, start, weights, origins, ROUGH_M, ROUGH_STEPS)

    @cached_property
    def draws(self) -> Floats:
        return draws_from(self.solution)

    @cached_property
    def gate(self) -> Gate:
        return Gate(self.solution)

    def test_those_in(self) -> None:
        on = np.flatnonzero(self.on)
        if len(on) and not self._tested_in:
            self._store(on, self.gate.while_in(self.candidates.claim[on], self.skeleton.stiffness[on]))
        self._tested_in = True

    def screen_those_out(self) -> None:
        """Tests the candidates that are out and within a frame: roughly, if they are many."""
        out = np.flatnonzero(self.failed)
        if len(out) and not self._screened:
            self._store(out, while_out(*self.innovations_of_those_out))
            self._exact[out] = len(out) <= EXACT_TESTS
        self._screened = True

    @cached_property
    def innovations_of_those_out(self) -> tuple[Floats, Floats]:
        claims = self.candidates.claim[self.failed]
        if len(claims) <= EXACT_TESTS:
            return self.gate.innovations(claims)
        return self.gate.rough_innovations(claims, self.draws)

    def test_exactly(self, out: Bools) -> None:
        if len(chosen := np.flatnonzero(out & ~self._exact)):
            self._store(chosen, while_out(*self.gate.innovations(self.candidates.claim[chosen])))
            self._exact[chosen] = True

    def whitened_together(self, group: Ints) -> tuple[Floats, Floats]:
        """For candidates that are in: their residual times (I − P)^-½, whose square is their strain; and that root."""
        claims = self.candidates.claim[group]
        spread = self.solution.joint_innovation(claims)[1]
        variance, axes = self.gate.unexplained(spread, self.skeleton.stiffness[group].max())
        whiten = axes / np.sqrt(variance)
        return self.gate.linear(claims)[1] @ whiten, whiten

    def _store(self, chosen: Ints, tests: Tests) -> None:
        for column, found in zip(self.tests, tests, strict=True):
            column[chosen] = np.where(np.isnan(found), np.inf, found)


def pulls_within(problem: Problem, frames: Ints) -> Bools:
    """The pulls whose variables are all in one frame."""
    pulls, frame = problem.of_kind(Kind.PULL), frames[problem.anchor]
    apart = problem.term_factor[frames[problem.term_node] != frame[problem.term_factor]]
    pulls[problem.claim_of[apart]] = pulls[problem.claim_of[frame == NOWHERE]] = False
    return pulls
