"""A vehicle's control loop, among peers that keep sending news."""

import pytest

from driftmap.formats import open_source
from driftmap.virtual import VirtualFleet

HZ = 20


@pytest.mark.long
def test_a_healthy_vehicle_seldom_waits_for_its_pose():
    fleet, waits = VirtualFleet(open_source("underfold", robots=8, seed=1), feed_s=1 / HZ), []
    for turn in range(20 * HZ, 50 * HZ):
        fleet.run_until(turn / HZ)
        waits.append(fleet.robot(0).front.reckoned() is None)
        fleet.pose(0)
    assert sum(waits) <= len(waits) / 100, f"too many calls wait: {sum(waits)} of {len(waits)}"
