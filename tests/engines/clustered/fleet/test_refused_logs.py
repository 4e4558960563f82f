"""Robot 0 has begun a new drive on a backup, and learns that the fleet has another. The backup stands."""

import pytest

from driftmap.engines.clustered.recovery.keepers import KEEPERS_NOTES
from driftmap.engines.clustered.recovery.unsealing import ROUND_S
from driftmap.model.measurements import Odometry
from tests.engines.clustered.fleet.table import Table, renumbered
from tests.engines.clustered.fleet.test_mishaps import closure
from tests.engines.clustered.fleet.test_new_disks import KINDS, NEW_ID, Swap, drive, later, new_id_is_unused  # noqa: F401


def refused(kind="summed"):
    """The first drive's life shared none of its path. Returns the backup too."""
    first = drive(140, 1, **KINDS[kind])
    table = Table({0: first, 1: drive(140, 2, 3.0), 2: drive(140, 3, 6.0), NEW_ID: []})
    table.run_until(5.0)
    table.kill(0)
    disk, backup = table.backup(0), first[: table.acknowledged[0] + 1]
    table.restart(0)
    table.run_until(6.5)
    table.restore(0, disk)
    assert 0 not in table.included(1)
    table.isolate(0)
    table.logs[0] = renumbered([*backup, *later(drive(100, 5, 30.0, **KINDS[kind]), 10.0, 1000)])
    table.hosts[0].feed.rewind(len(backup) - 1)
    table.restart(0)
    table.run_until(20.0)
    table.heal()
    table.run_for(20.0)
    table.logs[0] = backup
    return table, backup


@pytest.mark.parametrize("kind", KINDS)
def test_the_backup_stays_in_every_map_and_its_robot_gives_its_poses(kind):
    table, backup = refused(kind)
    for _ in range(2):
        assert "ignores its log" in table.status(0).reason
        assert [table.included(robot)[0] for robot in table.up] == [[[0, len(backup) - 1]]] * 3
        assert table.snapshot(0).poses.ids.max() == max(m.to for m in backup if isinstance(m, Odometry))
        table.assert_right()
        table.reboot(0)
        table.run_for(10.0)


def test_it_still_stores_the_forces_that_its_neighbours_leave_with_it():
    table, _ = refused()
    table.give(1, [closure(x + 30, 2, x, [0.0, 0.0, 0.0], t=table.now_s) for x in (40, 60, 80)])
    table.run_for(15.0)
    assert any(key.startswith(KEEPERS_NOTES) for key in table.hosts[0].disk.notes())


def test_cut_off_as_it_refuses_its_log_it_does_not_answer_from_that_log_for_good():
    """A stranger's path has fallen with a sum, and the receipts that would bring it back can't come."""
    swap = Swap(strangers=True)
    table = swap.table
    swap.among_strangers()
    swap.drive_on(900)
    table.included(0)
    table.lose_notes(0)
    table.restart(0)
    table.run_for(15.0)
    second = table.included(0)[0]
    for robot in 2, 3:
        table.kill(robot)
    table.heal()
    while table.status(0).state != "stalled":
        table.run_for(0.1)
    table.isolate(0)
    assert table.included(0)[0] == second
    table.run_for(ROUND_S)
    assert table.included(0)[0][-1][1] == len(swap.first) - 1 < second[-1][1]


def test_a_strangers_path_stays_though_its_sum_falls_before_a_restarted_robot_has_solved():
    swap = Swap(strangers=True)
    table = swap.table
    swap.among_strangers()
    swap.drive_on(900)
    before = table.included(2)[3]
    table.kill(2)
    table.heal()
    table.partition([1, 2])
    table.restart(2)
    while not table.status(2).engine.get("outcasts"):
        table.run_for(0.1)
    table.isolate(2)
    assert table.included(2).get(3) == before
