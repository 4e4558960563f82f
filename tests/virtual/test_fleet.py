"""The virtual fleet itself: its clock, its feed and its faults."""

import pytest

from driftmap.formats import open_source
from driftmap.virtual import VirtualFleet
from driftmap.virtual.fleet import Crash
from driftmap.virtual.traps import TrapDisk


def small_fleet(seed=0, engine="loopy", **overrides):
    settings = {"duration_s": 6, "mine.length_m": 60, "rates.poses_per_s": 5, "radio.loss": 0.2, **overrides}
    return VirtualFleet(open_source("demo", robots=3, overrides=settings), engine, seed, TrapDisk)


def everything(fleet):
    return {robot: len(list(fleet.source.measurements(robot))) - 1 for robot in fleet.source.robots}


@pytest.mark.parametrize("engine", ["loopy", "clustered"])
def test_a_seed_repeats_a_run_to_the_byte_and_another_seed_does_not(engine):
    def trace(seed):
        fleet = small_fleet(seed, engine)
        fleet.at(2.0, lambda: fleet.power_loss(1))
        fleet.at(3.0, lambda: fleet.restart(1))
        fleet.run_until(10.0)
        return fleet.links.replay(), [fleet.snapshot(robot).to_json() for robot in fleet.up]

    assert trace(1) == trace(1) != trace(2)


def test_what_falls_due_while_a_robot_is_down_paused_or_full_is_offered_again():
    fleet = small_fleet()
    fleet.run_until(2.0)
    before = fleet.acknowledged
    fleet.kill(0)
    fleet.pause(1)
    fleet.fill_disk(2)
    fleet.run_shift()
    assert (fleet.acknowledged, fleet.up) == (before, [2])
    fleet.restart(0)
    fleet.resume(1)
    fleet.free_disk(2)
    fleet.run_shift()
    assert fleet.acknowledged == everything(fleet) != before


def test_after_a_lost_disk_the_feed_goes_back_or_ends():
    fleet = small_fleet()
    fleet.run_until(2.0)
    old_disk, held = fleet.backup(1), fleet.acknowledged[1]
    fleet.run_until(4.0)
    fleet.wipe(0)
    fleet.restore(1, old_disk, feed_again=False)
    for robot in (0, 1):
        fleet.restart(robot)
    fleet.run_shift()
    assert fleet.acknowledged == everything(fleet) | {1: held}


@pytest.mark.parametrize(("point", "stored"), [("before_sync", False), ("before_acknowledging", True)])
def test_a_trap_ends_the_robot_inside_a_post(point, stored):
    fleet = small_fleet()
    fleet.run_until(2.0)
    acknowledged = fleet.acknowledged[0]
    fleet.hosts[0].disk.trap = point, Crash(power_lost=True)
    fleet.run_for(1.0)
    assert (fleet.up, fleet.acknowledged[0]) == ([1, 2], acknowledged)
    fleet.restart(0)
    assert (fleet.status(0).acknowledged > acknowledged) == stored


def test_a_source_s_own_faults_and_partitions_are_played():
    script = [{"t": 1.0, "robot": 2, "do": "kill"}, {"t": 3.0, "robot": 2, "do": "restart"}]
    cut = [{"from_s": 4.0, "until_s": "never", "robots": [0]}]
    fleet = small_fleet(**{"faults.script": script, "partitions": cut, "radio.flapping": 0})
    fleet.run_until(2.0)
    assert (fleet.up, len(fleet.live_links())) == ([0, 1], 3)
    fleet.run_shift()
    assert (fleet.up, [(link.a, link.b) for link in fleet.live_links()]) == ([0, 1, 2], [(1, 2)])


def test_a_link_cut_one_way_joins_no_group():
    fleet = small_fleet(**{"radio.flapping": 0})
    fleet.run_until(1.0)
    fleet.cut(0, 1)
    assert [(link.a, link.b) for link in fleet.live_links()] == [(0, 2), (1, 2)]
    assert 0 in fleet.links.neighbours(1)
