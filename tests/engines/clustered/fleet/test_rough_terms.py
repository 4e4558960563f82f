"""Rough sensors: a term is right before the path that follows it is shared, and ranges join frames."""

import numpy as np
import pytest

from tests.engines.clustered.fleet.table import Table, renumbered
from tests.engines.clustered.fleet.test_rough_sensors import RANGE_ALONE, USUAL, drive

RING = {
    n: (15 + 2.0 * (-1) ** n) * np.array([np.sin(n * np.pi / 12), -np.cos(n * np.pi / 12)]) for n in range(24)
}


@pytest.mark.parametrize("seed", [0, 6])
def test_rough_ranges_leave_the_margin_that_a_sums_rounding_needs(seed):
    ways = (0.0, 0.1 / 15), (np.pi, -0.1 / 15)
    table = Table(
        {
            robot: drive(seed + robot, (1.0, 0.01), RING, (0.0, -15.0, heading), turn, poses=300)
            for robot, (heading, turn) in enumerate(ways)
        }
    )
    table.run_until(23.0)
    assert min(finding.smallest_ratio for finding in table.findings()) > 1.025


def test_a_robot_with_ranges_alone_and_no_prior_shapes_the_map_as_in_the_batch():
    Table({0: drive(1, USUAL), 1: renumbered(drive(2, RANGE_ALONE)[1:])}).rest().assert_exact(0.01, 0.001)
