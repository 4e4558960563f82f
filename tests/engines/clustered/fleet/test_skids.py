"""A wheel slips a little, above all just before a robot parks, when few sightings can test it yet."""

import pytest
from msgspec.structs import replace

from driftmap.model.measurements import Odometry
from tests.engines.clustered.drives import drive
from tests.engines.clustered.fleet.table import Table, renumbered
from tests.engines.clustered.owner import with_prior


def skidding(dim, slip_m, parked_s):
    log = with_prior(dim, drive(dim, 400))
    [step] = [m for m in log if isinstance(m, Odometry) and m.to == 199]
    step.value[0] += slip_m
    return Table({0: [replace(m, t=m.t + parked_s * (m.t > step.t)) for m in log]}), step


@pytest.mark.parametrize(("dim", "slip_m"), [(2, 0.15), (2, 0.1), (3, 0.15)])
@pytest.mark.parametrize("parked_s", [6, 0])
def test_a_skid_before_a_stop_is_all_that_is_rejected(dim, slip_m, parked_s):
    table, step = skidding(dim, slip_m, parked_s)
    assert table.rest().snapshot(0).evidence.rejected.tolist() == [[0, step.seq]]
    assert not len(table.snapshot(0).landmarks.disputed)
    table.assert_exact()


def test_it_is_rejected_though_the_robot_restarts_while_parked_and_again_later():
    table, step = skidding(2, 0.1, 10)
    table.run_for(step.t + 6)
    table.reboot(0)
    table.rest().reboot(0)
    assert table.rest().snapshot(0).evidence.rejected.tolist() == [[0, step.seq]]
    table.assert_exact()


def test_a_true_jerk_is_kept():
    log = with_prior(2, drive(2, 400))
    jerks = [m for m in log if isinstance(m, Odometry)][50::50]
    for step in jerks:
        step.from_, step.value[0] = step.from_ - 2, step.value[0] + 0.1
    skipped = {step.to - n for step in jerks for n in (1, 2)}
    log = [m for m in log if (m.to if isinstance(m, Odometry) else m.pose) not in skipped]
    table = Table({0: renumbered(log)}).rest()
    assert table.snapshot(0).evidence.rejected.tolist() == []
    table.assert_exact()
