"""One choice of the candidates that are in, and what follows from it, each worked out when first needed."""

from functools import cached_property

import numpy as np

from driftmap.geometry.group import times
from driftmap.graph.factor import Kind
from driftmap.graph.judge import joining
from driftmap.graph.judge.gate import Gate, Tests, draws_from, while_out
from driftmap.graph.judge.placement import rebased
from driftmap.graph.judge.sites import TIE_SIGMA_M
from driftmap.graph.judge.skeleton import Skeleton
from driftmap.graph.problem import Problem
from driftmap.graph.solution import Solution
from driftmap.graph.solver import solve
from driftmap.graph.verdict import NOWHERE
from driftmap.model.arrays import Bools, Floats, Ints

ROUGH_M, ROUGH_STEPS = 0.05, 30  # How far solves converge while the set grows.
SHORTEST_LEVER_M = 100.0  # Drift of e metres is taken to come with a heading error of up to e over this.
EXACT_TESTS = 200  # More candidates than this that are out are screened by draws first.


class State:
    def __init__(self, skeleton: Skeleton, on: Bools, start: Floats, fine: bool) -> None:
        """Any of the candidates that are left between two frames are out.

        A fine state may be the last, so it is solved in full and with the pulls. One with ties never is.
        """
        self.skeleton, self.candidates, self.start = skeleton, skeleton.candidates, start
        self.fine = fine and skeleton.problem is skeleton.given
        self.frames, self.on = joining.frames_of(skeleton, on, start)
        self.across = self.frames[self.candidates.near] != self.frames[self.candidates.far]
        self.failed = ~self.on & ~self.across
        self.tests = Tests(*np.full((3, len(on)), np.inf))  # By candidate, once they have been made.
        self._tested_in = self._screened = False
        self._exact = np.zeros(len(on), dtype=bool)

    @cached_property
    def solution(self) -> Solution:
        problem, weights = self.skeleton.problem, self.skeleton.certain.copy()
        weights[self.candidates.claim[self.on]] = True
        origins = np.flatnonzero(self.frames == np.arange(len(self.frames)))
        start = rebased(problem.group, self.start, problem.pose_count, self.frames)
        if self.fine:
            return solve(problem, start, weights | pulls_within(problem, self.frames), origins)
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
        out = np.flatnonzero(self.failed)
        if len(out) <= EXACT_TESTS:
            return self._bent(out, *self.gate.innovations(self.candidates.claim[out]))
        return self._bent(out, *self.gate.rough_innovations(self.candidates.claim[out], self.draws))

    def _bent(self, out: Ints, residual: Floats, spread: Floats) -> tuple[Floats, Floats]:
        """Widens the gate of each point across its long axis: a tunnel that swings sideways also falls short.

        That only decides what is tried. Once a claim is in, its loop is closed and needs no allowance.
        """
        dim, points = self.skeleton.problem.group.dim, np.flatnonzero(~self.candidates.rigid[out])
        if len(points) and spread.shape[1] >= dim:
            term, own = self.candidates.term[out[points]], spread[points, :dim, :dim]
            sigma_m = np.where(term < 0, TIE_SIGMA_M, self.skeleton.terms.sigma_m[term])
            total = np.einsum("nii->n", own)[:, None, None]
            turn_rad2 = np.minimum(total * (sigma_m[:, None, None] / SHORTEST_LEVER_M) ** 2, 1.0)
            spread[points, :dim, :dim] += turn_rad2 * (total * np.eye(dim) - own)
        return residual, spread

    def test_exactly(self, out: Bools) -> None:
        if len(chosen := np.flatnonzero(out & ~self._exact)):
            self._store(
                chosen, while_out(*self._bent(chosen, *self.gate.innovations(self.candidates.claim[chosen])))
            )
            self._exact[chosen] = True

    def whitened_together(self, groups: Ints) -> tuple[Floats, Floats]:
        """By row of candidates that are in: r · (I − P)^-½, whose square is its strain, and (I − P)^-½."""
        claims = self.candidates.claim[groups]
        spread = self.solution.joint_innovations(claims)[1]
        variance, axes = self.gate.unexplained(spread, self.skeleton.stiffness[groups].max(axis=1))
        whiten = axes / np.sqrt(variance)[:, None]
        return times(whiten.mT, self.gate.linear(claims.ravel())[1].reshape(len(groups), -1)), whiten

    def _store(self, chosen: Ints, tests: Tests) -> None:
        for column, found in zip(self.tests, tests, strict=True):
            column[chosen] = np.where(np.isnan(found), np.inf, found)


def pulls_within(problem: Problem, frames: Ints) -> Bools:
    """The pulls whose variables are all in one frame."""
    pulls, frame = problem.of_kind(Kind.PULL), frames[problem.anchor]
    apart = problem.term_factor[frames[problem.term_node] != frame[problem.term_factor]]
    pulls[problem.claim_of[apart]] = pulls[problem.claim_of[frame == NOWHERE]] = False
    return pulls
