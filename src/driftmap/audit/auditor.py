"""Solves each evidence once, by the method that suits its size, and compares answers with the result."""

from collections.abc import Callable, Mapping, Sequence
from dataclasses import dataclass

import numpy as np

from driftmap.audit.batch import better_of, solve_problem
from driftmap.audit.compare import Finding, TrueValues, compare
from driftmap.audit.evidence import count_of, digest_of, faults_of, lasts_of
from driftmap.audit.normal import UnsolvableError
from driftmap.audit.observed import Logs
from driftmap.audit.problem import whole_problem
from driftmap.audit.rejections import Rejected, rejected_in
from driftmap.audit.solution import Solution
from driftmap.audit.tables import Log, read_log
from driftmap.model.answers import Snapshot
from driftmap.model.beliefs import Evidence
from driftmap.model.source import Truth

PLAIN_LIMIT = 800_000  # Measurements. Larger evidence is streamed robot by robot.
_CACHED_VARIABLES = 200_000  # Older solutions are forgotten beyond this many, or
_CACHED_SOLUTIONS = 64  # beyond this many solutions.
_SECOND_STARTS = 2  # How often one evidence is solved again, from answers that disagree with its solution.
_SOLVED_M = 1e-4  # A solve whose last step was longer has not converged, and judges nothing.


@dataclass
class _Solved:
    solution: Solution | None
    second_starts: int = 0


class Auditor:
    """Keep one for a run. `logs` may grow between calls, but what it has given must not change."""

    def __init__(
        self, logs: Logs, truth: Truth | None = None, progress: Callable[[str], None] | None = None
    ) -> None:
        self._read = logs
        self._say = progress or (lambda _: None)
        self._truth = None if truth is None else TrueValues(truth)
        self._false = None if truth is None else _by_robot(truth.false)
        self._logs: dict[int, Log] = {}
        self._solved: dict[bytes, _Solved] = {}

    def logs(self, lasts: Mapping[int, int]) -> dict[int, Log]:
        """Each robot's log, to that `seq` or further if it goes that far."""
        for robot, last in lasts.items():
            if robot not in self._logs or len(self._logs[robot]) <= last:
                # Reading ahead keeps the cost linear when a run is examined again and again as it goes.
                ahead = 2 * len(self._logs.get(robot, ()))
                self._logs[robot] = read_log(robot, self._read(robot), max(last + 1, ahead))
        return {robot: self._logs[robot] for robot in lasts}

    def solution(self, evidence: Evidence, hints: Sequence[Snapshot] = ()) -> Solution | None:
        """None if the solve fails. `hints` are answers that a large solve may start from."""
        return self._entry(evidence, hints).solution

    def examine(self, snapshot: Snapshot) -> Finding:
        """One answer against the batch solution over its own evidence."""
        return self.examine_alike([snapshot])[0]

    def examine_alike(self, snapshots: Sequence[Snapshot], hints: Sequence[Snapshot] = ()) -> list[Finding]:
        """Answers that have equal evidence."""
        evidence = snapshots[0].evidence
        entry = self._entry(evidence, [*hints, *snapshots])
        findings = self._compare(snapshots, entry.solution)
        strays = [
            s
            for s, finding in zip(snapshots, findings, strict=True)
            if not (finding.compared and finding.near)
        ]
        if strays and entry.second_starts < _SECOND_STARTS:
            # The answers may have found a better minimum than the audit did.
            entry.second_starts += 1
            first, entry.solution = entry.solution, self._plain(evidence, strays, entry.solution)
            if entry.solution is not first:
                findings = self._compare(snapshots, entry.solution)
        faults = faults_of(evidence, self.logs(lasts_of(evidence)))
        for finding in findings:
            finding.faults[:0] = faults
        return findings

    def rejections(self, evidence: Evidence, solution: Solution | None) -> Rejected:
        return rejected_in(evidence, self.logs(lasts_of(evidence)), self._false, solution)

    def _compare(self, snapshots: Sequence[Snapshot], solution: Solution | None) -> list[Finding]:
        if solution is None:
            return [Finding(snapshot.robot, compared=False) for snapshot in snapshots]
        return [compare(snapshot, solution, self._truth) for snapshot in snapshots]

    def _entry(self, evidence: Evidence, hints: Sequence[Snapshot]) -> _Solved:
        key = digest_of(evidence)
        entry = self._solved.pop(key, None)
        if entry is None:
            self._make_room()
            self._say(f"solving {count_of(evidence):,} measurements in one batch")
            entry = _Solved(self._plain(evidence, (), None))
        self._solved[key] = entry
        return entry

    def _make_room(self) -> None:
        def variables() -> int:
            return sum(len(e.solution.state) for e in self._solved.values() if e.solution)

        while len(self._solved) >= _CACHED_SOLUTIONS or variables() > _CACHED_VARIABLES:
            del self._solved[next(iter(self._solved))]

    def _plain(self, evidence: Evidence, hints: Sequence[Snapshot], best: Solution | None) -> Solution | None:
        problem = whole_problem(list(self.logs(lasts_of(evidence)).values()), evidence)
        try:
            solution = solve_problem(problem, hints)
        except UnsolvableError:
            return best
        if not solution.last_step_m <= _SOLVED_M:
            return best
        return solution if best is None else better_of(best, solution)


def _by_robot(names: Sequence[tuple[int, int]]) -> dict[int, np.ndarray]:
    pairs = np.unique(np.array(names, dtype=np.int64).reshape(-1, 2), axis=0)
    return {int(robot): pairs[pairs[:, 0] == robot, 1] for robot in np.unique(pairs[:, 0])}
