"""A desk does all of a large audit's work that grows with one robot's log or answers, for a few robots."""

from dataclasses import replace

import numpy as np

from driftmap.audit.checks.compare import Finding, TrueValues, compare, distances
from driftmap.audit.checks.sameness import read_back, same_belief
from driftmap.audit.evidence import digest_of, rows_of, with_newest_rejections
from driftmap.audit.observed import Logs, Shelf, Truths
from driftmap.audit.solving.problem import Variables, pose_named, poses_in
from driftmap.audit.solving.solution import Optimum
from driftmap.audit.solving.start import hinted_values
from driftmap.audit.streamed import requests as asked
from driftmap.audit.streamed.condense import Columns, Condensed, Sketch, condense, own_problem, sketch
from driftmap.audit.streamed.excerpt import excerpt_of
from driftmap.audit.suspects import Suspects, suspects_in
from driftmap.audit.tables import BULK, Log, read_log
from driftmap.geometry import GROUPS
from driftmap.model.answers import Snapshot
from driftmap.model.arrays import Floats, Ints

_HELD_MEASUREMENTS = 5_000_000  # About 500 MB. Logs beyond that are read again for each step.
_NO_IDS = np.empty(0, dtype=np.int64)


class Desk:
    def __init__(
        self, logs: Logs, truths: Truths, shelf: Shelf | None = None, stored: Logs = lambda _: ()
    ) -> None:
        """`logs` are what the robots were sent, and `stored` what their disks hold."""
        self._read, self._truths, self._shelf, self._stored = logs, truths, shelf, stored
        self._logs: dict[int, Log] = {}
        self._dates: dict[int, tuple[Ints, Ints]] = {}
        self._false: dict[int, Ints] = {}
        self._answers: dict[int, tuple[asked.Body, Snapshot]] = {}  # The last of each robot's to be solved.
        self._columns: dict[int, Columns] = {}
        self._overview: asked.Overview | None = None
        self._optima: dict[int, Optimum] = {}

    def handle(self, request: asked.AnyRequest) -> object:
        robot = request.robot
        match request:
            case asked.Outlining():
                return self._outline(robot, request.count)
            case asked.ReadingBack():
                self._log(robot, request.acknowledged + 1)  # It is wanted next, and the asker is busy now.
                return read_back(robot, self._read(robot), self._stored(robot), request.acknowledged)
            case asked.Dating():
                ids, seqs = self._dates[robot]
                return ids[named := np.isin(ids, request.poses)], seqs[named]
            case asked.Locating():
                path = truth.poses.get(robot, {}) if (truth := self._truths([robot])) else {}
                return {pose: path[pose] for pose in request.poses.tolist() if pose in path}
            case asked.Summarising():
                return self._summary(request)
            case asked.Repeating():
                return same_belief(self._parsed(robot, request.before), self._parsed(robot, request.after))
            case asked.Sketching():
                return self._sketch(request)
            case asked.Hinting():
                return self._hint(request)
            case asked.Condensing():
                return self._condense(request)
            case asked.Pushing():
                return self._columns[robot].push(request.rows, request.forces)
            case asked.Pulling():
                return self._columns[robot].pull(request.pushed, request.moves, request.rows)
            case asked.Rooting():
                return self._columns[robot].roots(request.rows)
            case asked.Overview():
                self._overview = request
                return None
            case asked.Comparing():
                return self._compare(request)

    def _log(self, robot: int, count: int) -> Log:
        if robot in self._logs and len(self._logs[robot]) >= count:
            return self._logs[robot]
        self._logs.pop(robot, None)
        log = read_log(robot, self._read(robot), count)
        if len(log) + sum(map(len, self._logs.values())) <= _HELD_MEASUREMENTS:
            self._logs[robot] = log
        return log

    def _outline(self, robot: int, count: int) -> asked.Outlined:
        log, truth = self._log(robot, count), self._truths([robot])
        self._dates[robot] = log.pose_ids, log.pose_seqs
        if truth is not None:
            self._false[robot] = np.unique(np.array([n for r, n in truth.false if r == robot], np.int64))
        outline = replace(log.outline(), pose_ids=_NO_IDS, pose_seqs=_NO_IDS)
        return asked.Outlined(outline, self._false.get(robot))

    def _sketch(self, request: asked.Sketching) -> tuple[Sketch, Suspects]:
        robot, evidence = request.robot, request.evidence
        log = self._log(robot, int(evidence.included[robot].max()) + 1)
        problem = own_problem(log, evidence, request.centre, request.closed)
        found = sketch(problem, request.wanted, poses_in(log, evidence))
        return found, suspects_in([log], BULK, evidence, self._false).made_from(found.kept)

    def _parsed(self, robot: int, body: asked.Body) -> Snapshot:
        if robot in self._answers and self._answers[robot][0] == body:
            return self._answers[robot][1]
        if isinstance(body, bytes):
            return Snapshot.from_json(body)
        if self._shelf is None:
            raise FileNotFoundError(f"robot {robot}'s answer {body} is not filed here")
        return Snapshot.from_json(self._shelf(robot, body))

    def _summary(self, request: asked.Summarising) -> asked.Summary:
        snapshot, optimum = self._parsed(request.robot, request.body), self._optima.get(request.robot)
        evidence = snapshot.evidence if request.to_solve else with_newest_rejections(snapshot.evidence)
        if request.to_solve and isinstance(request.body, int):
            self._answers[request.robot] = request.body, snapshot
        return asked.Summary(
            snapshot.peer_age_s,
            snapshot.noise_scale,
            digest_of(snapshot.evidence),
            rows_of(evidence),
            evidence.rejected,
            evidence.anonymous,
            evidence.redirected,
            evidence.rotations,
            sorted({*snapshot.landmarks.frames, *snapshot.poses.frames}),
            snapshot.poses.ids if request.to_solve else _NO_IDS,
            None if optimum is None or request.to_solve else distances(snapshot, optimum),
        )

    def _hint(self, request: asked.Hinting) -> Floats:
        robot, group = request.robot, GROUPS[len(request.centre)]
        poses, variables = self._parsed(robot, request.body).poses, Variables({robot: request.kept}, _NO_IDS)
        state = np.full((len(variables), group.size), np.nan)
        found = variables.poses(robot, poses.ids)
        hinted_values(state, poses, found, group.size, request.frames, request.centre)
        return state[1:]

    def _condense(self, request: asked.Condensing) -> Condensed:
        self._columns.pop(request.robot, None)
        log = self._log(request.robot, int(request.evidence.included[request.robot].max()) + 1)
        problem = own_problem(log, request.evidence, request.centre, request.kept)
        part, self._columns[request.robot] = condense(
            problem, request.kept, request.values, request.free, request.shared, request.with_loads
        )
        return part

    def _compare(self, request: asked.Comparing) -> Finding:
        assert self._overview is not None
        robot, snapshot = request.robot, self._parsed(request.robot, request.body)
        excerpt = excerpt_of(self._overview, request, self._columns.get(robot))
        origins = filter(None, map(pose_named, {*snapshot.landmarks.frames, *snapshot.poses.frames}))
        owners = {owner for owner, _ in origins} & excerpt.variables.pose_ids.keys()
        truth = self._truths(sorted({robot, *owners}))
        finding = compare(snapshot, excerpt, None if truth is None else TrueValues(truth))
        for _, rows in finding.doubts:
            rows[:, 1:] = excerpt.numbers[rows[:, 1:].astype(np.int64)]
        if request.final:
            self._optima[robot] = excerpt.optimum()
        return finding.thinned()
