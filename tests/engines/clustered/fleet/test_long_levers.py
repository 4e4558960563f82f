"""Paths that are long, or are in space."""

import pytest
from msgspec.structs import replace

from driftmap.audit.promises import _convergence_faults
from tests.engines.clustered.drives import drive
from tests.engines.clustered.fleet.table import Table
from tests.engines.clustered.owner import with_prior


def test_the_end_of_a_long_dead_end_is_within_a_centimetre():
    log = with_prior(2, drive(2, 10_000, seed=4, step_m=0.2))
    table = Table({0: log}).rest()
    [finding] = table.findings()
    assert table.increments and table.included(0) == {0: [[0, len(log) - 1]]}
    assert finding.compared and finding.faults == []
    assert finding.worst_m < 0.01 and finding.worst_rad < 0.001
    assert finding.smallest_ratio >= 1  # Most are far wider, for the tunnel's curvature.
    assert not list(_convergence_faults(finding))


@pytest.mark.parametrize("dim", [2, 3])
def test_catching_up_on_known_ground_does_not_cost_the_time_away(dim):
    def sent_after(poses):
        log = with_prior(dim, drive(dim, poses, step_m=20 / poses))
        table = Table({0: [replace(m, t=0.0) for m in log], 1: []})
        table.isolate(1)
        table.rest().heal()
        table.rest()
        return table.links.traffic()[0, 1].bytes

    assert sent_after(2400) < 2 * sent_after(600)
