"""No answer lacks what an earlier one used, while two segmentations of a path arrive in parts."""

from itertools import pairwise

import pytest
from msgspec.structs import replace

from driftmap.engines.clustered.recovery import standby
from driftmap.engines.clustered.sums.coverage import without_rows
from driftmap.engines.clustered.wire import kept
from tests.engines.clustered.fleet.contact import assert_each_is_right, assert_nothing_is_lost, lost, moments
from tests.engines.clustered.fleet.test_mishaps import located
from tests.engines.clustered.fleet.test_receipts import OWNER, twice_summed


def before_the_contact(listener):
    """All the others have met, and have flooded their receipts. The listener keeps no copies."""
    table, _ = twice_summed(loses=lambda x: (x.channel, x.recipient) == (kept.CHANNEL, listener))
    table.kill(OWNER)
    table.heal()
    table.isolate(listener)
    table.run_for(10.0)
    return table.rest()


def contact(table, listener, seed):
    return moments(table, listener, 4 - listener, seed, with_standby=True)


@pytest.mark.parametrize(("listener", "seed"), [(1, 1), (3, 1)])
def test_a_sum_that_comes_before_its_receipts_costs_no_answer_anything(listener, seed):
    table = before_the_contact(listener)
    snapshots = [*contact(table, listener, seed)]
    assert_nothing_is_lost(snapshots)
    assert_each_is_right(snapshots, table.logs)


def after_half_a_contact():
    table = before_the_contact(1)
    had = next(x for x in contact(table, 1, seed=1) if table.engine(1)._mapper.solving.standby.owners)
    return table, had


def test_a_robot_whose_contact_ends_there_drives_on_with_all_that_it_had():
    table, had = after_half_a_contact()
    table.give(1, [replace(m, t=m.t + table.now_s) for m in located(800, 1, at_once=False)])
    snapshots = [had]
    for _ in range(3):
        table.run_for(16.0)
        snapshots.append(table.snapshot(1))
        assert snapshots[-1].evidence.included[1].tolist() == [[0, table.acknowledged[1]]]
    assert not any(lost(*pair) for pair in pairwise(snapshots))
    assert_each_is_right(snapshots, table.logs)
    assert table.status(1).state == "stalled"


@pytest.mark.parametrize("poses", [20, 800])
def test_nor_does_a_restart_after_half_a_contact_cost_anything(poses):
    table, had = after_half_a_contact()
    table.give(1, located(poses, 1))
    table.run_for(10.0)
    snapshots = [had, table.snapshot(1)]
    for _ in range(2):
        table.reboot(1)
        table.run_for(10.0)
        snapshots.append(table.snapshot(1))
    assert not any(lost(*pair) for pair in pairwise(snapshots)), "evidence is lost"
    assert_each_is_right(snapshots, table.logs)
    assert table.status(1).state == "stalled"
    table.heal()
    table.run_for(10.0)
    assert not lost(snapshots[-1], table.rest().snapshot(1))
    assert not any(key.startswith(standby.NOTE) for key in table.hosts[1].disk.notes())


def test_nor_does_a_kill_that_itself_ends_the_contact_before_any_solve():
    table, _ = twice_summed(loses=lambda x: (x.channel, x.recipient) == (kept.CHANNEL, 1))
    table.kill(OWNER)
    table.give(1, [replace(m, t=m.t + table.now_s) for m in located(400, 1, at_once=False)])
    table.run_for(1.0)  # A robot that drives solves only now and then.
    had, mapper = table.snapshot(1), table.engine(1)._mapper
    used = mapper.solving.coverage().rows()
    table.heal()
    until_s = table.now_s + 30.0
    while not len(without_rows(used, mapper.solving.coverage().rows())):
        table.run_for(0.01)
        assert table.now_s < until_s, "the receipts came first"
    table.run_for(0.1)  # For a step.
    assert not mapper.solving.standby.owners
    table.robot(1).front.exchange.save()
    table.isolate(1)
    table.reboot(1)
    table.run_for(10.0)
    snapshots = [had, table.snapshot(1)]
    assert not lost(*snapshots), "evidence is lost"
    assert_each_is_right(snapshots, table.logs)
