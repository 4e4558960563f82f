"""Pauses that are long over should not hold up a fleet's settling."""

from tests.engines.clustered.fleet.table import Table, demo
from tests.engines.clustered.fleet.test_traffic import SMALL
from tests.open_bugs import with_control


@with_control
def test_two_pauses_that_are_over_delay_no_settling(trigger):
    table = Table(demo(3, 0, **SMALL | {"rates.closures_per_min": 0}, duration_s=40))
    table.run_until(10.0)
    for _ in range(1 + trigger):
        table.pause(1)
        table.run_for(4.5)
        table.resume(1)
        table.run_for(1.0)
    table.run_until(55.0)
    assert all(table.status(robot).settled for robot in table.up), "not settled 15 s after the stop"
