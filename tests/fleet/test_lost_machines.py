"""What the report of a run on many machines can't yet say about one that fails."""

from types import SimpleNamespace

import pytest

from driftmap.fleet.auditing.gather import Gathered
from driftmap.fleet.plan import Layout, Plan
from driftmap.fleet.record import MachineRecord
from driftmap.fleet.roll import Seat, Stage, Standing


@pytest.mark.xfail(strict=True, reason="a machine that is lost during the audit fails the run")
def test_a_machine_that_is_lost_during_the_audit_is_no_failure_of_the_robots():
    plan = Plan(hosts=["north", "south"])
    gathered = Gathered({index: MachineRecord({index: 5}) for index in range(2)}, [], 0.0, 1.0)

    gathered.lose(SimpleNamespace(plan=plan, layout=Layout(plan, range(2))), 1)

    assert gathered.absent == [1] and not gathered.records[1].failures


@pytest.mark.xfail(strict=True, reason="the seats know only what was acknowledged by the last roll call")
def test_a_returning_machine_is_held_to_what_it_acknowledged_after_its_last_roll_call():
    seat, acknowledged = Seat(machines=2, patience_s=10, at_s=0), {7: 41}
    seat.hear(Standing(1, "fleet", Stage.READY, now_s=5, acknowledged=dict(acknowledged)), at_s=5)
    acknowledged[7] += 20

    assert seat.hear(Standing(1, "fleet"), at_s=9).promised == acknowledged
