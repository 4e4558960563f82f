"""A robot whose engine is short of CPU makes no more work, for itself or for others."""

from collections import Counter

import pytest
from msgspec.structs import replace

from driftmap.engines.clustered.belief.ground import Ground
from driftmap.engines.clustered.belief.reviews import Reviews
from driftmap.engines.clustered.contract import Subject
from driftmap.engines.clustered.wire import terms
from driftmap.engines.clustered.wire.topics import topic_of
from driftmap.robot.front import Front
from tests.engines.clustered.fleet.table import Overheard, Table
from tests.engines.clustered.fleet.test_mishaps import located


@pytest.fixture
def table():
    """Robot 0 has the sums of a tunnel, which robot 1 is about to drive for 25 s."""
    table = Table({0: located(600, 0, at_once=False), 1: []}).rest()
    table.give(1, [replace(m, t=m.t + table.now_s) for m in located(500, 1, at_once=False)])
    return table


def hold(monkeypatch, robot, until_s):
    due = Front.handover_s.fget
    held = property(lambda front: max(due(front), until_s) if front.robot == robot else due(front))
    monkeypatch.setattr(Front, "handover_s", held)


def flooded(table):
    return [record for record in table.records if record.topic == topic_of(Subject.TERM, 2)]


def test_terms_wait_for_a_busy_custodian_which_reads_each_once(table, monkeypatch):
    read, plain = Counter(), Overheard.read
    monkeypatch.setattr(Overheard, "read", lambda engine, x: (read.update([x]), plain(engine, x)))
    hold(monkeypatch, 0, table.now_s + 120.0)
    table.run_for(120.0)
    table.rest().assert_exact()
    assert not flooded(table)
    assert set(read.values()) == {1}


def test_an_owner_does_not_count_the_time_in_which_it_did_not_ask(table, monkeypatch):
    table.loses = lambda letter: letter.channel == terms.CHANNEL
    table.run_for(28.0)
    hold(monkeypatch, 1, table.now_s + 30.0)
    table.loses = lambda letter: False
    table.run_for(30.0)
    table.rest().assert_exact()
    assert not flooded(table)


def test_terms_are_flooded_once_a_busy_custodian_no_longer_gets_them(table, monkeypatch):
    hold(monkeypatch, 0, 1e9)
    table.run_for(60.0)
    assert not flooded(table)
    table.loses = lambda letter: letter.channel == terms.CHANNEL
    table.run_for(25.0)
    assert flooded(table)


def test_solves_that_nobody_asks_for_take_a_tenth_of_a_slow_robots_time(monkeypatch):
    """Each counts as having taken 15 s."""
    solves, note, apply = [], Reviews.note, Front.apply
    table = Table({0: located(20 * 400, 0, at_once=False)})
    monkeypatch.setattr(Reviews, "note", lambda x, now_s, *y: solves.append(now_s) or note(x, now_s, *y))
    monkeypatch.setattr(Ground, "judge", lambda *_: None)  # Its solves can't wait.
    monkeypatch.setattr(Front, "apply", lambda front, x: apply(front, x, 15.0 * (table.now_s in solves[-1:])))
    table.run_for(390.0)
    assert len(solves) == 3
