"""Where the audit and the robots disagree about sigmas of kilometres."""

import numpy as np
import pytest

from driftmap.geometry import GROUPS
from driftmap.model.measurements import Closure, Odometry, PosePrior
from tests.engines.clustered.drives import drive
from tests.engines.clustered.fleet.table import Table, renumbered
from tests.engines.clustered.fleet.test_unused_axes import POSES, TIGHT, WHEELS
from tests.engines.clustered.owner import with_prior


def ring(seed):
    group, rng = GROUPS[3], np.random.default_rng(seed)

    def link(a, b, sigma):
        step = (b - a) % POSES * np.array([1.5, 0, 0, 0, 0, 2 * np.pi / POSES])
        value = group.exp(step + rng.normal(size=6) * sigma * [1, 1, 0, 0, 0, 1])
        return {"seq": 0, "t": 0.0, "value": value.tolist(), "sigma": sigma}

    log = [PosePrior(seq=0, t=0.0, pose=0, value=group.identity().tolist(), sigma=[1e-4] * 6)]
    log += [Odometry(from_=n, to=n + 1, **link(n, n + 1, WHEELS)) for n in range(POSES - 1)]
    log += [Closure(pose=a, peer=0, peer_pose=b, **link(a, b, TIGHT)) for a, b in [(39, 0), (38, 1), (37, 0)]]
    return renumbered(log)


@pytest.mark.xfail(raises=AssertionError, reason="its normal equations keep no digit of the unused axes")
def test_the_audit_passes_the_error_bars_of_posted_unused_axes():
    for seed in range(6):
        [finding] = Table({0: ring(seed)}).rest().findings()
        assert finding.smallest_ratio >= 1, seed


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the audit goes by the heading alone")
def test_the_audit_agrees_on_the_frame_of_a_prior_with_a_sigma_of_ten_kilometres():
    log = with_prior(2, drive(2, 30))
    log[0].sigma = [1e4, 1e4, 0.01]
    [finding] = Table({0: log}).rest().findings()
    assert not finding.unclaimed
