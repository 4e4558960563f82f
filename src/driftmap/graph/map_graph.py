"""The claims that one robot holds, and the belief that follows from them."""

from collections.abc import Iterable
from dataclasses import replace
from typing import BinaryIO

import numpy as np

from driftmap.geometry import Group
from driftmap.graph.belief import Belief
from driftmap.graph.factor import Claim, Kind, PoseKey
from driftmap.graph.folding.bulk import Arrivals, Codec
from driftmap.graph.folding.folder import Folder
from driftmap.graph.judge import decide
from driftmap.graph.problem import Problem
from driftmap.graph.solver import solve
from driftmap.graph.verdict import IN, REJECTED, Verdict

FINAL_STEPS = 300
DRIFT_RAD = 4e-5  # How far a place may bend from its chart. The error of a sum grows as the square.
BACKLOG_DRIFT_RAD = 2e-3  # While no one is asking, a sum need only be good enough to judge by.
SAMPLE_PIECES, MOST_SAMPLES = 400, 4


class MapGraph:
    """`add` and `remove` take note and `belief` solves.

    After `start_folding`, other robots' pieces and pulls can be given as records, to `fold`.
    """

    def __init__(self, group: Group, robot: int) -> None:
        self.group, self.robot = group, robot
        self._live: dict[tuple[int, ...], Claim] = {}
        self._added: dict[tuple[int, ...], Claim] = {}
        self._removed: set[tuple[int, ...]] = set()
        self._folder: Folder | None = None
        self._problem = Problem(group, [])
        self._verdict = Verdict.blank(self._problem)
        self._belief: Belief | None = None
        self._wanted: set[PoseKey] = set()  # Asked for while they weren't in the graph.
        self._refused: set[Claim] = set()  # By the last belief.
        self._changed = True

    def add(self, claim: Claim) -> None:
        """It replaces any claim of the same name."""
        self.remove(claim)
        self._added[claim.name] = claim
        self._pin(claim, 1)

    def remove(self, claim: Claim) -> None:
        """Removes the claim of that name. An equal claim, rebuilt from its message, will do."""
        self._changed = True
        if (old := self._added.pop(claim.name, None)) is None and (old := self._live.pop(claim.name, None)):
            self._removed.add(claim.name)
        if old is not None:
            self._pin(old, -1)

    def start_folding(self, codec: Codec, shelf: BinaryIO) -> None:
        """`shelf` is an empty scratch file."""
        self._folder = Folder(self.group, codec, shelf)
        self._folder.learn(self._problem, self._verdict)
        for claim in *self._live.values(), *self._added.values():
            self._pin(claim, 1)

    def fold(self, old: Arrivals | None, new: Arrivals | None) -> None:
        """Removes some records and adds others, at once. No record may be in both."""
        assert self._folder is not None
        self._folder.change(old, new)
        self._changed = True

    def pin(self, keys: Iterable[PoseKey], count: int) -> None:
        """Keeps those poses unfolded, or with -1 lets them go. Each claim pins the poses that it names."""
        if self._folder is not None:
            self._folder.pin([key for key in keys if key[0] != self.robot], count)

    def keep_up(self, most_unjudged: int) -> None:
        """While more pieces than that can't be folded by the map as it is, judges some to extend the map."""
        for _ in range(MOST_SAMPLES):
            if self._folder is None or self._folder.unjudged <= most_unjudged:
                return
            self._folder.follow_pins()
            self._judge_and_sharpen(self._folder, BACKLOG_DRIFT_RAD, SAMPLE_PIECES)
            self._folder.fold_the_rest()

    def belief(self) -> Belief:
        """The same belief until there is a change. A new one ends the last."""
        if self._changed or self._belief is None:
            if self._belief is not None:
                self._belief.expire()
            self._update()
            self._belief, self._changed = Belief(self._verdict, self._want), False
        return self._belief

    def _want(self, key: PoseKey) -> None:
        if self._folder is not None and key[0] != self.robot and key not in self._wanted:
            self._wanted.add(key)
            self.pin([key], 1)
            self._changed |= self._folder.hides(key)

    def _pin(self, claim: Claim, count: int) -> None:
        self.pin((key for factor in claim.factors for key in (factor.anchor, *factor.poses)), count)

    def _update(self) -> None:
        if (folder := self._folder) is None:
            self._judge()
            return
        folder.fold_the_rest()
        self._judge_and_sharpen(folder, DRIFT_RAD)
        # A measurement that is newly refused may have been tested against sums that were far from their
        # charts. A clash of paths is too gross for that to matter.
        refused = (self._verdict.standing == REJECTED) & ~self._problem.of_kind(Kind.PATH)
        known = self._refused
        self._refused = {self._problem.claims[i] for i in np.flatnonzero(refused).tolist()}
        if self._problem.folded.any() and not self._refused <= known:
            self._judge_and_sharpen(folder, DRIFT_RAD)

    def _judge_and_sharpen(self, folder: Folder, drift_rad: float, sample: int | None = None) -> None:
        self._judge(sample)
        while folder.open_doubted(self._problem, self._verdict):
            self._judge(sample)
        assert self._verdict.solution is not None
        solution = folder.sharpened(self._verdict.solution, drift_rad)
        self._verdict = replace(self._verdict, values=solution.values, solution=solution)

    def _judge(self, sample: int | None = None) -> None:
        """Each step lets go of what the last one used, which halves the peak in memory."""
        self._verdict = replace(self._verdict, solution=None)
        self._problem, self._verdict = self._rebuilt(sample)
        self._verdict = _settled(self._problem, decide(self._problem, self._verdict))
        if self._folder is not None:
            self._folder.learn(self._problem, self._verdict)

    def _rebuilt(self, sample: int | None) -> tuple[Problem, Verdict]:
        """The changed problem, and what is known of it so far."""
        gone, coming = ([], []) if self._folder is None else self._folder.take_changes(sample)
        old = self._problem
        problem = old.changed([*self._added.values(), *coming], [*self._removed, *gone])
        self._live.update(self._added)
        self._added, self._removed = {}, set()
        before = self._verdict.carried(old, problem)
        if self._folder is not None:
            self._folder.prepare(old, problem, before)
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
