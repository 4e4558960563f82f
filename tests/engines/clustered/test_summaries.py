"""Catching up by summaries: two groups meet as the measurements stop, and their backlog is slow."""

import random

import pytest
from msgspec.structs import replace

from driftmap.formats import open_source
from driftmap.model.messages import FIRST_EXPRESS_TOPIC, RadioView
from driftmap.model.spans import Spans
from tests.engines.clustered.table import Table

ROBOTS, SIDE = 6, {0, 1}


class Rejoined(Table):
    """Apart from second 30 to the end of the shift. Then all crosses but the backlog, until `drain`."""

    def __init__(self, scenario="shift", **overrides):
        source = open_source(scenario, robots=ROBOTS, overrides={"duration_s": 130, **overrides})
        self.end_s, self.drained, self.lost_letters = source.duration_s, False, False
        self.backlog = {robot: [] for robot in source.robots}
        self.held = {robot: {} for robot in source.robots}
        super().__init__({robot: list(source.measurements(robot)) for robot in source.robots})
        self.run_for(self.end_s)

    def run_for(self, seconds):
        until_s = self.now_s + seconds
        while self.now_s < until_s:
            self.tick()

    def drain(self):
        self.drained = True
        for robot, changes in self.backlog.items():
            for change in changes:
                self.deliver(robot, change)

    def others(self, robot):
        return set(self.logs) - SIDE if robot in SIDE else SIDE

    def reachable(self, robot):
        return self.engines.keys() - (self.others(robot) if 30 < self.now_s < self.end_s else set())

    def radio(self, robot):
        lagging = self.others(robot) if self.now_s >= self.end_s and not self.drained else ()
        return RadioView(dict.fromkeys(lagging, 4000), frozenset(self.reachable(robot)))

    def stored(self, robot):
        return list(self.held[robot])

    def deliver(self, robot, change):
        record = (change.added or change.removed)[0] if change.added or change.removed else None
        is_slow = record and record.owner in self.others(robot) and record.topic < FIRST_EXPRESS_TOPIC
        if is_slow and self.now_s > 30 and not self.drained:
            self.backlog[robot].append(change)
            return
        self.held[robot] = dict.fromkeys(
            [*(r for r in self.held[robot] if r not in change.removed), *change.added]
        )
        super().deliver(robot, change)

    def post(self, letter):
        if not (self.lost_letters and letter.channel):
            super().post(letter)

    def summarised(self):
        return [engine.progress().counts["robots_summarised"] for engine in self.engines.values()]

    def assert_right_about_its_evidence(self, within_m):
        for finding in self.findings():
            assert finding.faults == []
            assert finding.worst_m < within_m
            assert 1 <= finding.smallest_ratio <= finding.median_ratio < 1.1


ALL_SUMMARISED = [ROBOTS - len(SIDE)] * len(SIDE) + [len(SIDE)] * (ROBOTS - len(SIDE))
NO_CLOSURES = {"rates.closures_per_min": 0}


@pytest.mark.parametrize("scenario", ["shift", "portal-only", "levels"])
def test_summaries_give_everyone_the_whole_map_before_the_backlog_moves(scenario):
    table = Rejoined(scenario, **NO_CLOSURES)
    table.run_for(10)
    assert table.summarised() == ALL_SUMMARISED
    assert {engine.progress().state for engine in table.engines.values()} == {"catching_up"}
    table.assert_exact(within_m=0.008)


def test_the_records_then_replace_the_summaries_without_a_trace():
    table = Rejoined()
    table.run_for(15)
    assert table.summarised() == ALL_SUMMARISED
    table.assert_right_about_its_evidence(within_m=0.005)
    table.drain()
    table.settle().assert_exact(within_m=0.003)
    assert table.summarised() == [0] * ROBOTS
    before = table.snapshot(0)
    table.restart(0)
    table.settle().assert_same(before)


def test_a_restart_in_the_middle_comes_back_to_the_same_belief():
    table = Rejoined(**NO_CLOSURES)
    table.run_for(15)
    before = table.snapshot(0)
    table.restart(0)
    table.assert_same(before)


def test_owners_publish_alone_when_their_merger_never_hears_them():
    table = Rejoined(**NO_CLOSURES)
    table.lost_letters = True
    table.run_for(32)
    assert table.summarised() == ALL_SUMMARISED
    table.assert_exact(within_m=0.005)


def test_nothing_is_counted_twice_while_the_backlog_trickles_in():
    table = Rejoined()
    table.run_for(15)
    backlog, table.drained = table.backlog[0], True
    for place, change in enumerate(backlog):
        table.deliver(0, change)
        if place % (len(backlog) // 5) == 0:
            finding = table.auditor.examine(table.snapshot(0))
            assert finding.faults == []
            assert finding.smallest_ratio >= 1
            assert finding.worst_m < 0.02
    table.tick()
    assert table.summarised()[0] == 0


def test_an_untagged_path_is_not_summarised():
    table = Rejoined("untagged", **NO_CLOSURES)
    table.run_for(10)
    table.assert_right_about_its_evidence(within_m=0.008)
    assert table.summarised() < ALL_SUMMARISED


class Shuffled(Table):
    """Each robot gets every record after a random delay, long for evidence, and thinks itself far behind.

    The robots take a break in mid-shift, so they summarise, measure on, and summarise again.
    """

    def __init__(self, seed):
        self.chance = random.Random(seed)
        scenario = self.chance.choice(["shift", "shift", "portal-only", "outliers", "tight-closures"])
        source = open_source(scenario, robots=4, seed=seed, overrides={"duration_s": 70})
        logs = {robot: list(source.measurements(robot)) for robot in source.robots}
        break_at_s, break_s = self.chance.uniform(30, 60), self.chance.uniform(3, 25)
        for log in logs.values():
            log[:] = [replace(m, t=m.t + break_s) if m.t > break_at_s else m for m in log]
        self.held, self.flying, self.is_stormy = {robot: Spans() for robot in logs}, [], True
        super().__init__(logs)

    def radio(self, robot):
        return RadioView(dict.fromkeys(self.logs, 10**6) if self.is_stormy else {}, frozenset(self.logs))

    def stored(self, robot):
        return list(self.held[robot].live())

    def deliver(self, robot, change):
        for record in change.added:
            longest_s = 0 if record.owner == robot else 60 if record.topic < FIRST_EXPRESS_TOPIC else 3
            self.flying.append((self.now_s + self.chance.uniform(0, longest_s), robot, record))

    def post(self, letter):
        if not self.is_stormy or self.chance.random() > 0.1:
            super().post(letter)

    def tick(self):
        super().tick()
        flying, self.flying = self.flying, []
        for due_s, robot, record in flying:
            if due_s <= self.now_s or not self.is_stormy:
                self.engines[robot].absorb(self.held[robot].add(record))
            else:
                self.flying.append((due_s, robot, record))


@pytest.mark.parametrize("seed", range(4))
def test_error_bars_stay_honest_in_any_order_and_across_restarts(seed):
    table, summarised = Shuffled(seed), 0
    while table.now_s < 130:
        table.tick()
        robot = table.chance.randrange(len(table.logs))
        if table.chance.random() < 0.01:
            table.restart(robot)
        elif table.engines[robot].progress().counts.get("robots_summarised") and table.chance.random() < 0.15:
            finding, summarised = table.auditor.examine(table.snapshot(robot)), summarised + 1
            assert finding.faults == []
            assert finding.smallest_ratio >= 1
            assert finding.worst_m < 0.03, (finding.worst_m, finding.worst_at)
    assert summarised
    table.is_stormy = False
    table.settle().assert_exact(within_m=0.005)
