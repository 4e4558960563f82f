"""A client may say that its measurements pause. That saves the robot a wait, and promises nothing."""

import pytest

from tests.engines.clustered.fleet.table import Table, demo
from tests.engines.clustered.fleet.test_traffic import SMALL


def announce(table):
    for robot in table.up:
        table.robot(robot).front.pause()
        table._stirred[robot] = None


@pytest.mark.parametrize("is_announced", [False, True])
def test_the_last_piece_is_cut_at_once_only_if_the_pause_is_announced(is_announced):
    table = Table(demo(1, 0, **SMALL, duration_s=25))
    table.run_shift()
    if is_announced:
        announce(table)
    table.run_for(0.5)
    assert (table.status(0).engine["measurements"] == len(table.logs[0])) == is_announced


def test_pauses_that_are_announced_in_vain_cost_no_measurement():
    table = Table(demo(3, 1, **SMALL | {"rates.closures_per_min": 60}, duration_s=30))
    for at_s in 8.0, 21.0, 21.5, 22.0:
        table.run_until(at_s)
        announce(table)
    table.run_until(26.0)
    assert not any(table.status(robot).settled for robot in table.up)
    table.run_shift()
    announce(table)
    assert table.settle(30.0) is not None
    table.assert_exact()
