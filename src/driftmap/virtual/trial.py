"""One fault schedule on one small mine, with the promises checked all the way through.

A trial has three acts: the shift, with faults and spot checks; the settling, once every fault is repaired;
and a replay and a restart of every robot, which must change nothing.

Two things are not required. After a clock jump `peer_age_s` need only be present and not negative. A robot
whose lost disk is not fed again need not give its poses, and statuses may then say that closures are waiting.
"""

import itertools
import random
import traceback
from collections.abc import Sequence
from dataclasses import dataclass
from functools import cache, partial
from itertools import islice

from driftmap.audit import promises
from driftmap.audit.auditor import Auditor
from driftmap.audit.checks.compare import NEAR_M, Finding
from driftmap.audit.checks.queries import examine_queries
from driftmap.audit.checks.review import review
from driftmap.audit.evidence import digest_of, lasts_of
from driftmap.audit.observed import Answer, Repeat
from driftmap.audit.promises import Verdict
from driftmap.audit.report import SETTLE_LIMIT_S
from driftmap.engines.base import EngineFactory
from driftmap.engines.registry import engine_named
from driftmap.model.answers import Snapshot
from driftmap.model.beliefs import SNAPSHOT_POSE_STEP, Evidence
from driftmap.model.measurements import Odometry
from driftmap.model.ranges import merged, size_of
from driftmap.robot.errors import Refusal
from driftmap.virtual.fleet import CALM_S, VirtualFleet
from driftmap.virtual.questions import ask, ask_all, planner_queries, read_back_of
from driftmap.virtual.schedule import FORGETFUL, RETRY_S, Episode, schedule_for
from driftmap.virtual.traps import TrapDisk
from driftmap.virtual.twin import DivergedError, Watching
from driftmap.virtual.watch import Claims, Holders, custody_faults
from driftmap.virtual.worlds import World, world_for

OVERTIME_S = 8.0  # Faults go on this long after the measurements, to hit a fleet that is settling or settled.
LOOK_S, TURNS = 2.0, 4  # An unsettled robot is asked for its evidence at one look in so many.
GAP = 409
CHECKS = {1: "saved", 2: "repeats", 3: "error_bars", 4: "converges", 5: "cut_off"}


@dataclass(frozen=True)
class Case:
    """All that a trial does. Its spot checks follow from the world's seed and these episodes."""

    world: World
    episodes: list[Episode]


def case_for(seed: int) -> Case:
    world = world_for(seed)
    horizon_s = world.source().duration_s + OVERTIME_S
    return Case(world, schedule_for(seed, range(world.robots), horizon_s))


@dataclass(frozen=True)
class Violation:
    # One of `CHECKS`, or "counted_twice", "custody", "lost", "false_settled", "settles", "queries" or
    # "exception".
    check: str
    at_s: float
    detail: str


@dataclass(frozen=True)
class Outcome:
    case: Case
    episodes: list[Episode]  # Those of the case that were played.
    violation: Violation | None  # The first.
    examined: int  # Answers compared with a batch solution.
    unchecked: int  # Verdicts that the audit could not reach.
    settle_s: float | None  # From the last repair until it rightly called itself settled, if it did.

    @property
    def seed(self) -> int:
        return self.case.world.seed


class _ViolatedError(Exception):
    pass


# What a disk has lost would have moved its last poses: as many as a piece has, where no tags hold them.
_SWAYED_POSES = 400


class _Auditor(Auditor):
    """Knows that a robot can't give poses that went with its disk, though peers hand back its messages."""

    def __init__(self, fleet: VirtualFleet) -> None:
        super().__init__(cache(lambda robot: list(fleet.source.measurements(robot))), fleet.source.truth())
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
    """With `episodes`, they stand in for the case's own; the mine and the spot checks stay the case's."""

    def __init__(
        self, case: Case, engine: str | EngineFactory, episodes: Sequence[Episode] | None = None
    ) -> None:
        self.case, seed, source = case, case.world.seed, case.world.source()
        self._horizon_s = source.duration_s + OVERTIME_S
        self.episodes = case.episodes if episodes is None else list(episodes)
        self._twinned = case.episodes[-1].robot if case.episodes else 0
        self._watching = Watching(engine_named(engine) if isinstance(engine, str) else engine, self._twinned)
        self.fleet = VirtualFleet(source, self._watching, seed, TrapDisk, feed_s=RETRY_S)
        self.auditor = _Auditor(self.fleet)
        self._holders, self._claims = Holders(self.fleet), Claims(self.fleet, self.auditor)
        self._claimed: set[tuple[int, bytes]] = set()  # A robot, and evidence that it has called settled.
        self._examined = self._unchecked = 0
        self._settle_s: float | None = None
        for episode in self.episodes:
            episode.plan(self.fleet)
        # Just after a repair, while old and new messages mix, is when an answer is likeliest to be wrong.
        self._draw = random.Random(f"checks {seed}")
        for episode in case.episodes:
            robot = self._draw.choice([episode.robot, episode.robots[-1]])
            self.fleet.at(episode.end_s + 3 * self._draw.random() ** 2, partial(self._spot_check, robot))
        self.fleet.at(LOOK_S / 2, self._look)

    def run(self) -> Outcome:
        violation = None
        try:
            self.fleet.run_until(self._horizon_s)
            self.fleet.run_shift()
            self._repeat(self._settle())
        except _ViolatedError as error:
            violation = error.args[0]
        except DivergedError as error:
            violation = Violation("queries", self.fleet.now_s, f"robot {self._twinned} {error}")
        except Exception as error:
            lost = isinstance(error, Refusal) and error.status == GAP  # The feed never skips, so the log did.
            detail = str(error) if lost else "".join(traceback.format_exception(error, limit=-4)).strip()
            violation = Violation("saved" if lost else "exception", self.fleet.now_s, detail)
        figures = self._examined, self._unchecked, self._settle_s
        return Outcome(self.case, self.episodes, violation, *figures)

    def _look(self) -> None:
        """At the robots' status and evidence, which needs no batch solution unless one says "settled"."""
        fleet = self.fleet
        fleet.at(fleet.now_s + LOOK_S, self._look)
        if not self._has_played(*FORGETFUL) and (
            fault := next(custody_faults(fleet, self._watching.made), None)
        ):
            self._fail("custody", fault)
        for robot in fleet.up:
            status = fleet.status(robot)
            if not status.settled and (int(fleet.now_s / LOOK_S) + robot) % TURNS:
                continue
            evidence = fleet.engine(robot).evidence()
            self._holders.note(robot, evidence)
            for owner, ranges in evidence.included.items():
                if size_of(ranges) != size_of(merged(ranges)):
                    self._fail("counted_twice", f"robot {robot} counts measurements of robot {owner} twice")
            if status.settled and (
                truth := self._claims.lack(robot, evidence) or self._error(robot, evidence)
            ):
                self._fail("false_settled", f'robot {robot} says "settled", but {truth}')

    def _error(self, robot: int, evidence: Evidence) -> str | None:
        if not evidence.included or (claim := (robot, digest_of(evidence))) in self._claimed:
            return None
        self._claimed.add(claim)
        finding = self.auditor.examine(self.fleet.snapshot(robot))
        off = f"its {finding.worst_at} is {finding.worst_m * 1e3:.1f} mm from the batch solution"
        return off if finding.worst_m > NEAR_M else None

    def _has_played(self, *kinds: str) -> bool:
        return any(episode.kind in kinds for episode in self.episodes)

    def _spot_check(self, robot: int) -> None:
        if robot in self.fleet.up:
            self._require(promises.saved([read_back_of(self.fleet, robot)]))
            self._examine([ask(self.fleet, robot)])

    def _examine(self, answers: Sequence[Answer]) -> None:
        """Promises 3 and 5, which hold at every moment."""
        snapshots = [snapshot for snapshot in map(_snapshot, answers) if snapshot.evidence.included]
        findings = [self.auditor.examine(snapshot) for snapshot in snapshots]
        draw = random.Random(f"queries {self.case.world.seed} {self.fleet.now_s}")
        queries = [query for answer in answers for query in planner_queries(self.fleet, answer, draw)]
        findings += examine_queries(self.auditor, queries)
        self._examined += sum(finding.compared for finding in findings)
        self._unchecked += sum(not finding.compared for finding in findings)
        self._require(promises.error_bars(findings))
        # An age is a difference between two machines' clocks, so it is only as true as they are.
        jumped = self._has_played("clock_jump")
        self._require(
            promises.cut_off(self.auditor, answers, {} if jumped else self.fleet.acknowledgements())
        )

    def _settle(self) -> list[Answer]:
        """Promise 4. A fleet that calls itself settled can pass at once, or else has until the limit."""
        fleet, limit_s = self.fleet, self.fleet.now_s + SETTLE_LIMIT_S
        self._settle_s = fleet.settle(SETTLE_LIMIT_S - CALM_S)
        answers = ask_all(fleet)
        if self._settle_s is None or self._converged(answers).held is False or self._losses(answers):
            fleet.run_until(limit_s)
            answers, self._settle_s = ask_all(fleet), None
        self._require(promises.saved([read_back_of(fleet, robot) for robot in fleet.up]))
        self._examine(answers)
        self._require(self._converged(answers))
        if self._losses(answers):
            self._fail("lost", self._losses(answers)[0])
        self._require_settled("after the last fault")
        return answers

    def _converged(self, answers: Sequence[Answer]) -> Verdict:
        result = review(self.auditor, answers, self.fleet.acknowledged, self.fleet.live_links())
        disputes = [
            f"robot {f.robot} {fault}" for f in result.findings.values() for fault in f.wrong_disputes
        ]
        verdict = promises.converged_in(result)
        return promises.broken(3, disputes) if disputes and verdict.held is not False else verdict

    def _losses(self, answers: Sequence[Answer]) -> list[str]:
        return [loss for a in answers for loss in self._holders.lost(a.robot, _snapshot(a).evidence)]

    def _repeat(self, settled: Sequence[Answer]) -> None:
        """Promise 2. Neighbours heard the same messages in different orders, so their maps must agree."""
        fleet, by_robot = self.fleet, {answer.robot: _snapshot(answer) for answer in settled}
        for link in (link for link in fleet.live_links() if link.a in by_robot and link.b in by_robot):
            if difference := promises.same_belief(by_robot[link.a], by_robot[link.b]):
                self._fail("repeats", f"from robot {link.a} to its neighbour {link.b}, {difference}")
        fleet.replay(across_splits=False)
        fleet.run_for(1.0)
        self._require_unchanged("replay", settled)
        first = self._draw.choice(fleet.up)
        others = [robot for robot in fleet.up if robot != first]
        self._restart([first], f"a restart of robot {first}", settled)
        self._restart(others, f"a restart of all but robot {first}", settled)

    def _restart(self, robots: Sequence[int], what: str, settled: Sequence[Answer]) -> None:
        fleet = self.fleet
        for robot in robots:
            self._draw.choice([fleet.kill, fleet.power_loss])(robot)
            fleet.restart(robot)
        self._require(promises.saved([read_back_of(fleet, robot) for robot in robots]))
        fleet.replay(across_splits=False)
        fleet.settle(SETTLE_LIMIT_S)
        self._require_settled(f"after {what}")
        self._require_unchanged(what, settled)

    def _require_unchanged(self, what: str, before: Sequence[Answer]) -> None:
        pairs = zip(before, ask_all(self.fleet), strict=True)
        self._require(promises.repeatable(list(itertools.starmap(partial(Repeat, what), pairs))))

    def _require_settled(self, when: str) -> None:
        # Closures to poses that are lost for good wait for ever, and a status may say so.
        unfed = self._has_played("wipe_unfed", "old_disk_unfed")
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
