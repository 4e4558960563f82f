"""What a robot holds must not follow the number of restarts in the shift."""

import pytest

from tests.engines.clustered.fleet.table import Table, demo

SMALL = {"mine.length_m": 80, "mine.tunnel_m": 40, "rates.speed_m_s": 2, "rates.poses_per_s": 5}
WAITS_FOR_THE_DEAD = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="a life copies an earlier one's sums once it has met everybody"
)


@pytest.mark.parametrize("has_death", [False, pytest.param(True, marks=WAITS_FOR_THE_DEAD)])
def test_the_sums_of_earlier_lives_are_joined(has_death):
    table = Table(demo(3, **SMALL, duration_s=320, **{"rates.closures_per_min": 0}))
    table.run_until(40.0)
    if has_death:
        table.kill(2)
    for second in 70.0, 110.0:
        table.run_until(second)
        table.reboot(0)
        table.reboot(1)
    table.rest()
    assert table.status(0).engine["sums"] <= 2
