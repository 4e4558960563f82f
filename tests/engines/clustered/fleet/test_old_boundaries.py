"""A sum's boundary grows, and gets to a robot before the path that it now needs. Its old terms stay."""

from functools import cache

import pytest

from driftmap.engines.clustered.recovery.kept_boundaries import NOTE
from driftmap.engines.clustered.sums.held import BOUNDARY
from driftmap.engines.clustered.sums.separators import is_separator
from driftmap.engines.clustered.wire.topics import OLD_BOUNDARY_TOPICS
from tests.engines.clustered.fleet.contact import assert_each_is_right, assert_nothing_is_lost, lost, moments
from tests.engines.clustered.fleet.table import Table, demo

OWNERS, PARKED, NEWCOMER = (0, 1), 2, 3
MINE = {"mine.length_m": 80, "mine.tunnel_m": 40, "rates.speed_m_s": 2, "rates.poses_per_s": 5}


@cache
def disks_after_a_split():
    """Each owner has a sum of its own. The parked robot holds them as they were a little earlier."""
    table = Table(demo(2, **MINE, duration_s=100, **{"rates.closures_per_min": 30}) | {PARKED: []})
    table.isolate(1)
    table.run_until(60.0)
    table.heal()
    table.run_until(72.0)
    table.isolate(PARKED)
    return table.rest().logs, {robot: table.backup(robot) for robot in table.hosts}


def parted():
    logs, disks = disks_after_a_split()
    table = Table(logs | {NEWCOMER: []}, seed=1)
    for robot in table.hosts:
        table.kill(robot)
    table.run_until(120.0)
    for robot, disk in disks.items():
        table.restore(robot, disk.copy())
    table.restart(PARKED)
    return table.rest()


def with_only_the_separators():
    """And the parked robot's answer before that contact."""
    table = parted()
    before, engine = table.snapshot(PARKED), table.engine(PARKED)
    ours, theirs = (table.hosts[robot].disk.archive.sums for robot in (PARKED, 0))
    holdings = engine._mapper._holdings
    for name in [held.name for held in holdings.sums.values() if is_separator(held)]:
        engine.add_sums(ours.add(theirs.between(name, 0, theirs.held(name), engine.compose)))
    assert any(side == BOUNDARY for _, side in holdings.unskipped() - set(holdings.believed()))
    table.robot(PARKED).front._note_news()
    table.resume(PARKED)  # Which has it polled.
    return table.rest(), before


@pytest.mark.parametrize("seed", range(4))
def test_sums_may_come_in_any_order(seed):
    table = parted()
    snapshots = list(moments(table, PARKED, 0, seed))
    assert_nothing_is_lost(snapshots)
    assert_each_is_right(snapshots, table.logs)


def test_its_closures_stay_in_use_if_the_contact_ends_there_and_after_a_power_loss():
    table, before = with_only_the_separators()
    assert lost(before, table.snapshot(PARKED)) == {}
    table.power_loss(PARKED)
    table.restart(PARKED)
    table.rest().assert_same(before)


def test_and_if_it_is_killed_before_its_engine_has_seen_the_increments():
    table = parted()
    before, engine = table.snapshot(PARKED), table.engine(PARKED)
    ours, theirs = (table.hosts[robot].disk.archive.sums for robot in (PARKED, 0))
    for name in [held.name for held in engine._mapper._holdings.sums.values() if is_separator(held)]:
        ours.add(theirs.between(name, ours.held(name), theirs.held(name), engine.compose))
    table.reboot(PARKED)
    assert lost(before, table.rest().snapshot(PARKED)) == {}
    table.assert_same(before)


def test_a_newcomer_comes_to_use_them_too_and_nothing_is_left_once_the_path_has_come():
    table, before = with_only_the_separators()
    table.restart(NEWCOMER)
    table.run_for(5.0)
    assert lost(before, table.rest().snapshot(NEWCOMER)) == {}
    table.assert_right()
    for robot in OWNERS:
        table.restart(robot)
    table.run_for(5.0)
    table.rest().assert_exact()
    for disk in (host.disk for host in table.hosts.values()):
        assert not disk.note_keys(NOTE)
        assert not any(record.body for record in disk.archive.live() if record.topic in OLD_BOUNDARY_TOPICS)


def test_a_holder_stays_done_while_the_missing_path_is_on_its_way(monkeypatch):
    table = parted()
    engine, late = table.engine(PARKED), []
    add_sums, holdings, before = engine.add_sums, engine._mapper._holdings, len(table.records)

    def separators_first(news):
        late.extend(x for x in news if not (x.sum in holdings.sums and is_separator(holdings.sums[x.sum])))
        add_sums([x for x in news if x not in late])

    monkeypatch.setattr(engine, "add_sums", separators_first)
    for robot in OWNERS:
        table.restart(robot)
    table.run_for(3.0)  # Their new lives compare their closures with the holder's.
    for _ in range(24):
        assert engine.progress().is_done
        table.run_for(0.5)
    assert holdings.old_boundaries_in_use() and not table.status(PARKED).settled
    monkeypatch.undo()
    for news in late:
        add_sums([news])
    table.robot(PARKED).front._note_news()
    table.rest().assert_exact()
    assert not [x for x in table.records[before:] if x.topic in OLD_BOUNDARY_TOPICS]
