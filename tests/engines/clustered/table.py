"""Engines around a table: every record and letter arrives at once, unless a test says otherwise."""

from driftmap.audit.auditor import Auditor
from driftmap.audit.checks.sameness import same_belief
from driftmap.engines.base import Setup
from driftmap.engines.clustered import ClusteredEngine
from driftmap.model.answers import Snapshot
from driftmap.model.beliefs import SNAPSHOT_POSE_STEP
from driftmap.model.messages import Change, RadioView
from driftmap.model.spans import Spans

TICK_S = 0.5


class Table:
    def __init__(self, logs):
        self.logs = logs
        self.now_s, self.lives = 0.0, 0
        self.live = Spans()
        self.records, self.letters = [], []
        self.fed = dict.fromkeys(logs, 0)
        self.notes = {robot: {} for robot in logs}
        self.engines = {}
        self.auditor = Auditor(lambda robot: logs[robot])
        for robot in logs:
            self.restart(robot)

    @classmethod
    def of(cls, source):
        return cls({robot: list(source.measurements(robot)) for robot in source.robots})

    def restart(self, robot):
        log, self.lives = self.logs[robot], self.lives + 1
        notes, radio = dict(self.notes[robot]), lambda: self.radio(robot)
        setup = Setup(robot, self.lives, notes, lambda first, last: log[first : last + 1], radio=radio)
        engine = self.engines[robot] = ClusteredEngine(setup)
        engine.absorb(Change([], self.stored(robot)))
        if self.fed[robot]:
            engine.measure(log[: self.fed[robot]], self.now_s)

    def tick(self):
        self.now_s += TICK_S
        for robot, engine in self.engines.items():
            log, start = self.logs[robot], self.fed[robot]
            while self.fed[robot] < len(log) and log[self.fed[robot]].t <= self.now_s:
                self.fed[robot] += 1
            if self.fed[robot] > start:
                engine.measure(log[start : self.fed[robot]], self.now_s)
            out = engine.step(self.now_s, self.reachable(robot))
            self.notes[robot] = {k: v for k, v in (self.notes[robot] | out.notes).items() if v is not None}
            self.records += out.records
            self.letters += out.letters
            for change in map(self.live.add, out.records):
                for other in self.engines:
                    self.deliver(other, change)
            for letter in out.letters:
                self.post(letter)

    def reachable(self, robot):
        return self.engines.keys()

    def radio(self, robot):
        return RadioView()

    def stored(self, robot):
        return list(self.live.live())

    def deliver(self, robot, change):
        self.engines[robot].absorb(change)

    def post(self, letter):
        self.engines[letter.recipient].read(letter)

    def settle(self, limit_s=60):
        while any(self.fed[robot] < len(log) for robot, log in self.logs.items()):
            self.tick()
        for _ in range(int(limit_s / TICK_S)):
            self.tick()
            if all(engine.progress().state == "settled" for engine in self.engines.values()):
                return self
        raise AssertionError([engine.progress() for engine in self.engines.values()])

    def snapshot(self, robot):
        engine = self.engines[robot]
        poses = engine.poses(0, 2**63 - 1, SNAPSHOT_POSE_STEP)
        return Snapshot(
            robot, None, engine.landmarks(), poses, engine.evidence(), engine.provenance().noise_scale
        )

    def findings(self):
        return [self.auditor.examine(self.snapshot(robot)) for robot in self.engines]

    def assert_exact(self, within_m):
        """Every robot has all the evidence, is at the batch solution, and has honest error bars."""
        everything = {robot: [[0, len(log) - 1]] for robot, log in self.logs.items()}
        for robot, finding in zip(self.engines, self.findings(), strict=True):
            included = self.snapshot(robot).evidence.included
            assert {owner: ranges.tolist() for owner, ranges in included.items()} == everything
            assert finding.faults == []
            assert finding.worst_m < within_m
            assert finding.worst_rad < 3e-4
            assert 1 <= finding.smallest_ratio <= finding.median_ratio < 1.1

    def assert_same(self, *earlier):
        assert [same_belief(old, self.snapshot(old.robot)) for old in earlier] == [None] * len(earlier)
