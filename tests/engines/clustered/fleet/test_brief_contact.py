"""An owner replaces what a peer holds, and is gone before the peer has all that replaces it."""

import pytest
from msgspec.structs import replace

from driftmap.engines.clustered.wire.topics import RETAINED_TOPICS
from driftmap.model.measurements import Sighting
from driftmap.model.source import LinkEvent
from tests.engines.clustered.fleet.contact import assert_each_is_right, assert_nothing_is_lost, lost, moments
from tests.engines.clustered.fleet.table import Table, renumbered
from tests.engines.clustered.fleet.test_mishaps import closure, located


def summed_out_of_range(robots=2):
    """Robot 1 holds a backlog of robot 0's as records. Robot 0 has since summed it, and withdrawn them."""
    log = located(4400, 0, at_once=False)
    log = [replace(m, t=m.t - 1000) for m in log]
    table = Table({0: log[: len(log) // 2], 1: located(40, 1)} | {robot: [] for robot in range(2, robots)})
    for robot in range(2, robots):
        table.isolate(robot)
    table.run_for(20.0)
    assert table.status(1).engine["raw_records"] > 10
    table.isolate(0)
    table.give(0, log[len(log) // 2 :])
    table.run_for(20.0)
    return table


def cut_out_of_range():
    """The same for raw path, which robot 0 has since cut at new pins."""
    untagged = renumbered([m for m in located(900, 0) if not isinstance(m, Sighting)])
    table = Table({0: untagged, 1: located(40, 1)}).rest()
    table.isolate(0)
    table.give(0, [closure(pose, 0, pose + 150, [7.5, 0, 0]) for pose in range(30, 700, 70)])
    return table.rest()


@pytest.mark.parametrize("seed", range(2))
@pytest.mark.parametrize("parted", [summed_out_of_range, cut_out_of_range])
def test_it_may_end_at_any_point(parted, seed):
    table = parted()
    snapshots = list(moments(table, 1, 0, seed))
    assert_nothing_is_lost(snapshots)
    assert_each_is_right(snapshots[::3], table.logs)


def test_what_was_withdrawn_outlasts_a_restart_spreads_and_goes_when_its_sum_comes():
    table = summed_out_of_range(robots=3)
    before, records = table.snapshot(1), table.status(1).engine["raw_records"]
    table.set_link(LinkEvent(table.now_s, 0, 1, up=True, kbps=10))
    table.heal(0)
    while table.status(1).engine["raw_records"] > records - 5:
        table.run_for(0.02)
    table.kill(0)
    table.run_for(10.0)
    table.reboot(1)
    assert lost(before, table.rest().snapshot(1)) == {}
    table.heal()
    table.run_for(10.0)
    assert table.rest().included(2) == table.included(1)
    assert any(
        record.body for record in table.hosts[2].disk.archive.live() if record.topic in RETAINED_TOPICS
    )
    table.restart(0)
    table.run_for(10.0)
    table.rest().assert_exact(within_m=0.01)
    assert not any(x.body for x in table.hosts[2].disk.archive.live() if x.topic in RETAINED_TOPICS)


@pytest.mark.parametrize("seed", [1, 3])
def test_a_sum_of_late_sightings_outdates_no_pin_at_the_end_of_the_path(seed):
    log = located(400, 0)
    late = [m for m in log if isinstance(m, Sighting) and 100 <= m.pose < 104]
    loop = closure(399, 0, 250, [-7.45, 0, 0], sigma=[0.005, 0.005, 0.001])
    table = Table({0: renumbered([*(m for m in log if m not in late), loop]), 1: []}).rest()
    table.isolate(1)
    table.give(0, late)
    table.run_for(5.0)
    snapshots = list(moments(table.rest(), 1, 0, seed))
    assert [lost(snapshots[0], snapshot) for snapshot in snapshots] == [{}] * len(snapshots)
    assert_each_is_right(snapshots, table.logs)
