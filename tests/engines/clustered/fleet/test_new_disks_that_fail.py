"""Robot 0 starts a new drive on a backup, and the fleet has little that says where that drive began."""

import numpy as np
import pytest
from msgspec.structs import replace

from driftmap.virtual.aims import new_drives
from driftmap.virtual.new_drives import MixUp
from driftmap.virtual.trial import Trial
from tests.engines.clustered.fleet.table import Table, renumbered
from tests.engines.clustered.fleet.test_mishaps import closure
from tests.engines.clustered.fleet.test_new_disks import KINDS, NEW_ID, Swap, drive, later, new_id_is_unused  # noqa: F401
from tests.virtual.test_search import require_no_violation


def with_archive_lost(*swap_of, poses, after_s, **more):
    swap = Swap(*swap_of, **more)
    table = swap.table
    table.isolate(0)

    def lose_archive():
        table.kill(0)
        table.lose_archive(0)
        table.restart(0)

    table.at(table.now_s + 4.0 + after_s, lose_archive)
    swap.drive_on(poses)
    table.heal()
    table.run_for(20.0)
    return swap


@pytest.mark.parametrize("backup", ["stopped", "running"])
def test_the_new_id_gets_the_whole_drive(backup):
    with_archive_lost("summed", backup, poses=400, after_s=10.0).assert_new_id_keeps_both_drives()


def test_so_it_does_if_the_first_drive_is_raw():
    with_archive_lost("raw", "running", poses=100, after_s=2.0).assert_new_id_keeps_both_drives()


def test_strangers_give_up_all_of_a_dead_robots_new_drive():
    swap = Swap(backup="stopped", strangers=True, poses=400)
    table = swap.table
    swap.among_strangers()
    swap.drive_on(300)
    table.kill(0)
    table.lose_archive(0)
    table.isolate(0)
    table.restart(0)
    table.give(0, more_of(swap))
    table.run_for(25.0)
    table.heal()
    table.partition([0, 2, 3])
    table.run_for(15.0)
    table.kill(0)
    table.heal()
    swap.assert_first_drive_stands(1, 2, 3)


def more_of(swap):
    return later(drive(200, 6, 60.0), swap.table.now_s + 4.0, 2000)


def test_the_first_drive_keeps_its_prior_though_the_outcast_replaced_the_conditional_that_held_it():
    require_no_violation(new_drives(7311))


@pytest.mark.long
def test_what_an_outcast_shared_of_its_backup_stays_in_the_map():
    require_no_violation(new_drives(7523))


@pytest.mark.long
def test_so_do_that_backups_closures_after_the_rename():
    require_no_violation(new_drives(7530))


@pytest.mark.long
def test_a_robot_that_ignores_its_log_keeps_the_part_that_stands():
    require_no_violation(new_drives(7516))


@pytest.mark.long
def test_nothing_but_the_closures_that_were_read_against_the_second_drive_leaves_with_it():
    """The first drive has no pin for those: see `test_two_worlds.py`."""
    require_no_violation(new_drives(7506))


def test_the_second_drives_rejections_keep_no_robot_answering_from_that_drive(monkeypatch):
    monkeypatch.setattr(MixUp, "lingers_on", lambda *_: False)  # That excuse would hide the fault.
    require_no_violation(new_drives(7544))


@pytest.mark.long
def test_the_first_drives_ends_outlast_the_fall_of_the_seconds():
    require_no_violation(new_drives(7701))


def test_a_rename_does_not_take_a_new_drive_for_the_start_of_sums_whose_log_it_has_yet_to_hear_of():
    require_no_violation(new_drives(42094))


@pytest.mark.long
def test_a_backups_closures_stay_if_their_pins_are_far_from_where_the_rename_has_cut_it():
    require_no_violation(new_drives(42027))


def test_a_new_drive_that_won_by_a_wrong_clock_while_it_was_off_yields_once_it_measures():
    swap = Swap(strangers=True, poses=400)
    table = swap.table
    table.heal()
    table.partition([0, 2, 3])
    table.jump_clock(0, -1e9)
    swap.drive_on(100)
    table.kill(0)
    table.heal()
    table.run_for(20.0)
    assert table.status(1).engine["outcasts"]
    table.restart(0)
    table.give(0, more_of(swap))
    swap.assert_first_drive_stands(1, 2, 3)
    swap.assert_stalls()


def test_a_peer_is_right_just_after_the_rename():
    assert Trial(new_drives(70022), "clustered").run().violation is None


@pytest.mark.parametrize("seed", [11, *(pytest.param(x, marks=pytest.mark.long) for x in range(11))])
@pytest.mark.parametrize("kind", KINDS)
def test_what_an_outcast_shared_of_its_backup_costs_the_first_drive_no_closure(kind, seed):
    """The two lives pin the backup's path at other poses, for robot 1 and for a stranger."""

    def closures(poses):
        return [replace(closure(x, 0, x, [0.0, 0.0, 0.0], t=10.0), trusted=True) for x in sorted(poses)]

    poses = np.random.default_rng(seed).choice(np.arange(20, 190), 6, replace=False).tolist()
    first = drive(400, 1, **KINDS[kind])
    table = Table({0: first, 1: drive(200, 2), 2: drive(200, 3), NEW_ID: []}, seed=seed)
    table.run_until(18.0)
    disk = table.backup(0)
    table.partition([0, 1])
    table.give(1, closures(poses[:3]))
    before = {x: ranges for x, ranges in table.rest().included(1).items() if x != 2}
    assert before[1] == [[0, len(table.logs[1]) - 1]]
    table.restore(0, disk)
    kept = table.acknowledged[0] + 1
    table.heal()
    table.partition([0, 2])
    table.logs[0] = renumbered(
        [*first[:kept], *later(drive(200, 5, 30.0, **KINDS[kind]), table.now_s + 4, 1000)]
    )
    table.hosts[0].feed.rewind(table.acknowledged[0])
    table.restart(0)
    table.give(2, closures(poses[3:]))
    table.rest().heal()
    for _ in range(2):
        table.run_for(20.0)
        for robot in 1, 2:
            assert table.status(robot).engine["outcasts"]
            assert {x: table.included(robot)[x] for x in before} == before
        table.reboot(1)
