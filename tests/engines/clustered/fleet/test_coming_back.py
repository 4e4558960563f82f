"""What a robot does in its first moments on an old disk."""

import pytest

from tests.engines.clustered.fleet.contact import lost
from tests.engines.clustered.fleet.table import Table
from tests.engines.clustered.fleet.test_mishaps import located


def test_a_robot_on_an_old_disk_catches_up_before_it_answers():
    table = Table({robot: located(900, robot, at_once=False) for robot in range(2)})
    table.run_until(10.0)
    disk = table.backup(0)
    before = table.rest().snapshot(0)
    table.restore(0, disk)
    table.restart(0)
    front = table.robot(0).front
    while front.is_listening(table.now_s) or front.is_fetching_map:
        assert not front.is_fetching_map  # Only an empty disk may answer 503.
        table.run_for(0.1)
    assert 1 not in lost(before, table.snapshot(0))


@pytest.mark.parametrize("trouble", ["none", "alone", "one way"])
def test_the_wait_after_a_start_is_short_if_nothing_is_to_come(trouble):
    table = Table({robot: located(300, robot) for robot in range(2)}).rest()
    if trouble != "none":
        table.isolate(0) if trouble == "alone" else table.cut(0, 1)
    table.reboot(0)
    table.run_for({"none": 2.0, "alone": 1.0, "one way": 3.6}[trouble])
    front = table.robot(0).front
    assert not front.is_listening(table.now_s) and not front.is_fetching_map
