"""One fault schedule on one small mine, with the promises checked all the way through.

A trial has three acts: the shift, with faults and spot checks; the settling, once every fault is repaired;
and a replay and a restart, which must change nothing.
"""

import itertools
import random
import traceback
from collections.abc import Sequence
from dataclasses import dataclass
from functools import cache, partial
from itertools import islice

import numpy as np

from driftmap.audit import promises
from driftmap.audit.auditor import Auditor
from driftmap.audit.checks.compare import Finding
from driftmap.audit.checks.queries import examine_queries
from driftmap.audit.evidence import lasts_of
from driftmap.audit.observed import Answer, Repeat
from driftmap.audit.promises import Verdict
from driftmap.audit.report import SETTLE_LIMIT_S
from driftmap.engines.base import EngineFactory
from driftmap.model.answers import Snapshot
from driftmap.model.beliefs import SNAPSHOT_POSE_STEP
from driftmap.model.measurements import Odometry
from driftmap.model.ranges import merged, size_of
from driftmap.robot.errors import Refusal
from driftmap.virtual.fleet import CALM_S, VirtualFleet
from driftmap.virtual.questions import ask, ask_all, planner_queries, read_back_of
from driftmap.virtual.schedule import RETRY_S, Episode, schedule_for
from driftmap.virtual.traps import TrapDisk
from driftmap.virtual.worlds import world_for

OVERTIME_S = 8.0  # Faults go on this long after the measurements, to hit a fleet that is settling or settled.
GAP = 409
CHECKS = {1: "saved", 2: "repeats", 3: "error_bars", 4: "converges", 5: "cut_off"}


@dataclass(frozen=True)
class Violation:
    check: str  # One of `CHECKS`, or "counted_twice", "settles" or "exception".
    at_s: float
    detail: str


@dataclass(frozen=True)
class Outcome:
    seed: int
    world: str
    episodes: list[Episode]
    violation: Violation | None  # The first.
    examined: int  # Answers compared with a batch solution.
    unchecked: int  # Verdicts that the audit could not reach.
    settle_s: float | None  # From the last repair until it rightly called itself settled, if it did.


class _ViolatedError(Exception):
    pass


# What a disk has lost would have moved its last poses: as many as a piece has, where no tags hold them.
_SWAYED_POSES = 400


class _Auditor(Auditor):
    """Knows that a robot can't give poses that went with its disk, though peers hand back its messages."""

    def __init__(self, fleet: VirtualFleet) -> None:
        super().__init__(cache(lambda robot: list(fleet.source.measurements(robot))))
        self._fleet = fleet

    def examine_alike(
        self, snapshots: Sequence[Snapshot], hints: Sequence[Snapshot] = (), final: bool = False
    ) -> list[Finding]:
        findings = super().examine_alike(snapshots, hints, final)
        for snapshot, finding in zip(snapshots, findings, strict=True):
            on_disk = self._fleet.status(snapshot.robot).acknowledged
            if lasts_of(snapshot.evidence).get(snapshot.robot, -1) <= on_disk:
                continue
            held = islice(self._fleet.source.measurements(snapshot.robot), on_disk + 1)
            owed = sum(isinstance(m, Odometry) for m in held) - _SWAYED_POSES
            if len(snapshot.poses.ids) >= owed // SNAPSHOT_POSE_STEP:
                finding.faults = [f for f in finding.faults if not f.startswith("gives fewer than")]
        return findings


class Trial:
    """With `episodes`, they stand in for the seed's own; the mine and the spot checks stay the seed's."""

    def __init__(
        self, seed: int, engine: str | EngineFactory, episodes: Sequence[Episode] | None = None
    ) -> None:
        self.seed = seed
        self.world, source = world_for(seed)
        self._horizon_s = source.duration_s + OVERTIME_S
        planned = schedule_for(seed, source.robots, self._horizon_s)
        self.episodes = planned if episodes is None else list(episodes)
        self.fleet = VirtualFleet(source, engine, seed, TrapDisk, feed_s=RETRY_S)
        self.auditor = _Auditor(self.fleet)
        self._examined = self._unchecked = 0
        self._settle_s: float | None = None
        for episode in self.episodes:
            episode.plan(self.fleet)
        # Just after a repair, while old and new messages mix, is when an answer is likeliest to be wrong.
        self._draw = random.Random(f"checks {seed}")
        for episode in planned:
            robot = self._draw.choice([episode.robot, episode.robots[-1]])
            self.fleet.at(episode.end_s + 3 * self._draw.random() ** 2, partial(self._spot_check, robot))
        for when_s in np.arange(1.0, self._horizon_s, 2.0).tolist():
            self.fleet.at(when_s, self._count_check)

    def run(self) -> Outcome:
        violation = None
        try:
            self.fleet.run_until(self._horizon_s)
            self.fleet.run_shift()
            self._repeat(self._settle())
        except _ViolatedError as error:
            violation = error.args[0]
        except Exception as error:
            lost = isinstance(error, Refusal) and error.status == GAP  # The feed never skips, so the log did.
            detail = str(error) if lost else "".join(traceback.format_exception(error, limit=-4)).strip()
            violation = Violation("saved" if lost else "exception", self.fleet.now_s, detail)
        figures = self._examined, self._unchecked, self._settle_s
        return Outcome(self.seed, self.world, self.episodes, violation, *figures)

    def _count_check(self) -> None:
        for robot in self.fleet.up:
            for owner, ranges in self.fleet.engine(robot).evidence().included.items():
                if size_of(ranges) != size_of(merged(ranges)):
                    self._fail("counted_twice", f"robot {robot} counts measurements of robot {owner} twice")

    def _spot_check(self, robot: int) -> None:
        if robot in self.fleet.up:
            self._require(promises.saved([read_back_of(self.fleet, robot)]))
            self._examine([ask(self.fleet, robot)])

    def _examine(self, answers: Sequence[Answer]) -> None:
        """Promises 3 and 5, which hold at every moment."""
        snapshots = [snapshot for snapshot in map(_snapshot, answers) if snapshot.evidence.included]
        findings = [self.auditor.examine(snapshot) for snapshot in snapshots]
        draw = random.Random(f"queries {self.seed} {self.fleet.now_s}")
        queries = [query for answer in answers for query in planner_queries(self.fleet, answer, draw)]
        findings += examine_queries(self.auditor, queries)
        self._examined += sum(finding.compared for finding in findings)
        self._unchecked += sum(not finding.compared for finding in findings)
        self._require(promises.error_bars(findings))
        # An age is a difference between two machines' clocks, so it is only as true as they are.
        jumped = any(episode.kind == "clock_jump" for episode in self.episodes)
        self._require(
            promises.cut_off(self.auditor, answers, {} if jumped else self.fleet.acknowledgements())
        )

    def _settle(self) -> list[Answer]:
        """Promise 4. A fleet that calls itself settled can pass at once, but fail only at the limit."""
        fleet, limit_s = self.fleet, self.fleet.now_s + SETTLE_LIMIT_S
        self._settle_s = fleet.settle(SETTLE_LIMIT_S - CALM_S)
        answers = ask_all(fleet)
        if self._settle_s is None or self._converged(answers).held is False:
            fleet.run_until(limit_s)
            answers, self._settle_s = ask_all(fleet), None
        self._require(promises.saved([read_back_of(fleet, robot) for robot in fleet.up]))
        self._examine(answers)
        self._require(self._converged(answers))
        self._require_settled("after the last fault")
        return answers

    def _converged(self, answers: Sequence[Answer]) -> Verdict:
        return promises.converged(self.auditor, answers, self.fleet.acknowledged, self.fleet.live_links())

    def _repeat(self, settled: Sequence[Answer]) -> None:
        """Promise 2. Neighbours heard the same messages in different orders, so their maps must agree."""
        fleet, by_robot = self.fleet, {answer.robot: _snapshot(answer) for answer in settled}
        for link in fleet.live_links():
            if difference := promises.same_belief(by_robot[link.a], by_robot[link.b]):
                self._fail("repeats", f"from robot {link.a} to its neighbour {link.b}, {difference}")
        fleet.replay(across_splits=False)
        fleet.run_for(1.0)
        self._require_unchanged("replay", settled)
        robot = self._draw.choice(fleet.up)
        self._draw.choice([fleet.kill, fleet.power_loss])(robot)
        fleet.restart(robot)
        self._require(promises.saved([read_back_of(fleet, robot)]))
        fleet.replay(across_splits=False)
        fleet.settle(SETTLE_LIMIT_S)
        self._require_settled(f"after robot {robot} restarted")
        self._require_unchanged(f"a restart of robot {robot}", settled)

    def _require_unchanged(self, what: str, before: Sequence[Answer]) -> None:
        pairs = zip(before, ask_all(self.fleet), strict=True)
        self._require(promises.repeatable(list(itertools.starmap(partial(Repeat, what), pairs))))

    def _require_settled(self, when: str) -> None:
        # Closures to poses that are lost for good wait for ever, and a status may say so.
        unfed = any(episode.kind.endswith("_unfed") for episode in self.episodes)
        if not unfed and self.fleet.settle(CALM_S, calm_s=0.0) is None:
            busy = min(map(self.fleet.status, self.fleet.up), key=lambda status: status.settled)
            self._fail("settles", f"30 s {when}, robot {busy.robot} is {busy.state}: {busy.reason}")

    def _require(self, verdict: Verdict) -> None:
        if verdict.held is False:
            self._fail(CHECKS[verdict.promise], verdict.detail)

    def _fail(self, check: str, detail: str) -> None:
        raise _ViolatedError(Violation(check, self.fleet.now_s, detail))


def _snapshot(answer: Answer) -> Snapshot:
    assert isinstance(answer.body, Snapshot)
    return answer.body
