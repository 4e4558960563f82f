"""A log is cut short or put back from a backup, while the notes and the archive stay as they were."""

import pytest

from driftmap.robot.back import ADMITTED_NOTE
from tests.engines.clustered.fleet.table import Table, demo
from tests.engines.clustered.fleet.test_mishaps import located


def shorten(table, robot, kept, as_release_0_3):
    disk = table.backup(robot)
    del disk.log[round(kept * len(disk.log)) :]
    if as_release_0_3:
        own = (key for key in disk.notes() if key.startswith(ADMITTED_NOTE[:2]) and key != ADMITTED_NOTE)
        disk.write_notes(dict.fromkeys(own), sync=True)
    table.restore(robot, disk, feed_again=False)
    table.restart(robot)


@pytest.mark.parametrize("as_release_0_3", [False, True])
@pytest.mark.parametrize("kept", [0.0, 0.4, 0.9, 0.99])
def test_it_answers_and_is_whole_once_it_is_given_the_rest(kept, as_release_0_3):
    table = Table(demo(2, duration_s=50)).rest()
    shorten(table, 1, kept, as_release_0_3)
    for _ in range(2):
        table.run_for(8.0)
        assert table.snapshot(1).landmarks.ids.tolist() == table.snapshot(0).landmarks.ids.tolist()
        table.reboot(1)
    table.give(1, [])
    table.rest().assert_exact(0.01, 1e-3)


def test_notes_of_another_log_of_the_same_length_are_not_believed():
    notes, later = Table({0: located(900, 0)}).rest().hosts[0].disk.notes(), Table({0: []})
    later.run_for(5.0)
    later.give(0, located(900, 3, start_m=3.0))
    later.rest().lose_archive(0)
    later.reboot(0, notes)
    later.rest().assert_exact()
