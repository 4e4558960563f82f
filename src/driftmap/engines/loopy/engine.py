"""The loopy engine: when to sweep, when to speak, and what to answer."""

from collections.abc import Sequence, Set
from typing import Annotated

import msgspec
import numpy as np

from driftmap.engines.base import Outbox, Setup
from driftmap.engines.loopy.closures import REPEAT_S, ClosureEdges
from driftmap.engines.loopy.graph import DAMPING
from driftmap.engines.loopy.intake import Intake, root_of
from driftmap.engines.loopy.joint import independent, seen_from
from driftmap.engines.loopy.landmarks import LandmarkEdges
from driftmap.engines.loopy.sweep import covariances_of
from driftmap.engines.loopy.wire import Head, LeftOut, Messages, Topic
from driftmap.gaussian.factor import MINE, frame_name
from driftmap.gaussian.readings import as_points
from driftmap.geometry import GROUPS
from driftmap.model.arrays import Ints
from driftmap.model.beliefs import (
    Estimates,
    Evidence,
    Joint,
    Progress,
    Provenance,
    UnanswerableError,
    local_frame_name,
)
from driftmap.model.measurements import Measurement, PosePrior, Survey, dimension_of
from driftmap.model.messages import Change, Letter, Record
from driftmap.model.ranges import ranges_of

ROUND_S = 0.5
WINDOW = 3000  # A round sweeps this many of the newest factors, and as many older ones in rotation.
STILL_M = 1e-7
REJECTED_SIGMAS = 12.0  # Huber never lets go; this far out a factor is reported as rejected.
# Every record crosses every link, so a group shares this much of 12,500 B/s among its robots.
RECORD_BYTES_PER_S = 5000.0
LETTER_BYTES_PER_S = 8000.0  # Shared likewise; a letter crosses only the links on its route.

Damping = Annotated[float, msgspec.Meta(ge=0, lt=1)]
Period = Annotated[float, msgspec.Meta(gt=0, le=3600)]


class LoopyEngine:
    def __init__(self, setup: Setup, damping: Damping = DAMPING, round_s: Period = ROUND_S) -> None:
        self._robot, self._damping, self._round_s = setup.robot, damping, round_s
        self._intake: Intake | None = None  # Until a measurement says whether the world is 2D or 3D.
        self._landmarks, self._closures = LandmarkEdges(setup.robot), ClosureEdges(setup.robot)
        self._pending: list[Measurement] = []
        self._surveys: list[Record] = []  # Own ones, not yet published.
        self._heads: dict[int, Head] = {}
        self._left_out: dict[int, LeftOut] = {}
        self._head: Head | None = None
        self._version = 0  # Above that of every own record seen, so it counts on through restarts.
        self._news = False
        self._cursor = 0
        self._unswept = 0  # Factors to visit before the graph can be called still.
        self._unsaid = False
        self._sweep_s = self._records_s = self._letters_s = -np.inf

    def measure(self, batch: Sequence[Measurement], taken_s: float) -> None:
        if batch:
            self._pending += batch
            self._head = Head(batch[-1].seq, taken_s)

    def absorb(self, change: Change) -> None:
        for record in change.removed:
            self._landmarks.drop(record)
        for record in change.added:
            if record.topic == Topic.HEAD:
                self._heads[record.owner] = msgspec.msgpack.decode(record.body, type=Head)
            elif record.topic == Topic.LEFT_OUT:
                self._left_out[record.owner] = msgspec.msgpack.decode(record.body, type=LeftOut)
            else:
                self._landmarks.hold(record)
            if record.owner != self._robot or record.revision > self._version:
                self._news = True
            if record.owner == self._robot:
                self._version = max(self._version, record.revision)

    def read(self, letter: Letter) -> None:
        self._news |= self._closures.read(letter)

    def step(self, now_s: float, reachable: Set[int]) -> Outbox:
        outbox = Outbox()
        if now_s >= self._sweep_s:
            self._sweep_s = now_s + self._round_s
            self._take_in()
            if self._intake:
                self._sweep(self._intake)
                self._speak(self._intake, outbox, now_s, reachable)
        outbox.wake_s = self._sweep_s if self._busy() else now_s + REPEAT_S
        return outbox

    def landmarks(self) -> Estimates:
        self._take_in()
        own = [self._landmarks.own(self._intake)] if self._intake else []
        found: dict[int, tuple[str, np.ndarray, np.ndarray]] = {}
        for frame, belief in reversed(self._landmarks.by_frame(own).items()):  # The lowest frame wins.
            covariances = covariances_of(belief.precisions)
            for landmark, mean, covariance in zip(
                belief.ids.tolist(), belief.means, covariances, strict=True
            ):
                found[landmark] = frame_name(frame), mean, (covariance + covariance.T) / 2
        if not found:
            return Estimates.empty()
        ids = sorted(found)
        frames, means, spreads = zip(*(found[landmark] for landmark in ids), strict=True)
        return Estimates(np.array(ids), list(frames), np.array(means), np.array(spreads))

    def poses(self, first: int, last: int, step: int) -> Estimates:
        self._take_in()
        known = self._intake.poses if self._intake else {}
        return self._own_poses(sorted(pose for pose in known if first <= pose <= last)[::step])

    def joint(self, landmarks: Sequence[int], poses: Sequence[int], origin: int | None) -> Joint:
        every = self.landmarks()
        if missing := set(landmarks) - set(every.ids.tolist()):
            raise UnanswerableError(f"landmark {min(missing)} is not in this robot's map")
        rows = np.searchsorted(every.ids, landmarks)
        frames = [every.frames[row] for row in rows]
        marks = Estimates(every.ids[rows], frames, every.means[rows], every.covariances[rows])
        path, start = self._own_poses(poses), self._own_poses([] if origin is None else [origin])
        names = {*frames, *path.frames, *start.frames}
        if len(names) != 1 or not (landmarks or poses):
            raise UnanswerableError("a joint answer needs at least one thing, and all of them in one frame")
        if origin is None or not self._intake:
            return independent(names.pop(), marks, path)
        return seen_from(self._intake.group, local_frame_name(self._robot, origin), start, marks, path)

    def landmarks_from(self, origin: int, within_m: float) -> Estimates:
        every, start = self.landmarks(), self._own_poses([origin])
        if not len(every.ids):
            return every
        dim = every.means.shape[1]
        near = np.linalg.norm(every.means - start.means[0, :dim], axis=1) <= within_m
        ids = every.ids[near & (np.array(every.frames) == start.frames[0])]
        if not len(ids):
            return Estimates.empty()
        joint, rows = self.joint(ids.tolist(), [], origin), np.arange(len(ids))
        blocks = joint.covariance.reshape(len(ids), dim, len(ids), dim)[rows, :, rows]
        return Estimates(ids, [joint.frame] * len(ids), joint.landmark_means, blocks)

    def evidence(self) -> Evidence:
        self._take_in()
        heads = self._heads | ({self._robot: self._head} if self._head else {})
        included, rejected = {}, []
        for robot, head in sorted(heads.items()):
            mine = robot == self._robot and self._head
            out = self._own_left_out() if mine else self._left_out.get(robot, LeftOut())
            included[robot] = ranges_of(np.setdiff1d(np.arange(head.last_seq + 1), out.waiting))
            rejected += [(robot, seq) for seq in out.rejected if seq <= head.last_seq]
        return Evidence(included, np.array(rejected, dtype=np.int64).reshape(-1, 2))

    def provenance(self) -> Provenance:
        return Provenance({peer: head.taken_s for peer, head in self._heads.items() if peer != self._robot})

    def progress(self) -> Progress:
        if self._busy():
            return Progress("catching_up", "messages are still changing", {"factors_to_sweep": self._unswept})
        return Progress("settled")

    def _busy(self) -> bool:
        return bool(self._pending or (self._intake and (self._news or self._unswept or self._unsaid)))

    def _take_in(self) -> None:
        """Adds the pending measurements, and passes messages over their factors so that queries hold them."""
        if not self._intake:
            dim = next(filter(None, map(dimension_of, self._pending)), None)
            if dim is None:
                return
            self._intake = Intake(self._robot, GROUPS[dim], self._damping)
        if self._pending:
            batch, self._pending, graph = self._pending, [], self._intake.graph
            for survey in as_points(self._intake.group, [m for m in batch if isinstance(m, Survey)]):
                self._hold_survey(survey)
            start = len(graph.factors)
            self._intake.add(batch)
            for first in range(start, len(graph.factors), WINDOW):
                graph.propagate(np.arange(first, min(first + WINDOW, len(graph.factors))))
            self._news = True

    def _hold_survey(self, survey: Survey) -> None:
        root = root_of(survey)
        message = Messages(MINE, np.array([survey.landmark]), np.array([survey.value]), (root.T @ root)[None])
        body = msgspec.msgpack.encode(message.packed())
        self._surveys.append(Record(self._robot, Topic.SURVEY.value, survey.seq, survey.seq, 0, body))
        self._landmarks.hold(self._surveys[-1])

    def _sweep(self, intake: Intake) -> None:
        count = len(intake.graph.factors)
        if self._news:
            self._landmarks.deliver(intake)
            self._closures.deliver(intake)
            self._news, self._unswept, self._unsaid = False, count, True
        if self._unswept:
            rows = self._window(count)
            moving = intake.graph.propagate(rows) > STILL_M
            self._unswept = count if moving else max(0, self._unswept - WINDOW)
            self._unsaid = True

    def _window(self, count: int) -> Ints:
        older = max(0, count - WINDOW)
        start = self._cursor if self._cursor < older else 0
        self._cursor = min(start + WINDOW, older)
        return np.r_[start : self._cursor, older:count]

    def _speak(self, intake: Intake, outbox: Outbox, now_s: float, reachable: Set[int]) -> None:
        """Sends a round of each kind of message, once the last round's bytes are paid for."""
        self._version += 1
        group_size = len(reachable | {self._robot})
        if now_s >= self._letters_s:
            outbox.letters = self._closures.letters(intake, self._version, now_s, reachable)
            size = sum(len(letter.body) for letter in outbox.letters)
            self._letters_s = now_s + size * max(group_size, 4) / LETTER_BYTES_PER_S
        if now_s >= self._records_s and self._unsaid:
            outbox.records, self._unsaid = self._records(intake), False
            size = sum(len(record.body) for record in outbox.records)
            self._records_s = now_s + size * group_size / RECORD_BYTES_PER_S

    def _records(self, intake: Intake) -> list[Record]:
        bodies = {(Topic.LANDMARKS, n): body for n, body in self._landmarks.changed_bundles(intake).items()}
        if (out := self._own_left_out()) != self._left_out.get(self._robot, LeftOut()):
            bodies[Topic.LEFT_OUT, 0] = msgspec.msgpack.encode(out)
        if bodies or self._head != self._heads.get(self._robot):
            bodies[Topic.HEAD, 0] = msgspec.msgpack.encode(self._head)
        surveys, self._surveys = self._surveys, []
        return surveys + [
            Record(self._robot, topic.value, number, number, self._version, body)
            for (topic, number), body in bodies.items()
        ]

    def _own_left_out(self) -> LeftOut:
        if not self._intake:
            return LeftOut()
        factors = self._intake.graph.factors
        waiting = np.isin(factors["ends"][:, 1], self._closures.waiting(self._intake))
        rejected = factors["robust"] & (factors["sigmas"] > REJECTED_SIGMAS) & ~waiting
        return LeftOut(factors["seq"][waiting].tolist(), factors["seq"][rejected].tolist())

    def _own_poses(self, ids: Sequence[int]) -> Estimates:
        if missing := [pose for pose in ids if not self._intake or pose not in self._intake.poses]:
            raise UnanswerableError(f"robot {self._robot} has no pose {missing[0]}")
        if not ids or not self._intake:
            return Estimates.empty()
        graph, variables = self._intake.graph, np.array([self._intake.poses[pose] for pose in ids])
        frames = [frame_name(self._intake.frame)] * len(ids)
        return Estimates(
            np.array(ids), frames, graph.variables["value"][variables], graph.covariances(variables)
        )


def warm_up() -> None:
    """Loads the compiled sweep."""
    engine = LoopyEngine(Setup(0, 0, {}, lambda first, last: []))
    engine.measure([PosePrior(seq=0, t=0.0, pose=0, value=[0.0, 0.0, 0.0], sigma=[1.0, 1.0, 1.0])], 0.0)
    engine.step(0.0, set())
