"""What no belief can use is issued again by its owners."""

import pytest

from driftmap.engines.clustered.wire.tables import WholeTable
from tests.engines.clustered.fleet.table import Table
from tests.engines.clustered.fleet.test_mishaps import located, spoilt


@pytest.mark.parametrize("dead", [(), (1,)])
def test_a_sum_that_makes_no_sense_is_replaced_by_raw_path(dead, monkeypatch):
    logs = {robot: located(900, robot, start_m=2.0 * robot, at_once=False) for robot in range(2)}
    table, as_table = Table(logs | {2: []}).rest(), WholeTable.as_table
    monkeypatch.setattr(WholeTable, "as_table", lambda t: as_table(t._replace(information=spoilt(t))))
    for robot in table.up:
        (table.kill if robot in dead else table.reboot)(robot)
    assert not table.status(2).settled
    table.rest().assert_right()
    for owner in logs:
        assert (table.included(2).get(owner) == [[0, len(logs[owner]) - 1]]) == (owner not in dead)
    assert {robot for robot, _, _ in table.status(2).unsound} == set(dead)
    before = table.snapshot(0)
    table.reboot(0)
    table.rest().assert_same(before)
