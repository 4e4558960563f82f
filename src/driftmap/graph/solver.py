"""Finds the values of least cost.

Full Gauss-Newton steps come first, and may go uphill for a while: in a stiff, floppy graph the step that
swings a tunnel into place also stretches it, and the next step undoes the stretch. A search that insists on
going down at every step crawls there. Once the steps are small they allow for `tension`, as Newton's would.
Levenberg-Marquardt takes over only when full steps find nothing lower. In a large graph, where factoring
is dear, tension waits until plain steps prove slow.
"""

from collections.abc import Sequence
from dataclasses import dataclass

import numpy as np

from driftmap.graph.linearising import motion
from driftmap.graph.linearising.factor_arrays import Numbers
from driftmap.graph.linearising.linear import Chart, evaluate
from driftmap.graph.problem import Problem
from driftmap.graph.solution import Solution
from driftmap.graph.sparse import cholesky
from driftmap.graph.sparse.pattern import Pattern, analyse
from driftmap.model.arrays import Bools, Floats, Ints

__all__ = ["Solution", "solve", "solve_again"]

# Entries of roots, with a factor itself counted as so many. A smaller graph is quick without any shortcut.
LARGE, PER_FACTOR = 150_000, 30
LEVER_M = 10.0  # In a large graph, a move by this much counts as a turn of one radian.
TOLERANCE_M = 1e-6  # The longest step, in metres or radians, that isn't worth taking.
LARGE_TOLERANCE_M = 1e-5  # The same in a large graph, where each step is dear, for all the steps to come.
MAX_STEPS = 100
UPHILL_STEPS = 5  # Full steps in a row that may fail to find a new lowest cost.
PLAIN_STEPS = 4  # Steps without tension, after it has made the Hessian indefinite.
DAMPED_STEPS = 6  # Downhill steps to take before full ones get another chance.
FRESH = 2e-5  # L is kept until something has moved by this many metres or radians; variances change as much.
STEERING = 2e-3  # The same for a factor that only gives steps.
SLOW = 0.25  # The factor with tension is kept while each step is less than this share of the last,
FAR_M = 0.1  # and shorter than this.
CLOSE_M = 1e-5  # This near the end, steps that shrink at all are cheaper than a new factor.
ASSUMED_RATIO, MOST_RATIO = 0.75, 0.9  # Of a step to the last.
NEAR_RAD = 0.05  # After a step that turns no pose by more than this, the forces are near their final ones.


@dataclass(frozen=True)
class _Point:
    chart: Chart
    chi2: Floats  # By factor.
    cost: float
    gradient: Floats  # By column.


def solve(
    problem: Problem,
    values: Floats,
    weights: Floats | Bools,
    fixed: Ints | Sequence[int] = (),
    tolerance_m: float = TOLERANCE_M,
    max_steps: int = MAX_STEPS,
) -> Solution:
    """Minimises the claims' weighted cost from those values, holding `MINE` and the fixed nodes still."""
    by_claim: Floats = np.asarray(weights, dtype=np.float64)
    active = (by_claim > 0)[problem.claim_of] & (problem.rows > 0)
    pattern = _pattern(problem, active, np.asarray(fixed, dtype=np.int64))
    chart = problem.chart(np.array(values, dtype=float))
    return _Search(problem, by_claim, pattern, max_steps).run(chart, tolerance_m)


def solve_again(solution: Solution, factors: Ints, numbers: Numbers, more_pull: Floats) -> Solution:
    """Retunes the solution's problem a little, as `Problem.retune` does, and follows the optimum.

    The given solution keeps its values, but its L may be overwritten, which lowers the peak in memory.
    """
    solution.problem.retune(factors, numbers, more_pull)
    search = _Search(solution.problem, solution.weights, solution.pattern, MAX_STEPS)
    search.lower, search.loose, search.derived = solution.lower, solution.loose, solution.derived
    search.staleness = STEERING / 2 if len(factors) else solution.staleness
    return search.run(solution.chart, TOLERANCE_M)


def _pattern(problem: Problem, active: Bools, fixed: Ints) -> Pattern:
    """The pattern, remembered for a run of solves that change only the sizes of the weights."""
    key = active.tobytes(), fixed.tobytes()
    known, pattern = problem.cache.get(Pattern, (None, None))
    if known != key:
        free = np.ones(len(problem.keys), dtype=bool)
        free[0] = free[fixed] = False
        pattern = analyse(problem, active, free)
        problem.cache[Pattern] = key, pattern
    return pattern


class _Search:
    def __init__(self, problem: Problem, weights: Floats, pattern: Pattern, max_steps: int) -> None:
        self.problem, self.by_claim, self.steps_left = problem, weights, max_steps
        self.weights, self.pattern = weights[problem.claim_of], pattern
        poses = pattern.column[: problem.pose_count]
        self.turning = (poses[poses >= 0, None] + np.arange(problem.group.dim, problem.group.dof)).ravel()
        self.lower: Floats = np.empty(0)
        self.derived: dict[str, Floats] = {}  # From L as it is.
        self.loose: Ints = np.empty(0, dtype=np.int64)
        self.large = len(problem.root) + PER_FACTOR * len(self.weights) >= LARGE
        self.staleness = np.inf  # How far the values are from where L was made.
        self.tense = False  # L allows for tension.
        self.damping, self.lever_m = 1e-6, LEVER_M if self.large else 1.0

    def run(self, start: Chart, tolerance_m: float) -> Solution:
        if self.large and tolerance_m == TOLERANCE_M:
            tolerance_m = LARGE_TOLERANCE_M
        point, converged = self.visit(start), False
        while not converged and self.steps_left > 0:
            point, converged = self.full_steps(point, tolerance_m)
            if not converged:
                point, converged = self.damped_steps(point, tolerance_m)
        self.refresh(point)
        return Solution(
            self.problem,
            point.chart,
            self.by_claim,
            self.problem.per_claim(point.chi2),
            converged,
            self.loose,
            self.pattern,
            self.lower,
            self.staleness,
            point.gradient,
            self.derived,
        )

    def visit(self, chart: Chart) -> _Point:
        gradient = np.zeros((len(chart.values), self.problem.group.dof))
        chi2, pulled = evaluate(self.problem.layout, chart, self.weights, gradient)
        cost = float(self.weights @ np.where(self.weights > 0, chi2 / 2 + pulled, 0.0))
        return _Point(chart, chi2, cost, gradient.ravel()[self.pattern.slot])

    def moved(self, point: _Point, step: Floats) -> _Point:
        values = point.chart.values.copy()
        motion.retract(values, point.chart.rotation, self.pattern.column, step)
        self.steps_left -= 1
        return self.visit(self.problem.chart(values))

    def factorise(self, point: _Point, damping: float = 0.0, tense: bool = False) -> Bools:
        self.derived.clear()
        layout = self.problem.layout
        self.lower, lost = cholesky.factorise(
            layout, point.chart, self.weights, self.pattern, damping, tense, self.lower
        )
        self.tense = tense and not lost.any()  # It may be indefinite.
        self.staleness = np.inf if tense or damping else 0.0
        return lost

    def refresh(self, point: _Point) -> None:
        if not self.staleness <= FRESH:
            self.loose = np.unique(self.pattern.slot[self.factorise(point)] // self.problem.group.dof)

    def step(self, point: _Point) -> Floats:
        step = -point.gradient
        cholesky.forward(self.pattern, self.lower, step)
        cholesky.backward(self.pattern, self.lower, step)
        return step

    def remaining_m(self, step_m: float, last_m: float) -> float:
        """Plain steps shrink by a steady ratio, which in a squeezed tunnel is near 1. So they add up."""
        if not self.large or self.tense:
            return step_m
        return step_m / (1 - (min(step_m / last_m, MOST_RATIO) if last_m < np.inf else ASSUMED_RATIO))

    def full_steps(self, point: _Point, tolerance_m: float) -> tuple[_Point, bool]:
        """Returns the solution, or else the lowest point seen."""
        best, misses = point, 0
        last_m, slow, plain_steps = np.inf, False, 1
        while self.steps_left > 0 and misses <= UPHILL_STEPS and np.isfinite(point.cost):
            if plain_steps <= 0 and (slow or not (self.tense or self.large)):
                self.factorise(point, tense=True)
                last_m, plain_steps = np.inf, 0 if self.tense else PLAIN_STEPS
            if not self.tense and not (self.large and self.staleness <= STEERING):
                self.refresh(point)
            step = self.step(point)
            step_m, step_rad = _size(step), _size(step[self.turning])
            if self.remaining_m(step_m, last_m) <= tolerance_m:
                if point.cost <= best.cost + _noise(best):
                    return point, True
                break
            slow, last_m = step_m > min(last_m * (SLOW if last_m > CLOSE_M else 0.9), FAR_M), step_m
            if step_rad > NEAR_RAD:
                self.tense, plain_steps = False, max(plain_steps, 2)
            point, plain_steps = self.moved(point, step), plain_steps - 1
            self.staleness += max(step_rad, step_m / self.lever_m)
            misses = 0 if point.cost < best.cost + _noise(best) else misses + 1
            best = point if point.cost < best.cost else best
        if not point.cost <= best.cost + _noise(best):
            point, self.staleness = best, np.inf
        return point, False

    def damped_steps(self, point: _Point, tolerance_m: float) -> tuple[_Point, bool]:
        """Goes strictly downhill. It has converged if not even the shortest step does."""
        for _ in range(DAMPED_STEPS):
            while self.steps_left > 0:
                self.factorise(point, self.damping)
                step = self.step(point)
                trial = self.moved(point, step)
                if trial.cost < point.cost:
                    point, self.damping = trial, self.damping / 10
                    break
                if _size(step) <= tolerance_m:
                    return point, True
                self.damping *= 10
            if self.steps_left <= 0:
                break
        return point, False


def _size(step: Floats) -> float:
    return float(np.abs(step).max(initial=0.0))


def _noise(point: _Point) -> float:
    """A change in cost that is too small to trust, or to matter."""
    return 1e-5 + 1e-10 * abs(point.cost)
