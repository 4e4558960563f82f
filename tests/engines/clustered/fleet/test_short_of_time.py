"""A robot whose engine is short of CPU makes no more work, for itself or for others."""

import random
from collections import Counter
from functools import partial
from unittest import mock

import pytest
from msgspec.structs import replace

from driftmap.engines.clustered.belief.ground import Ground
from driftmap.engines.clustered.belief.reviews import Reviews
from driftmap.engines.clustered.contract import Subject
from driftmap.engines.clustered.sums.holdings import Holdings
from driftmap.engines.clustered.wire import terms
from driftmap.engines.clustered.wire.topics import topic_of
from driftmap.formats import open_source
from driftmap.model.messages import SumNews
from driftmap.robot.front import Front
from driftmap.virtual.feed import Feed
from tests.engines.clustered.fleet.table import Overheard, Table, demo, logs_in
from tests.engines.clustered.fleet.test_mishaps import located
from tests.engines.clustered.fleet.test_traffic import SMALL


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
    monkeypatch.setattr(Front, "apply", lambda own, x, _: apply(own, x, 15.0 * (table.now_s in solves[-1:])))
    table.run_for(390.0)
    assert len(solves) == 3


def test_on_known_ground_an_engine_that_is_behind_solves_only_once_it_has_caught_up(monkeypatch):
    table = Table({0: located(20 * 100, 0, at_once=False), 1: []}).rest()
    table.give(1, [replace(m, t=m.t + table.now_s) for m in located(20 * 90, 1, at_once=False)])
    reviews, apply = table.engine(1)._mapper.solving._reviews, Front.apply
    monkeypatch.setattr(Front, "apply", lambda own, x, _: apply(own, x, 15.0 * (not reviews._has_solved)))
    table.slow_down(1, 15.0)
    table.run_for(31.0)
    with mock.patch.object(reviews, "note", wraps=reviews.note) as solves:
        table.run_for(50.0)
        assert solves.call_count == 0
        monkeypatch.undo()
        table.slow_down(1, 0.0)
        table.run_for(5.0)
        assert solves.call_count > 0
    table.rest().assert_exact()


def starve(table, seed, until_s):
    """Each process gets a core about once a second, and a post takes it a few such turns."""
    chance, posting = random.Random(seed), set()

    def turn(robot, turns_left):
        table.resume(robot)
        (posting.discard if turns_left else posting.add)(robot)
        if table.now_s < until_s:
            table.at(table.now_s + 0.1, partial(table.pause, robot))
            turns_left = turns_left - 1 if turns_left else chance.randint(0, 3)
            table.at(table.now_s + chance.uniform(0.5, 2.0), partial(turn, robot, turns_left))

    def due(feed, now_s):
        return plain(feed, now_s) if feed._robot in posting else []

    plain = Feed.due
    with mock.patch.object(Feed, "due", due), mock.patch.object(table, "_feed_s", 0.08):
        for robot in table.hosts:
            turn(robot, 0)
        table.run_until(until_s)


def test_two_freezes_before_the_stop_are_soon_forgotten():
    table = Table(demo(2, **SMALL, duration_s=25))
    for second in 12.0, 17.5:
        table.at(second, partial(table.pause, 1))
        table.at(second + 4.5, partial(table.resume, 1))
    table.run_shift()
    assert table.settle(12.0) is not None


def work_of(table):
    """Records, increments, letters and datagrams."""
    datagrams = sum(table.status(robot).links["datagrams"]["sent"] for robot in table.up)
    return len(table.records), len(table.increments), len(table.letters), datagrams


@pytest.mark.parametrize("seed", [0, *(pytest.param(seed, marks=pytest.mark.long) for seed in range(1, 4))])
def test_a_fleet_that_is_short_of_cores_does_no_more_for_the_same_input(seed):
    """With no closures, since which of them are promoted depends on the order of events."""
    logs = demo(4, seed, **SMALL | {"rates.closures_per_min": 0}, duration_s=150)
    healthy, starved = Table(logs, seed=seed).rest(), Table(logs, seed=seed)
    starved.run_until(20.0)
    starve(starved, seed, until_s=140.0)
    starved.rest().assert_exact()
    shares = [own / usual for own, usual in zip(work_of(starved), work_of(healthy), strict=True)]
    assert max(shares) < 1.1, shares


@pytest.mark.parametrize("seed", [1, *(pytest.param(seed, marks=pytest.mark.long) for seed in (2, 3))])
def test_engines_that_were_minutes_behind_promote_no_more_closures(seed):
    overrides = {"duration_s": 200, "rates.closures_per_min": 60}
    logs = logs_in(open_source("underfold", robots=5, seed=seed, overrides=overrides))
    healthy, late = Table(logs, seed=seed).rest(), Table(logs, seed=seed)
    late.run_until(30.0)
    for robot in late.hosts:
        late.slow_down(robot, 1000.0)
    late.run_for(150.0)
    for robot in late.hosts:
        late.robot(robot).front._took_s = 150.0
        late.slow_down(robot, 0.0)
    assert late.rest().total("closures_promoted") < 1.1 * healthy.total("closures_promoted")
    late.assert_exact(within_m=0.01, within_rad=0.001)


def test_a_sum_that_goes_costs_nothing_for_the_robots_that_it_does_not_have():
    apart = Table({robot: located(600, robot, at_once=False) for robot in range(2)}, links=[]).rest()
    holdings = Holdings(0)
    holdings.add([SumNews(new.sum, new.version, (new.body,)) for new in apart.increments])
    name = next(name for name, held in holdings.sums.items() if held.account(0).ranges[0, 0] == 1)
    bodies, ranges = tuple(new.body for new in apart.increments if new.sum == name), holdings.ranges(0)
    holdings.add([SumNews(name, len(bodies), (), whole=True), SumNews(1, 1, bodies, whole=True)])
    assert holdings.ranges(0) is ranges
