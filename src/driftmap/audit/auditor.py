"""Solves each evidence once, by the method that suits its size, and compares answers with the result."""

from collections import defaultdict
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from dataclasses import dataclass, field

import numpy as np

from driftmap.audit.batch import better_of, solve_logs
from driftmap.audit.compare import Finding, TrueValues, compare
from driftmap.audit.evidence import count_of, digest_of, faults_of, lasts_of
from driftmap.audit.normal import UnsolvableError
from driftmap.audit.observed import Answer, Logs
from driftmap.audit.plan import DIRECT_WORK
from driftmap.audit.problem import pose_named
from driftmap.audit.rejections import Rejected, rejected_in
from driftmap.audit.solution import Solution
from driftmap.audit.streamed import Streamer
from driftmap.audit.tables import Log, read_log
from driftmap.cores import in_parallel
from driftmap.model.answers import Snapshot
from driftmap.model.arrays import Ints
from driftmap.model.beliefs import Evidence
from driftmap.model.source import Truth

_CACHED_VARIABLES = 200_000  # Older solutions are forgotten beyond this many, or
_CACHED_SOLUTIONS = 64  # beyond this many solutions.
_SECOND_STARTS = 2  # How often one evidence is solved again, from answers that disagree with its solution.
_PLAIN_WORK = 15  # What a measurement costs in the plain solve, on one core, against a streamed one on many.
_WORTH_FORKING = 100_000  # Estimates in all the answers at hand.
_PARSED_AT_ONCE = 512


@dataclass(frozen=True)
class Limits:
    """Where one method gives way to the next."""

    plain_measurements: int = 800_000  # Larger evidence is streamed.
    direct_work: float = DIRECT_WORK  # Beyond it, a streamed solve iterates on the closures.
    sampled_covariances: int = 64  # It then solves for this many that its upper bound leaves in doubt.


@dataclass
class _Solved:
    solution: Solution | None
    second_starts: int = 0
    kept: dict[int, Ints] = field(default_factory=dict)  # The poses that a streamed solve was asked for.


class Auditor:
    """Keep one for a run. `logs` may grow between calls, but what it has given must not change."""

    def __init__(
        self,
        logs: Logs,
        truth: Truth | None = None,
        progress: Callable[[str], None] | None = None,
        workers: int = 1,
        limits: Limits | None = None,
    ) -> None:
        self._read, self._workers, self._limits = logs, workers, limits or Limits()
        self._say = progress or (lambda _: None)
        self._truth = None if truth is None else TrueValues(truth)
        self._false = None if truth is None else _by_robot(truth.false)
        self._logs: dict[int, Log] = {}
        self._outlined: set[int] = set()
        self._extra_poses: set[tuple[int, int]] = set()
        self._solved: dict[bytes, _Solved] = {}

    def work_of(self, evidence: Evidence) -> int:
        """What a solve costs, in streamed measurements: a budget in these doesn't depend on the machine."""
        return count_of(evidence) * (1 if self._streams(evidence) else _PLAIN_WORK)

    def logs(self, lasts: Mapping[int, int]) -> dict[int, Log]:
        """Each robot's log, to that `seq` or further if it goes that far. Large ones are only outlines."""
        short = [r for r, last in lasts.items() if r not in self._logs or len(self._logs[r]) <= last]
        large = sum(last + 1 for last in lasts.values()) > self._limits.plain_measurements

        def read(robot: int) -> Log:
            # Reading ahead keeps the cost linear when a run is examined again and again.
            log = read_log(
                robot, self._read(robot), max(lasts[robot] + 1, 2 * len(self._logs.get(robot, ())))
            )
            return log.outline() if large else log

        if large and short:
            self._say(f"reading {len(short)} logs")
        self._logs.update(
            zip(short, list(in_parallel(read, short, self._workers if large else 1)), strict=True)
        )
        (self._outlined.update if large else self._outlined.difference_update)(short)
        return {robot: self._logs[robot] for robot in lasts}

    def parsed(self, answers: Sequence[Answer]) -> Iterator[tuple[Answer, Snapshot]]:
        """The answers that were given, each with its snapshot."""
        given = [answer for answer in answers if answer.body is not None]
        for first in range(0, len(given), _PARSED_AT_ONCE):
            some = given[first : first + _PARSED_AT_ONCE]
            many = self._outlined and not isinstance(some[0].body, Snapshot)
            snapshots = in_parallel(Answer.snapshot, some, self._workers if many else 1)
            yield from ((a, snapshot) for a, snapshot in zip(some, snapshots, strict=True) if snapshot)

    def keep(self, poses: Iterable[tuple[int, int]]) -> None:
        """Streamed solves keep only poses that answers give, and from now on these (robot, id) too."""
        self._extra_poses.update(poses)

    def solution(self, snapshot: Snapshot, hints: Sequence[Snapshot] = ()) -> Solution | None:
        """Over the snapshot's evidence; None if the solve fails."""
        return self._entry([snapshot], hints).solution

    def examine(self, snapshot: Snapshot) -> Finding:
        """One answer against the batch solution over its own evidence."""
        return self.examine_alike([snapshot])[0]

    def examine_alike(self, snapshots: Sequence[Snapshot], hints: Sequence[Snapshot] = ()) -> list[Finding]:
        """Answers that have equal evidence. `hints` are other answers, for a streamed solve to start from."""
        evidence, entry = snapshots[0].evidence, self._entry(snapshots, hints)
        findings = self._compare(snapshots, entry.solution)
        strays = [s for s, f in zip(snapshots, findings, strict=True) if not (f.compared and f.near)]
        if strays and entry.second_starts < _SECOND_STARTS and not self._streams(evidence):
            # The answers may have found a better minimum than the audit did.
            entry.second_starts += 1
            first, entry.solution = entry.solution, self._plain(evidence, strays, entry.solution)
            if entry.solution is not first:
                findings = self._compare(snapshots, entry.solution)
        if entry.solution and (doubts := _sample_of(findings, self._limits.sampled_covariances)):
            self._say(f"solving for {len(doubts)} exact covariances")
            entry.solution.sharpen(doubts, self._workers)
            findings = self._compare(snapshots, entry.solution)
        faults = faults_of(evidence, self.logs(lasts_of(evidence)))
        for finding in findings:
            finding.faults[:0] = faults
        return findings

    def rejections(self, evidence: Evidence, solution: Solution | None) -> Rejected:
        cheap = None if self._streams(evidence) else solution
        return rejected_in(evidence, self.logs(lasts_of(evidence)), self._false, cheap)

    def _streams(self, evidence: Evidence) -> bool:
        return count_of(evidence) > self._limits.plain_measurements

    def _compare(self, snapshots: Sequence[Snapshot], solution: Solution | None) -> list[Finding]:
        if solution is None:
            return [Finding(snapshot.robot, compared=False) for snapshot in snapshots]

        def one(snapshot: Snapshot) -> Finding:
            return compare(snapshot, solution, self._truth)

        many = sum(len(s.landmarks.ids) + len(s.poses.ids) for s in snapshots) > _WORTH_FORKING
        # The first comparison computes the marginals, which the workers then inherit.
        return [one(snapshots[0]), *in_parallel(one, snapshots[1:], self._workers if many else 1)]

    def _entry(self, snapshots: Sequence[Snapshot], hints: Sequence[Snapshot]) -> _Solved:
        evidence = snapshots[0].evidence
        key, streams = digest_of(evidence), self._streams(evidence)
        entry = self._solved.pop(key, None)
        if streams and not (entry and _covers(entry.kept, _poses_named(snapshots, self._extra_poses))):
            entry = None
            self._make_room()
            entry = self._streamed([*hints, *snapshots])
        elif entry is None:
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
        lasts = lasts_of(evidence)
        logs = [
            read_log(robot, self._read(robot), lasts[robot] + 1) if robot in self._outlined else log
            for robot, log in self.logs(lasts).items()
        ]
        try:
            solution = solve_logs(logs, evidence, hints)
        except UnsolvableError:
            return best
        return solution if best is None else better_of(best, solution)

    def _streamed(self, hints: Sequence[Snapshot]) -> _Solved:
        streamer = Streamer(self._read, self._workers, self._say, self._limits.direct_work)
        kept = _poses_named(hints, self._extra_poses)
        try:
            return _Solved(streamer.solve(self.logs(lasts_of(hints[-1].evidence)), hints, kept), kept=kept)
        except UnsolvableError:
            return _Solved(None, kept=kept)


def _poses_named(snapshots: Sequence[Snapshot], more: Iterable[tuple[int, int]]) -> dict[int, Ints]:
    """By robot, the poses that the answers give or take as origins, and `more`."""
    frames = {frame for s in snapshots for frame in {*s.landmarks.frames, *s.poses.frames}}
    named = defaultdict(list)
    for robot, pose in (*more, *filter(None, map(pose_named, frames))):
        named[robot].append(np.array([pose]))
    for snapshot in snapshots:
        named[snapshot.robot].append(snapshot.poses.ids)
    return {robot: np.unique(np.concatenate(ids)) for robot, ids in named.items()}


def _covers(kept: Mapping[int, Ints], wanted: Mapping[int, Ints]) -> bool:
    return all(np.isin(ids, kept.get(robot, ids[:0])).all() for robot, ids in wanted.items())


def _sample_of(findings: Sequence[Finding], count: int) -> list[tuple[int, int]]:
    """Variables and origins to solve for. For landmarks and for poses, half are those furthest below the
    upper bound, and half are spread evenly over the rest."""
    sample = []
    for noun in ("landmark", "pose"):
        doubts = np.concatenate([np.empty((0, 3)), *(d for f in findings for n, d in f.doubts if n == noun)])
        ordered = doubts[np.argsort(doubts[:, 0], kind="stable"), 1:].astype(np.int64)
        keys = ordered[:, 0] * 2**31 + ordered[:, 1]
        distinct = ordered[np.sort(np.unique(keys, return_index=True)[1])]
        worst, rest = distinct[: count // 4], distinct[count // 4 :]
        spread = np.unique(np.linspace(0, len(rest) - 1, min(count // 4, len(rest))).astype(np.int64))
        sample += [(variable, origin) for variable, origin in np.r_[worst, rest[spread]].tolist()]
    return sample


def _by_robot(names: Sequence[tuple[int, int]]) -> dict[int, np.ndarray]:
    pairs = np.unique(np.array(names, dtype=np.int64).reshape(-1, 2), axis=0)
    return {int(robot): pairs[pairs[:, 0] == robot, 1] for robot in np.unique(pairs[:, 0])}
