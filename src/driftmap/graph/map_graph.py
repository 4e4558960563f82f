"""The claims that one robot holds, and the belief that follows from them."""

from dataclasses import replace
from typing import BinaryIO

import numpy as np

from driftmap.geometry import Group
from driftmap.graph.belief import Belief
from driftmap.graph.factor import Claim
from driftmap.graph.judge import decide
from driftmap.graph.problem import Problem
from driftmap.graph.solver import Solution, solve
from driftmap.graph.verdict import IN, Verdict

FINAL_STEPS = 300


class MapGraph:
    """`add` and `remove` only take note; `belief` does the work, once per change."""

    def __init__(self, group: Group, robot: int, shelf: BinaryIO | None = None) -> None:
        self.group, self.robot = group, robot
        self._live: dict[tuple[int, ...], Claim] = {}
        self._problem = Problem(group, [])
        self._verdict = Verdict.blank(self._problem)
        self._belief: Belief | None = None

    def add(self, claim: Claim) -> None:
        self._live[claim.name] = claim
        self._belief = None

    def remove(self, claim: Claim) -> None:
        """Removes the claim of that name. An equal claim, rebuilt from its message, will do."""
        del self._live[claim.name]
        self._belief = None

    def belief(self) -> Belief:
        if self._belief is None:
            problem = Problem(self.group, self._live.values())
            verdict, solution = _settled(
                problem, decide(problem, self._verdict.carried(self._problem, problem))
            )
            self._problem, self._verdict = problem, verdict
            self._belief = Belief(verdict, solution, lambda _: None)
        return self._belief


def _settled(problem: Problem, verdict: Verdict) -> tuple[Verdict, Solution]:
    """The verdict at its optimum, with every local frame's origin at the identity."""
    group, solution, frames = problem.group, verdict.solution, verdict.frames
    values = verdict.values if solution is None else solution.values
    problem = problem if solution is None else solution.problem
    origins = np.unique(frames[frames > 0])
    if np.any(values[origins] != group.identity()):
        poses = np.flatnonzero(frames[: problem.pose_count] > 0)
        points = problem.pose_count + np.flatnonzero(frames[problem.pose_count :] > 0)
        old, values, solution = values, values.copy(), None
        values[poses] = group.between(old[frames[poses]], old[poses])
        values[points, : group.dim] = group.to_local(old[frames[points]], old[points, : group.dim])
        values[origins] = group.identity()
    if solution is None or not solution.converged:
        solution = solve(problem, values, verdict.standing == IN, origins, max_steps=FINAL_STEPS)
    return replace(verdict, values=solution.values, solution=solution), solution
