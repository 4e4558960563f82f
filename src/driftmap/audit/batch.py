"""The plain batch solve: every measurement of some evidence in one sparse least-squares problem."""

from collections.abc import Iterable, Sequence

import numpy as np

from driftmap.audit.descent import Descent
from driftmap.audit.evidence import lasts_of
from driftmap.audit.observed import Logs
from driftmap.audit.problem import Model, Problem, whole_problem
from driftmap.audit.solution import Solution
from driftmap.audit.start import first_guess, relaxed
from driftmap.audit.tables import read_log
from driftmap.audit.ties import Skeleton, Ties
from driftmap.model.answers import Snapshot
from driftmap.model.beliefs import Evidence

_CONVERGED_M = 2e-6
_RELAXED_M = 0.3  # Near enough for ranges and bearings to take over.
_RELAXED_STEPS = 30


def solve(logs: Logs, evidence: Evidence, start: Snapshot | None = None) -> Solution:
    """The better of the minima reached from the measurements alone and, if given, from `start`."""
    read = [read_log(robot, logs(robot), last + 1) for robot, last in lasts_of(evidence).items()]
    problem = whole_problem(read, evidence)
    solution = solve_problem(problem)
    return solution if start is None else better_of(solution, solve_problem(problem, [start]))


def everything(logs: Logs, robots: Iterable[int], rejected: Iterable[tuple[int, int]] = ()) -> Evidence:
    """The evidence that includes all the robots' measurements."""
    counts = {robot: sum(1 for _ in logs(robot)) for robot in robots}
    included = {robot: np.array([[0, count - 1]]) for robot, count in counts.items() if count}
    return Evidence(included, np.array(sorted(rejected), dtype=np.int64).reshape(-1, 2))


def solve_problem(problem: Problem, hints: Sequence[Snapshot] = ()) -> Solution:
    state = first_guess(problem, hints)
    ties = Ties(Skeleton.of(problem), problem.group, state)
    free = problem.unknowns() & ~ties.gauge
    descent = Descent(problem, free)
    if any(factors.model is Model.POLAR for factors in problem.factors):
        state = descent.run(relaxed(problem), state, _RELAXED_M, _RELAXED_STEPS).state
    found = descent.run(problem, state, _CONVERGED_M)
    return Solution(
        problem.group,
        problem.variables,
        problem.centre,
        ties,
        found.state,
        found.cost,
        problem.rows() - int(free.sum()),
        found.last_step_m,
        found.triangle,
    )


def better_of(first: Solution, second: Solution) -> Solution:
    """The one of lower cost; the first if they differ only by rounding."""
    return second if second.cost < first.cost * (1 - 1e-9) - 1e-9 else first
