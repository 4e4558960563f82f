"""A life on a backup pins a pose of the backup for a stranger, and is then cast out."""

from msgspec.structs import replace

from tests.engines.clustered.fleet.table import Table, renumbered
from tests.engines.clustered.fleet.test_mishaps import closure
from tests.engines.clustered.fleet.test_new_disks import drive, later
from tests.open_bugs import with_control


def trusted(peer_pose):
    return replace(closure(peer_pose, 0, peer_pose, [0.0, 0.0, 0.0]), trusted=True)


@with_control
def test_an_outcasts_pin_costs_the_first_drive_no_closure(trigger):
    first = drive(400, 1)
    kept = [m for m in first if m.t < 10.0]
    table = Table({0: kept, 1: drive(200, 2), 2: drive(200, 3)})
    table.isolate(2)
    table.run_until(11.0)
    table.kill(0)
    disk = table.backup(0)
    table.restart(0)
    table.give(0, first[len(kept) :])
    table.give(1, [trusted(38), trusted(47)])
    had = table.rest().included(1)[1]
    assert had == [[0, len(table.logs[1]) - 1]]

    table.restore(0, disk)
    table.logs[0] = renumbered([*kept, *later(drive(200, 5, 30.0), table.now_s + 4.0, 200)])
    table.hosts[0].feed.rewind(len(kept) - 1)
    table.heal()
    table.isolate(1)
    table.restart(0)
    table.give(2, [trusted(95), trusted(149)] * trigger)
    table.run_for(25.0)
    table.heal()
    table.run_for(30.0)
    assert table.status(0).state == "stalled"
    assert table.included(1)[1] == had, "closures are lost"
