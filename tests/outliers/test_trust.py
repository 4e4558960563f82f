"""Trust ends at 100 sigma, and the status says so."""

import pytest
from msgspec.structs import replace

from driftmap.model.measurements import Closure, Sighting
from tests.engines.clustered.drives import drive
from tests.engines.clustered.fleet.table import Table, renumbered
from tests.engines.clustered.owner import with_prior


def trusting(**settings):
    log = with_prior(2, drive(2, 200, step_m=0.1, **settings))
    return [replace(m, trusted=True) if isinstance(m, Sighting) else m for m in log]


def test_a_misread_sighting_loses_its_trust_and_the_robot_reaches_the_batch():
    log = trusting()
    [*_, misread] = (m for m in log if isinstance(m, Sighting) and m.pose == 100)
    misread.landmark = 0
    table = Table({0: log}).rest()
    assert table.findings()[0].worst_m < 0.01
    assert any(first <= misread.seq <= last for _, first, last in table.status(0).distrusted)


@pytest.mark.parametrize(("off_m", "is_lost"), [(0.0, False), (2.0, False), (10.0, True), (1e4, True)])
def test_a_trusted_closure_is_rejected_only_if_it_is_absurd(off_m, is_lost):
    value, sigma = [10.0 + off_m, 0.0, 0.0], [0.05, 0.05, 0.01]
    closure = Closure(seq=0, t=0.0, pose=50, peer=0, peer_pose=150, value=value, sigma=sigma, trusted=True)
    table = Table({0: (log := renumbered([*trusting(), closure]))}).rest()
    assert table.snapshot(0).evidence.rejected.tolist() == [[0, log[-1].seq]] * is_lost
    assert table.status(0).distrusted == [(0, log[-1].seq, log[-1].seq)] * is_lost
    assert table.findings()[0].worst_m < 0.01
