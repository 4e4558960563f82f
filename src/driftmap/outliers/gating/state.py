"""One choice of the candidates that are in, and what follows from it, each worked out when first needed."""

from functools import cached_property

import numpy as np

from driftmap.gaussian.solution import Solution
from driftmap.gaussian.solver import ROUGH_M, solve
from driftmap.geometry.group import times
from driftmap.model.arrays import Bools, Floats, Ints
from driftmap.outliers.gating.chi_squared import SAMPLES, Tester, Tests, while_out
from driftmap.outliers.structure import forest, joining
from driftmap.outliers.structure.backbone import Backbone
from driftmap.outliers.structure.conditionals import righted
from driftmap.outliers.structure.placement import rebased
from driftmap.outliers.structure.tracks import ASSOCIATION_SIGMA_M

ROUGH_STEPS = 30  # The most for a solve while the set grows.
FINAL_STEPS = 300
SHORTEST_LEVER_M = 100.0  # Drift of e metres is taken to come with a heading error of up to e over this.
EXACT_TESTS = 200  # More candidates than this that are out are screened by samples first.


class State:
    def __init__(self, backbone: Backbone, on: Bools, start: Floats, fine: bool) -> None:
        """Any of the candidates that are left between two frames are out.

        A fine state may be the last, so it is solved in full. One with associations never is.
        """
        self.backbone, self.candidates, self.start = backbone, backbone.candidates, start
        self.fine = fine and backbone.problem is backbone.given
        self.frames, self.on = joining.frames_of(backbone, on, start)
        self.across = self.frames[self.candidates.near] != self.frames[self.candidates.far]
        self.failed = ~self.on & ~self.across
        self.tests = Tests(*np.full((3, len(on)), np.inf))  # By candidate, once they have been made.
        self._tested_in = self._screened = False
        self._exact = np.zeros(len(on), dtype=bool)

    @cached_property
    def solution(self) -> Solution:
        found = self._solved_from(self.start)
        return found if (values := righted(found)) is None else self._solved_from(values)

    def _solved_from(self, start: Floats) -> Solution:
        problem, untested = self.backbone.problem, self.backbone.untested
        inside = np.append(untested, np.zeros(len(problem.claims) - len(untested), dtype=bool))
        inside[self.candidates.claim[self.on]] = True
        start = rebased(problem.group, start, len(problem.keys.poses), problem.pose_count, self.frames)
        if self.fine:
            return solve(problem, start, inside, self.frames, max_steps=FINAL_STEPS)
        return solve(problem, start, inside, self.frames, ROUGH_M, ROUGH_STEPS)

    @cached_property
    def places(self) -> Ints:
        """By node: the first of the tracks that the associations which are in make one with it."""
        tied = self.on & (self.candidates.end < 0)
        return forest.joined(
            np.arange(len(self.frames)), self.candidates.near[tied], self.candidates.far[tied]
        )

    @cached_property
    def samples(self) -> Floats:
        return self.solution.samples(SAMPLES)

    @cached_property
    def tester(self) -> Tester:
        return Tester(self.solution)

    def test_those_in(self) -> None:
        on = np.flatnonzero(self.on)
        if len(on) and not self._tested_in:
            self._store(on, self.tester.while_in(self.candidates.claim[on], self.backbone.stiffness[on]))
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
            return self._bent(out, *self.tester.innovations(self.candidates.claim[out]))
        return self._bent(out, *self.tester.rough_innovations(self.candidates.claim[out], self.samples))

    def _bent(self, out: Ints, residual: Floats, predicted: Floats) -> tuple[Floats, Floats]:
        """Widens the gate of each point across its long axis: a tunnel that swings sideways also falls short.

        That only decides what is tried. Once a claim is in, its loop is closed and needs no allowance.
        """
        dim, points = self.backbone.problem.group.dim, np.flatnonzero(~self.candidates.rigid[out])
        if len(points) and predicted.shape[1] >= dim:
            end, own = self.candidates.end[out[points]], predicted[points, :dim, :dim]
            sigma_m = np.where(end < 0, ASSOCIATION_SIGMA_M, self.backbone.ends.sigma_m[end])
            total = np.einsum("nii->n", own)[:, None, None]
            turn_rad2 = np.minimum(total * (sigma_m[:, None, None] / SHORTEST_LEVER_M) ** 2, 1.0)
            predicted[points, :dim, :dim] += turn_rad2 * (total * np.eye(dim) - own)
        return residual, predicted

    def test_exactly(self, out: Bools) -> None:
        if len(chosen := np.flatnonzero(out & ~self._exact)):
            self._store(
                chosen,
                while_out(*self._bent(chosen, *self.tester.innovations(self.candidates.claim[chosen]))),
            )
            self._exact[chosen] = True

    def whitened_together(self, groups: Ints) -> tuple[Floats, Floats]:
        """By row of candidates that are in: r · (I − P)^-½, whose square is its χ², and (I − P)^-½."""
        claims = self.candidates.claim[groups]
        predicted = self.solution.predicted(claims)
        variance, axes = self.tester.unexplained(predicted, self.backbone.stiffness[groups].max(axis=1))
        whiten = axes / np.sqrt(variance)[:, None]
        return times(whiten.mT, self.tester.linear(claims.ravel())[1].reshape(len(groups), -1)), whiten

    def _store(self, chosen: Ints, tests: Tests) -> None:
        for column, found in zip(self.tests, tests, strict=True):
            column[chosen] = np.where(np.isnan(found), np.inf, found)
