"""Two slips where at most one tag is in view."""

import pytest

from driftmap.model.measurements import Odometry
from tests.engines.clustered.drives import drive
from tests.engines.clustered.fleet.table import Table
from tests.engines.clustered.fleet.test_sparse_slips import with_slip
from tests.engines.clustered.owner import with_prior


@pytest.mark.parametrize("apart", [2, 8])
def test_two_slips_close_together_are_both_rejected(apart):
    log, seq = with_slip(105)
    [step] = [m for m in log if isinstance(m, Odometry) and m.to == 105 + apart]
    step.value[0] += 1.0
    snapshot = Table({0: log, 1: with_prior(2, drive(2, 30, 1, spacing_m=25.0))}).rest().snapshot(0)
    assert snapshot.evidence.rejected.tolist() == [[0, seq], [0, step.seq]]
