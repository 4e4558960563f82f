"""What a robot does in its first moments on an old disk."""

import pytest

from tests.engines.clustered.fleet.contact import lost
from tests.engines.clustered.fleet.table import Table
from tests.engines.clustered.fleet.test_mishaps import located


@pytest.mark.xfail(
    strict=True, reason="an old disk looks like any other until the catch-up is well under way"
)
def test_a_robot_on_an_old_disk_catches_up_before_it_answers():
    table = Table({robot: located(900, robot, at_once=False) for robot in range(2)})
    table.run_until(10.0)
    disk = table.backup(0)
    before = table.rest().snapshot(0)
    table.restore(0, disk)
    table.restart(0)
    front = table.robot(0).front
    while front.is_listening(table.now_s) or front.is_fetching_map:
        table.run_for(0.1)
    assert 1 not in lost(before, table.snapshot(0))
