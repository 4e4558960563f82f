"""Solves each evidence once, by the method that suits its size, and compares answers with the result."""

import time
from collections import defaultdict
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from dataclasses import dataclass, replace
from functools import partial
from itertools import islice, starmap
from typing import TypeVar

import numpy as np

from driftmap.audit.batch import better_of, solve_logs
from driftmap.audit.checks.compare import Finding, TrueValues, compare
from driftmap.audit.checks.protection import Protection
from driftmap.audit.checks.sameness import same_belief
from driftmap.audit.evidence import count_of, digest_of, false_redirects, faults_of, lasts_of, redirected
from driftmap.audit.observed import Answer, Filed, Logs, Paths, Repeat, Truths
from driftmap.audit.rotations import overlooked, rotations_of, tags_of, with_rotations
from driftmap.audit.solving.calibration import Gaps, Loads, errors_of, loads_of
from driftmap.audit.solving.normal import UnsolvableError
from driftmap.audit.solving.problem import MINE, UNKNOWN, pooled, pose_named, used_of
from driftmap.audit.solving.solution import SOLVED_M, Solution
from driftmap.audit.streamed.abstract import abstracts, body_of, frames_in, pose_ids_in, whole
from driftmap.audit.streamed.condense import own_problem
from driftmap.audit.streamed.desk import Desk
from driftmap.audit.streamed.desks import Desks, LocalDesks, ask
from driftmap.audit.streamed.plan import Wanted, named_by_links
from driftmap.audit.streamed.requests import Dating, Locating, Outlining, Repeating
from driftmap.audit.streamed.solution import StreamedSolution
from driftmap.audit.streamed.solver import Streamer
from driftmap.audit.suspects import Suspects, suspects_in
from driftmap.audit.tables import ANCHORS, BULK, OUTLINED, SIGHTINGS, TO_PEERS, Kind, Log, Table, read_log
from driftmap.model.answers import Snapshot
from driftmap.model.arrays import Ints
from driftmap.model.beliefs import Evidence
from driftmap.model.source import Truth, truth_about
from driftmap.system.cores import in_parallel

_CACHED_VARIABLES = 200_000  # Older solutions are forgotten beyond this many, or
_CACHED_SOLUTIONS = 64  # beyond this many solutions.
_SECOND_STARTS = 2  # How often one evidence is solved again, from answers that disagree with its solution.
_PLAIN_WORK = 15  # What a measurement costs in the plain solve, on one core, against a streamed one on many.
_WORTH_FORKING = 100_000  # Estimates in all the answers at hand.
_KEPT_PRIORS = 1000  # A streamed solve keeps the poses of so many, for protection levels.
_FEWEST_GAPS, _MOST_GAPS = 3, 40
_NO_IDS = np.empty(0, dtype=np.int64)

T = TypeVar("T")


@dataclass(frozen=True)
class Limits:
    """Where one method gives way to the next."""

    plain_measurements: int = 800_000  # Larger evidence is streamed.
    direct_work: float = 2e8  # Beyond it, at most 20,000 closures, a streamed solve iterates on them.
    # It then has only bounds on covariances. It solves for this many to see their slack, or for all those
    # that they leave in doubt, for about this long.
    sampled_covariances: int = 64
    proving_s: float = 300.0
    # Unsettled answers need a solve each. None is begun after they have taken this long in all.
    unsettled_s: float = 300.0

    def is_large(self, lasts: Mapping[int, int]) -> bool:
        return sum(last + 1 for last in lasts.values()) > self.plain_measurements


@dataclass
class _Solved:
    solution: Solution | None
    second_starts: int = 0
    wanted: Wanted | None = None  # Of a streamed solve.


class Auditor:
    """Keep one for a run. `logs` may grow between calls, but what it has given must not change."""

    def __init__(
        self,
        logs: Logs,
        truth: Truth | Truths | None = None,
        progress: Callable[[str], None] | None = None,
        workers: int = 1,
        limits: Limits | None = None,
        desks: Desks | None = None,
        unlogged: Mapping[int, int] | None = None,
        renamed: Mapping[int, int] | None = None,
        paths: Paths | None = None,
    ) -> None:
        """Large evidence goes to `desks`: by default, `workers` of them on this machine.

        `unlogged` and `paths` are as in `Observations`. `renamed` has the old id of each drive that was given
        a new one.
        """
        self._paths = paths or (lambda _: None)
        self._unlogged, self._renamed = unlogged or {}, {} if renamed is None else renamed
        self._read, self._workers, self.limits = logs, workers, limits or Limits()
        self._say = progress or (lambda _: None)
        self.truths: Truths = (
            truth if callable(truth) else lambda robots: truth and truth_about(truth, robots)
        )
        self._desks = desks or LocalDesks(Desk(logs, self.truths), workers)
        self._truth = TrueValues(truth) if isinstance(truth, Truth) else None
        self._false = None if truth is None else {} if callable(truth) else _by_robot(truth.false)
        self._logs: dict[int, Log] = {}
        self._outlined: set[int] = set()
        self._extra_poses: set[tuple[int, int]] = set()
        self._solved: dict[bytes, _Solved] = {}
        self._spent_s = 0.0

    @property
    def has_truth(self) -> bool:
        return self._false is not None

    def while_there_is_time(self, jobs: Iterable[T]) -> Iterator[T]:
        """The jobs, until the caller has spent the limit for unsettled answers on these and earlier ones."""
        for job in jobs:
            if self._spent_s >= self.limits.unsettled_s:
                return
            began_s = time.monotonic()
            yield job
            self._spent_s += time.monotonic() - began_s

    def work_of(self, evidence: Evidence) -> int:
        """What a solve costs, in streamed measurements: a budget in these doesn't depend on the machine."""
        return count_of(evidence) * (1 if self.streams(evidence) else _PLAIN_WORK)

    def logs(self, lasts: Mapping[int, int]) -> dict[int, Log]:
        """Each robot's log, to that `seq` or further if it goes that far. Large ones are only outlines."""
        short = [r for r, last in lasts.items() if r not in self._logs or len(self._logs[r]) <= last]
        if short:
            # Reading ahead keeps the cost linear when a run is examined again and again.
            counts = {robot: max(lasts[robot] + 1, 2 * len(self._logs.get(robot, ()))) for robot in short}
            if self._outlined or self.limits.is_large(lasts):
                self._outline(counts)
            else:
                self._logs.update({r: read_log(r, self._read(r), count) for r, count in counts.items()})
        return {robot: self._logs[robot] for robot in lasts}

    def _outline(self, counts: Mapping[int, int]) -> None:
        """Of a robot's poses, an outline has only those that closures name."""
        self._say(f"reading {len(counts)} logs")
        for found in ask(self._desks, (Outlining(robot, count) for robot, count in counts.items())):
            self._logs[found.log.robot] = found.log
            if self._false is not None and found.false is not None:
                self._false[found.log.robot] = found.false
        self._outlined.update(counts)
        tables = (log.tables.get(kind) for log in self._logs.values() for kind in TO_PEERS)
        named, robots = named_by_links(list(filter(None, tables))), sorted(self._outlined)
        dates = ask(self._desks, (Dating(robot, named.get(robot, _NO_IDS)) for robot in robots))
        for robot, (ids, seqs) in zip(robots, dates, strict=True):
            self._logs[robot] = replace(self._logs[robot], pose_ids=ids, pose_seqs=seqs)

    def parsed(self, answers: Sequence[Answer], to_solve: bool = True) -> Iterator[tuple[Answer, Snapshot]]:
        """The answers that were given, each with its snapshot, or in a large run with its `Abstract`."""
        given = [answer for answer in answers if answer.body is not None]
        if not (self._outlined and given) or isinstance(given[0].body, Snapshot):
            return ((answer, snapshot) for answer in given if (snapshot := answer.snapshot()))
        self._say(f"reading {len(given)} answers")
        return zip(given, abstracts(self._desks, given, to_solve), strict=True)

    def differences(self, repeats: Sequence[Repeat]) -> list[str | None]:
        """For each, whose two answers were both given, the first difference between them."""
        if self._outlined and all(isinstance(repeat.before.body, Filed) for repeat in repeats):
            return ask(
                self._desks, (Repeating(r.before.robot, body_of(r.before), body_of(r.after)) for r in repeats)
            )
        return differences_in(repeats)

    def keep(self, poses: Iterable[tuple[int, int]]) -> None:
        """Streamed solves keep only poses that answers give, and from now on these (robot, id) too."""
        self._extra_poses.update(poses)

    def solution(self, snapshot: Snapshot, hints: Sequence[Snapshot] = ()) -> Solution | None:
        """Over the snapshot's evidence; None if the solve fails."""
        return self._entry([snapshot], hints).solution

    def examine(self, snapshot: Snapshot) -> Finding:
        """One answer against the batch solution over its own evidence."""
        return self.examine_alike([snapshot])[0]

    def examine_alike(
        self, snapshots: Sequence[Snapshot], hints: Sequence[Snapshot] = (), final: bool = False
    ) -> list[Finding]:
        """Answers that have equal evidence. `hints` are other answers, for a streamed solve to start from.

        If these are the robots' `final` answers, later abstracts come with their distance from this solution.
        """
        evidence, entry = snapshots[0].evidence, self._entry(snapshots, hints)
        if isinstance(entry.solution, StreamedSolution):
            self._say(f"comparing {len(snapshots)} answers")
            findings = entry.solution.examine(
                snapshots, self.limits.sampled_covariances, self.limits.proving_s, final, self._say
            )
        elif self.streams(evidence):
            findings = self._compare(snapshots, None)
        else:
            findings = self._examine_plainly(list(map(whole, snapshots)), entry)
            if (solution := entry.solution) and solution.errors is None and any(x.is_wide for x in findings):
                self.calibrate(evidence, solution)
                findings = self._compare(list(map(whole, snapshots)), solution)
        faults = faults_of(evidence, logs := self.logs(lasts_of(evidence)), self._unlogged)
        redirecting = self.logs(dict(sorted(evidence.redirected[:, :2].tolist())))
        faults += false_redirects(evidence, redirecting, self._renamed)
        for snapshot, finding in zip(snapshots, findings, strict=True):
            finding.faults[:0] = faults + overlooked(snapshot, logs, self._read)
        return findings

    def _examine_plainly(self, snapshots: Sequence[Snapshot], entry: _Solved) -> list[Finding]:
        findings = self._compare(snapshots, entry.solution)
        strays = [s for s, f in zip(snapshots, findings, strict=True) if not (f.compared and f.near)]
        if not strays or entry.second_starts >= _SECOND_STARTS:
            return findings
        # The answers may have found a better minimum than the audit did. Between the poses that a snapshot
        # gives, the others may have minima of their own.
        entry.second_starts += 1
        strays = [replace(s, poses=self._paths(s.robot) or s.poses) for s in strays]
        first, entry.solution = entry.solution, self._plain(snapshots[0].evidence, strays, entry.solution)
        return findings if entry.solution is first else self._compare(snapshots, entry.solution)

    def calibrate(self, evidence: Evidence, solution: Solution) -> None:
        """Finds the `errors` of the evidence's plain solution."""
        variables = solution.variables

        def loads(log: Log) -> tuple[Ints, Loads]:
            own = own_problem(log, evidence, solution.centre, _NO_IDS)
            poses = variables.poses(log.robot, own.variables.pose_ids[log.robot])
            at = np.r_[MINE, poses, variables.landmarks(own.variables.landmark_ids)]
            return solution.triangle.columns[at].ravel(), loads_of(own, solution.state[at])

        robots, gaps = map(loads, logs := self.whole_logs(evidence)), _gaps(logs, evidence, solution)
        solution.errors, solution.explained = errors_of(solution.triangle, robots, solution.fit, gaps)

    def suspects(self, evidence: Evidence, solution: Solution) -> Suspects:
        """`solution` is the evidence's."""
        false = self._false or {}
        if not isinstance(solution, StreamedSolution):
            return suspects_in(self.whole_logs(evidence), (*OUTLINED, *BULK), evidence, false)
        outlined = suspects_in(self._logs_of(evidence).values(), OUTLINED, evidence, false)
        return Suspects.joined([outlined, solution.suspects])

    def anchors(self, evidence: Evidence) -> dict[Kind, Table]:
        """The priors and surveys that it uses."""
        used = [used_of(log.outline(), evidence) for log in self.logs(lasts_of(evidence)).values()]
        return pooled([{kind: some[kind] for kind in ANCHORS if kind in some} for some in used])

    def has_rotations(self, surveys: Table) -> bool:
        return bool(rotations_of(surveys, self._read))

    def tags_of_rotations(self, evidence: Evidence) -> Ints:
        return tags_of(evidence, self._read)

    def protection(self, evidence: Evidence, solution: Solution) -> Protection:
        """Against those, and the steps that it calls doubtful. A streamed solve has eliminated any step."""
        doubtful, is_streamed = evidence.doubtful, self.streams(evidence)
        logs = self.whole_logs(evidence) if len(doubtful) and not is_streamed else []
        steps = [
            {Kind.ODOMETRY: table.where(np.isin(table.seq, doubtful[doubtful[:, 0] == log.robot, 1]))}
            for log in logs
            if (table := used_of(log, evidence).get(Kind.ODOMETRY))
        ]
        turned = self._logs_of(evidence).values() if len(evidence.rotations) else ()
        steps += [{Kind.ROTATION: log.tables[Kind.ROTATION]} for log in turned if Kind.ROTATION in log.tables]
        protection = Protection(solution, self.anchors(evidence) | pooled(steps))
        protection.has_all &= not (is_streamed and len(doubtful))
        return protection

    def solved_plainly(self, evidence: Evidence) -> Solution | None:
        """For evidence that no answer has. None if it is too large for that, or its solve fails."""
        solution = None if self.streams(evidence) else self._plain(evidence, (), None)
        return solution if solution and solution.last_step_m <= SOLVED_M else None

    def streams(self, evidence: Evidence) -> bool:
        return count_of(evidence) > self.limits.plain_measurements

    def has_solved(self, evidence: Evidence) -> bool:
        return digest_of(evidence) in self._solved

    def true_values(self, solution: Solution) -> TrueValues | None:
        """With at least its poses. A large run's are made at the desks, since each robot's take a while."""
        if self._truth is not None:
            return self._truth
        ids = solution.variables.pose_ids
        if not (known := self.truths([] if self._outlined else list(ids))):
            return None
        if self._outlined:
            paths = zip(ids, ask(self._desks, starmap(Locating, ids.items())), strict=True)
            known = Truth(known.landmarks, {r: x for r, x in paths if x}, second_places=known.second_places)
        return TrueValues(known)

    def _compare(self, snapshots: Sequence[Snapshot], solution: Solution | None) -> list[Finding]:
        if solution is None:
            return [Finding(snapshot.robot, compared=False) for snapshot in snapshots]
        one = partial(compare, solution=solution, truth=self.true_values(solution))
        many = sum(len(s.landmarks.ids) + len(s.poses.ids) for s in snapshots) > _WORTH_FORKING
        # The first comparison computes the marginals, which the workers then inherit.
        return [one(snapshots[0]), *in_parallel(one, snapshots[1:], self._workers if many else 1)]

    def _entry(self, snapshots: Sequence[Snapshot], hints: Sequence[Snapshot]) -> _Solved:
        evidence = snapshots[0].evidence
        key = digest_of(evidence)
        entry = self._solved.pop(key, None)
        if self._lacks_a_log_for(evidence):
            entry = _Solved(None, _SECOND_STARTS)
        elif self.streams(evidence):
            if not (entry and entry.wanted and entry.wanted.covers(_wanted(snapshots, self._extra_poses))):
                # The desks hold one solve at a time.
                entry, self._solved = None, {k: e for k, e in self._solved.items() if e.wanted is None}
                entry = self._streamed([*hints, *snapshots])
        elif entry is None:
            self._make_room()
            self._say(f"solving {count_of(evidence):,} measurements in one batch")
            entry = _Solved(self._plain(evidence, (), None))
        self._solved[key] = entry
        return entry

    def _lacks_a_log_for(self, evidence: Evidence) -> bool:
        lasts = lasts_of(evidence) if self._unlogged else {}
        logs = self.logs({robot: lasts[robot] for robot in self._unlogged.keys() & lasts.keys()})
        return any(len(log) <= lasts[robot] for robot, log in logs.items())

    def _make_room(self) -> None:
        plain = [(key, e.solution) for key, e in self._solved.items() if e.wanted is None]
        while len(plain) >= _CACHED_SOLUTIONS or sum(len(s.state) for _, s in plain if s) > _CACHED_VARIABLES:
            del self._solved[plain.pop(0)[0]]

    def whole_logs(self, evidence: Evidence) -> list[Log]:
        lasts = lasts_of(evidence)
        whole = {x: read_log(x, self._read(x), lasts[x] + 1) for x in self._outlined & lasts.keys()}
        return [*self._logs_of(evidence, whole).values()]

    def _logs_of(self, evidence: Evidence, whole: Mapping[int, Log] | None = None) -> dict[int, Log]:
        logs = {**self.logs(lasts_of(evidence)), **(whole or {})}
        return with_rotations({x: redirected(log, evidence) for x, log in logs.items()}, evidence, self._read)

    def _plain(self, evidence: Evidence, hints: Sequence[Snapshot], best: Solution | None) -> Solution | None:
        try:
            solution = solve_logs(self.whole_logs(evidence), evidence, hints)
        except UnsolvableError:
            return best
        return solution if best is None else better_of(best, solution)

    def _streamed(self, hints: Sequence[Snapshot]) -> _Solved:
        streamer = Streamer(self._desks, self._say, self.limits.direct_work)
        priors = self.anchors(hints[-1].evidence).get(Kind.PRIOR)
        held = zip(priors.robot.tolist(), priors.target.tolist(), strict=True) if priors else ()
        wanted = _wanted(hints, [*self._extra_poses, *islice(held, _KEPT_PRIORS)])
        try:
            return _Solved(streamer.solve(self._logs_of(hints[-1].evidence), hints, wanted), wanted=wanted)
        except UnsolvableError:
            return _Solved(None, wanted=wanted)


def _gaps(logs: Sequence[Log], evidence: Evidence, solution: Solution) -> Gaps | None:
    """Of some tags in the mine's frame. None if they are so few that they may have moved in any pattern."""
    named, dim = replace(evidence, anonymous=evidence.anonymous[:0]), solution.group.dim
    uses = ((used_of(x, named), used_of(x, evidence)) for x in logs if x.robot in evidence.anonymous[:, 0])
    ids = [
        np.column_stack([x[kind].target, y[kind].target]) for x, y in uses for kind in SIGHTINGS if kind in x
    ]
    pairs = np.unique(np.vstack([np.empty((0, 2), np.int64), *(x[x[:, 1] < 0] for x in ids)]), axis=0)
    pairs = solution.variables.landmarks(pairs[:: 1 + len(pairs) // _MOST_GAPS].ravel()).reshape(-1, 2)
    pairs = pairs[(pairs != UNKNOWN).all(axis=1)]
    pairs = pairs[solution.ties.tied(pairs.ravel(), MINE).reshape(-1, 2).all(axis=1)]
    if len(np.unique(pairs[:, 0])) < _FEWEST_GAPS:
        return None
    columns = solution.triangle.columns[pairs, :dim].mT.reshape(-1, 2)
    return Gaps(columns, np.diff(solution.state[pairs, :dim], axis=1).ravel())


def differences_in(repeats: Sequence[Repeat]) -> list[str | None]:
    pairs = ((repeat.before.snapshot(), repeat.after.snapshot()) for repeat in repeats)
    return [same_belief(before, after) if before and after else None for before, after in pairs]


def _wanted(snapshots: Sequence[Snapshot], more: Iterable[tuple[int, int]]) -> Wanted:
    """The poses that the answers give or take as origins, and `more`."""
    frames = {frame for snapshot in snapshots for frame in frames_in(snapshot)}
    shared, named = frozenset((*more, *filter(None, map(pose_named, frames)))), defaultdict(list)
    for robot, pose in shared:
        named[robot].append(np.array([pose]))
    for snapshot in snapshots:
        named[snapshot.robot].append(pose_ids_in(snapshot))
    return Wanted({robot: np.unique(np.concatenate(ids)) for robot, ids in named.items()}, shared)


def _by_robot(names: Sequence[tuple[int, int]]) -> dict[int, np.ndarray]:
    pairs = np.unique(np.array(names, dtype=np.int64).reshape(-1, 2), axis=0)
    return {int(robot): pairs[pairs[:, 0] == robot, 1] for robot in np.unique(pairs[:, 0])}
