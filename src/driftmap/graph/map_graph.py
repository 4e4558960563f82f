"""The claims that one robot holds, and the belief that follows from them."""

import io
from dataclasses import replace
from itertools import chain
from typing import BinaryIO

import numpy as np

from driftmap.geometry import Group
from driftmap.graph.belief import Belief
from driftmap.graph.factor import Claim, PoseKey
from driftmap.graph.folding.folder import Folder, Handover
from driftmap.graph.judge import decide
from driftmap.graph.problem import Problem
from driftmap.graph.solver import solve, solve_again
from driftmap.graph.verdict import IN, NOWHERE, Verdict

FINAL_STEPS = 300
FOLD_FROM = 4000  # Claims. A smaller graph is quicker as it is.
# Counts of claims over landmarks. When the first have come since the oldest belief that is still unfolded,
# `add` folds, so that no answer waits for that. When the second are unseen it takes them in: each holds 2 kB.
LULL, BACKLOG = 1000, 8000
DRIFT_RAD = 7e-5  # How far a place may bend from its chart. The error of a sum grows as the square.
BACKLOG_DRIFT_RAD = 2e-2  # While no one is asking, a sum need only be good enough to judge by.


class MapGraph:
    """`add` and `remove` take note and `belief` solves. One `add` in thousands also does the housekeeping.

    Other robots' settled claims are folded away to `shelf`, a scratch file, or else to memory.
    """

    def __init__(
        self, group: Group, robot: int, shelf: BinaryIO | None = None, fold_from: int = FOLD_FROM
    ) -> None:
        self.group, self.robot, self._fold_from = group, robot, fold_from
        self._live: dict[tuple[int, ...], Claim] = {}
        self._added: dict[tuple[int, ...], Claim] = {}
        self._removed: dict[tuple[int, ...], Claim] = {}
        self._backlog = 0
        self._ripe = 0  # Updates since the last folding.
        self._waited = 0  # The backlogs of all those updates but the first.
        self._folder = Folder(group, robot, self._live, io.BytesIO() if shelf is None else shelf)
        self._problem = Problem(group, [])
        self._verdict = Verdict.blank(self._problem)
        self._belief: Belief | None = None
        self._changed = True

    def add(self, claim: Claim) -> None:
        self._added[claim.name], self._changed = claim, True
        first = claim.factors[0]
        self._backlog += len(first.landmarks) >= self.group.dim and first.anchor[0] != self.robot
        if self._ripe and self._waited + self._backlog >= LULL:
            self._fold()
        if self._backlog >= BACKLOG and self._folds(len(self._live) + self._backlog):
            self._update(BACKLOG_DRIFT_RAD)

    def remove(self, claim: Claim) -> None:
        """Removes the claim of that name. An equal claim, rebuilt from its message, will do."""
        if self._added.pop(claim.name, None) is None:
            self._removed[claim.name] = claim
        self._changed = True

    def belief(self) -> Belief:
        """The same belief until there is a change. A new one ends the last."""
        if self._changed or self._belief is None:
            if self._belief is not None:
                self._belief.expire()
            self._update(DRIFT_RAD)
            self._belief, self._changed = Belief(self._verdict, self._folder.stand_in), False
        return self._belief

    def _folds(self, claims: int) -> bool:
        return bool(self._folder.places) or claims > self._fold_from

    def _update(self, drift_rad: float) -> None:
        self._take_changes()
        self._judge()
        while self._folder.open_doubted(self._problem, self._verdict):
            self._judge()
        solution = self._verdict.solution
        assert solution is not None
        if self._folder.places:
            solution = solve_again(solution, *self._folder.sharpen(self._problem, self._verdict, drift_rad))
        self._verdict = replace(self._verdict, values=solution.values, solution=solution)

    def _fold(self) -> None:
        if self._folds(len(self._problem.claims)):
            self._folder.fold(self._problem, self._verdict, self._changing_poses())
            self._problem.release(keep=set(self._live.values()))
            self._ripe = self._waited = 0

    def _changing_poses(self) -> set[PoseKey]:
        changed = chain(self._added.values(), self._removed.values())
        return {key for claim in changed for f in claim.factors for key in (f.anchor, *f.poses)}

    def _take_changes(self) -> None:
        if self._ripe >= 2 and self._fold_from < LULL:  # A graph that small may never see a lull.
            self._fold()
        if self._folder.places:
            self._folder.unfold(self._changing_poses(), self._problem, self._verdict)
        self._waited += self._backlog if self._ripe else 0
        self._ripe += 1
        for name in self._removed:
            self._live.pop(name, None)
        self._live.update(self._added)
        self._added, self._removed, self._backlog = {}, {}, 0

    def _judge(self) -> None:
        """Each step lets go of what the last one used, which halves the peak in memory."""
        self._verdict = replace(self._verdict, solution=None)
        self._problem, self._verdict = self._rebuilt()
        self._verdict = _settled(self._problem, decide(self._problem, self._verdict))

    def _rebuilt(self) -> tuple[Problem, Verdict]:
        """The live claims as a problem, and what is known of it so far."""
        old, problem = self._problem, self._problem.revised(self._live.values())
        before, handover = self._verdict.carried(old, problem), self._folder.handover
        self._folder.handover = Handover()
        before.standing[
            [problem.position[claim] for claim in handover.claims if claim in problem.position]
        ] = IN
        for key, (value, frame) in handover.poses.items():
            if frame != NOWHERE and (node := problem.node.get(key)) is not None:
                before.values[node], before.frames[node] = value, problem.node.get(old.keys[frame], NOWHERE)
        return problem, before


def _settled(problem: Problem, verdict: Verdict) -> Verdict:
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
    return replace(verdict, values=solution.values, solution=solution)
