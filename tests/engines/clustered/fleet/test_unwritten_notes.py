"""A robot whose disk has refused the notes of its terms is killed. Nothing is lost, or counted twice."""

import pytest

from tests.engines.clustered.fleet.table import Table
from tests.engines.clustered.fleet.test_mishaps import located


def acknowledged(start_m):
    table = Table({0: located(600, 0), 1: []}).rest()
    table.give(1, located(400, 1, start_m=start_m))
    while table.acknowledged[1] < len(table.logs[1]) - 1:
        table.run_for(0.01)
    return table


def test_no_increment_leaves_before_its_notes_are_on_the_disk(monkeypatch):
    table = Table({0: located(600, 0)})
    disk = table.hosts[0].disk
    with monkeypatch.context() as patch:
        patch.setattr(disk, "write_notes", lambda *_: False)
        table.run_for(25.0)
        assert table.increments and not disk.archive.sums.rows
    table.rest().assert_exact()
    assert disk.archive.sums.rows


@pytest.mark.parametrize("start_m", [0.0, 200.0], ids=["known ground", "new ground"])
def test_flooded_terms_that_a_restart_forgets_count_once(start_m):
    table = acknowledged(start_m)
    table.fill_disk(1)
    table.run_for(25.0)
    assert table.included(0)[1] == [[0, table.acknowledged[1]]]
    table.power_loss(1)
    table.isolate(1)
    table.free_disk(1)
    table.restart(1)
    table.rest().heal()
    table.run_for(5.0)
    table.rest().assert_exact(0.01, 1e-3)
    assert table.total("sums_overlapping") == 0
