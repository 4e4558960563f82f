"""Steps that are all noisier than they say are no faults, and a real fault still shows among them."""

import pytest
from msgspec.structs import replace

from driftmap.model.measurements import Odometry
from tests.engines.clustered.fleet.table import Table, demo
from tests.engines.clustered.fleet.test_calibration import converged


def stating_a_tenth(seed):
    [log] = demo(1, seed, duration_s=25, **{"noise.odometry_m": 0.02, "noise.odometry_rad": 0.005}).values()
    return [replace(m, sigma=[x / 10 for x in m.sigma]) if isinstance(m, Odometry) else m for m in log]


@pytest.mark.parametrize("seed", [1, 2])
def test_no_step_is_rejected_or_in_a_conflict(seed):
    table = Table({0: stating_a_tenth(seed)}).rest()
    assert not len(table.snapshot(0).evidence.rejected) and not table.status(0).conflicts
    assert converged(table).held


def test_a_slip_among_them_is_rejected_alone():
    log = stating_a_tenth(1)
    step = next(m for m in log if isinstance(m, Odometry) and m.t > 12)
    log[step.seq] = replace(step, value=[step.value[0] + 1.0, *step.value[1:]])
    assert Table({0: log}).rest().snapshot(0).evidence.rejected.tolist() == [[0, step.seq]]
