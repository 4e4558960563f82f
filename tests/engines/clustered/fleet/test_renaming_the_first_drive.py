"""Of two drives under one id, the manual lets either be renamed."""

from tests.engines.clustered.fleet.table import Table, renumbered
from tests.engines.clustered.fleet.test_mishaps import closure
from tests.engines.clustered.fleet.test_new_disks import NEW_ID, drive, later, new_id_is_unused  # noqa: F401


def test_closures_to_the_second_drive_stay_with_it():
    table = Table({0: (first := drive(100, 1, 60.0)), 1: [], NEW_ID: []})
    table.isolate(0)
    disk = table.rest().backup(0)
    table.wipe(0)
    table.logs[0] = renumbered(later(drive(200, 2), table.now_s))
    table.hosts[0].feed.rewind(-1)
    table.restart(0)
    table.heal()
    table.give(1, later(drive(200, 3), table.now_s))
    table.give(1, [closure(pose, 0, pose, [0, 0, 0], t=table.logs[1][-1].t) for pose in (1, 100, 199)])
    table.rest().assert_exact()
    table.kill(0)
    second = table.backup(0)
    table.restore(0, disk)
    table.logs[NEW_ID] = first
    table.rename(0, NEW_ID, 0)
    table.hosts[0].dead = False
    table.restore(0, second)
    for robot in NEW_ID, 0:
        table.restart(robot)
        table.run_for(15.0)
    assert not len(table.snapshot(1).evidence.redirected), "closures to the second drive follow the first"
    table.rest().assert_exact()


def test_the_fleet_settles_though_the_first_drives_flooded_terms_had_replaced_the_seconds():
    """Each drive is posted in bulk, so that its terms stay records, and both begin at one seq."""
    table = Table({0: [], 1: [], NEW_ID: []})
    table.isolate(0)
    table.run_until(25.0)
    table.wipe(0)
    table.restart(0)
    table.give(0, drive(400, 1, 8.0))
    disk, first = table.rest().backup(0), table.logs[0]
    table.logs[0] = []
    table.wipe(0)
    table.restart(0)
    table.heal()
    table.give(0, drive(320, 2))
    table.rest().kill(0)
    second = table.backup(0)
    table.restore(0, disk)
    table.logs[NEW_ID] = first
    table.rename(0, NEW_ID, 0)
    table.hosts[0].dead = False
    table.restore(0, second)
    for robot in NEW_ID, 0:
        table.restart(robot)
        table.run_for(5.0)
    table.rest().assert_exact()


def test_what_counts_under_the_new_id_is_not_listed_as_left_out():
    table = Table({0: drive(200, 1), 1: drive(200, 2, 3.0), NEW_ID: []}).rest()
    table.rename(0, NEW_ID, 0)
    table.logs[0], table.logs[NEW_ID] = [], table.logs[0]
    table.restart(NEW_ID)
    table.rest().assert_exact()
    assert [table.status(robot).left_out for robot in table.up] == [[], []]
