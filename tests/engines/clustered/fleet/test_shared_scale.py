"""One robot's camera and wheels are off alike, as when its odometry takes its scale from the tags."""

import pytest

from tests.engines.clustered.fleet.table import Table
from tests.engines.clustered.fleet.test_noisy_own_map import too_far
from tests.engines.clustered.fleet.test_tag_sizes import logs_with, too_long, worst_sigmas


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a camera is only compared with its own wheels")
@pytest.mark.parametrize("wheels", [1.02, 1.015])
def test_a_scale_that_only_peers_show_is_covered(wheels):
    logs = logs_with(lambda log, camera: too_long(too_far(log, camera), wheels), 1.02)
    assert worst_sigmas(Table(logs).rest()) < 6
