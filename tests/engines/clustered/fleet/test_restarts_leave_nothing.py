"""What a robot holds must not follow the number of restarts in the shift."""

from functools import cache
from unittest import mock

import numpy as np
import pytest

from driftmap.engines.clustered.closures.asking import Asking
from driftmap.engines.clustered.path.segments import Segments
from driftmap.engines.clustered.sums.coverage import Coverage
from driftmap.engines.clustered.sums.held import INNER
from driftmap.model.measurements import Closure, Sighting
from tests.engines.clustered.fleet.contact import lost
from tests.engines.clustered.fleet.table import Table, demo, renumbered
from tests.engines.clustered.fleet.test_raw_for_good import STAY_RAW, raw_pieces, stays_raw

SMALL = {"mine.length_m": 80, "mine.tunnel_m": 40, "rates.speed_m_s": 2, "rates.poses_per_s": 5}


@pytest.mark.parametrize("has_death", [False, True])
def test_the_sums_of_earlier_lives_are_joined(has_death):
    table = Table(demo(3, **SMALL, duration_s=320, **{"rates.closures_per_min": 0}))
    table.run_until(40.0)
    if has_death:
        table.kill(2)
    for second in 70.0, 110.0:
        table.run_until(second)
        table.reboot(0)
        table.reboot(1)
    table.rest()
    assert table.status(0).engine["sums"] <= 2


@pytest.mark.parametrize("restarts", [(), (63.0, 130.0, 170.0)])
@pytest.mark.parametrize("loss", ["wipe", "lose_notes"])
def test_what_a_robot_sums_after_a_lost_disk_is_joined_though_another_has_died(loss, restarts):
    table = Table(demo(3, **SMALL, duration_s=360, **{"rates.closures_per_min": 0}))
    table.run_until(40.0)
    table.kill(2)
    table.run_until(60.0)
    getattr(table, loss)(0)
    table.restart(0)
    for second in restarts:
        table.run_until(second)
        table.reboot(0)
    table.rest().assert_right()
    sums = table.engine(1)._mapper._holdings.sums.values()
    place = Coverage.of(max(sums, key=lambda held: held.sizes).account(INNER).ranges)
    seen = np.array([m.seq for m in table.logs[0] if m.t > 100 and isinstance(m, Sighting)])
    assert place.covers(0, seen).all() and place.sizes.keys() >= {0, 1}


def old_disk_among_most(is_seen_after_backup):
    """Robot 0 goes on with robot 1 alone, which then holds more of its sums than its backup does."""
    logs = demo(2, **SMALL, duration_s=280)
    logs[0] = renumbered(m for m in logs[0] if m.t < 100 or not isinstance(m, Closure))
    table = Table(logs | {1: [m for m in logs[1] if m.t < 100], 2: [], 3: []})
    table.pause(1)
    table.run_until(25.0)  # So that robot 0 is the custodian.
    table.resume(1)
    table.run_until(50.0)
    backup = table.backup(0)
    table.run_for(20.0 * is_seen_after_backup)
    table.partition({0, 1})
    table.run_until(110.0)
    table.restore(0, backup)
    table.heal()
    table.isolate(1)
    table.restart(0)
    table.rest()
    ahead, here = (table.hosts[robot].disk.archive.sums for robot in (1, 2))
    return table, [
        x for x in ahead.rows.keys() - here.rows.keys() if 0 < here.versions.get(x, 0) < ahead.held(x)
    ]


def test_a_life_that_is_told_of_what_it_has_forgotten_copies_no_sum_until_it_has_met_all():
    assert old_disk_among_most(is_seen_after_backup=True)[1] == []


@pytest.mark.parametrize("dead", [[], [0], [0, 2]])
def test_a_sum_that_turns_out_longer_than_its_copy_costs_no_evidence(dead):
    table, copied = old_disk_among_most(is_seen_after_backup=False)
    assert copied
    had = [table.snapshot(1), table.snapshot(3)]
    for robot in dead:
        table.kill(robot)
    table.heal()
    table.run_for(10.0)
    table.rest().assert_right(within_m=0.01, within_rad=0.001)
    assert [gone for old in had for robot in table.up if (gone := lost(old, table.snapshot(robot)))] == []


def left_over(table):
    """Flooded terms, raw path, and sums that are sealed or no place."""
    mapper = table.engine(table.up[0])._mapper
    odd = sum(x.is_sealed or not len(x.landmarks) for x in mapper._holdings.sums.values())
    return sum(map(len, mapper._raw.terms.values())), raw_pieces(table, table.up[0]), odd


@cache
def after_restarts_out_of_range(has_death, lives):
    table = Table(demo(2, **SMALL, duration_s=520) | {2: []})
    table.run_until(10.0)
    if has_death:
        table.kill(2)
    table.run_until(100.0)
    table.isolate(0)
    for _ in range(lives):
        table.reboot(0)
        table.run_for(40.0)
    assert all(left_over(table)[:2])
    table.heal()
    return table.rest()


@pytest.mark.parametrize(("has_death", "lives"), [(True, 3), (True, 1), (False, 1)])
def test_restarts_out_of_range_leave_only_lone_steps_once_the_fleet_has_vouched_for_the_disk(
    has_death, lives
):
    table = after_restarts_out_of_range(has_death, lives)
    table.assert_exact()
    terms, pieces, odd_sums = left_over(table)
    assert (terms, odd_sums) == (0, 0) and pieces < 2 * lives
    assert all(item.size <= 1 for item in table.engine(0)._mapper._raw.items())


@stays_raw
def test_and_those_steps_are_summed_too():
    assert left_over(after_restarts_out_of_range(False, 1)) == (0, 0, 0), STAY_RAW


@pytest.mark.parametrize("lives", [1, 2])
def test_a_disk_that_turns_out_old_keeps_its_backlog_sealed_however_far_it_has_driven_since(lives):
    table = Table(demo(2, **SMALL, duration_s=150) | {2: [], 3: []})
    table.run_until(30.0)
    backup = table.backup(0)
    table.kill(3)
    table.run_until(70.0)
    table.isolate(0)
    table.restore(0, backup)
    for _ in range(lives):
        table.reboot(0)
        table.run_for(40.0 / lives)
    table.heal()
    table.rest().assert_right()
    assert not table.engine(0)._mapper._backlog.is_vouched


def test_a_term_whose_sum_an_earlier_life_never_opened_gets_another():
    table = Table(demo(2, **SMALL, duration_s=420))
    table.run_until(130.0)
    sums = table.engine(0)._mapper._holdings.sums.values()
    robot = 1 - max(sums, key=lambda held: held.sizes).custodian[0]
    table.isolate(robot)
    table.engine(robot)._mapper._custodian.offer = lambda *_: None  # It ends before it gets to them.
    table.run_for(40.0)
    table.heal()
    table.reboot(robot)
    flooded = []
    for _ in range(20):
        table.run_for(0.5)
        flooded.append(left_over(table)[0])
    assert any(flooded)
    table.rest().assert_exact()
    assert left_over(table) == (0, 0, 0)


def test_engines_that_step_seldom_join_what_splits_and_restarts_have_left():
    table = Table(demo(4, **SMALL, duration_s=420))
    for robot in table.hosts:
        table.isolate(robot)
    table.run_until(25.0)
    table.heal()
    for second in 45.0, 70.0, 95.0:
        table.run_until(second)
        for robot in table.hosts:
            table.reboot(robot)
    for host in table.hosts.values():
        host.step_s = 12.0
    table.run_until(415.0)
    assert table.status(0).engine["sums"] <= 4, left_over(table)
    for host in table.hosts.values():
        host.step_s = 0.0
    table.rest().assert_exact()


def test_closures_to_an_earlier_lifes_path_do_not_calibrate_it_again():
    table = Table(demo(2, **SMALL, duration_s=420))
    table.run_until(300.0)
    table.reboot(0)
    store = table.engine(0)._mapper._path.store
    with mock.patch.object(Segments, "covering", autospec=True, side_effect=Segments.covering) as calls:
        table.run_until(415.0)
    assert [x.args[2] for x in calls.call_args_list if x.args[0].store is store and x.args[2] < 800] == []
    before = table.rest().snapshot(0)
    table.assert_exact()
    table.reboot(0)
    table.rest().assert_same(before)


def test_a_start_fits_nothing_for_the_closures_that_wait_for_an_absent_robot():
    table = Table(demo(3, **SMALL, duration_s=150))
    table.run_until(60.0)
    table.kill(2)
    before, waiting = table.rest().snapshot(0), table.total("closures_out_of_reach")
    assert waiting > 10
    with mock.patch.object(Asking, "_prepare", autospec=True, side_effect=Asking._prepare) as fits:
        table.reboot(0)
        table.rest().assert_same(before)
    assert not fits.called and table.total("closures_out_of_reach") == waiting
    table.restart(2)
    table.rest().assert_exact()
