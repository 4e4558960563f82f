"""The floor under a settle time."""

import pytest

from driftmap.formats import open_source
from driftmap.virtual import simulate


@pytest.mark.parametrize("kbps", [2, 10])
def test_the_floor_is_not_above_the_settle_time_on_a_slow_radio(kbps):
    source = open_source("demo", robots=4, seed=1, overrides={"duration_s": 10, "radio.kbps": kbps})
    settling = simulate(source, seed=1).report.settling
    assert 0 < settling.least_floor_s < settling.floor_s <= settling.settle_s
