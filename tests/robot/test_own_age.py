"""The status says when the log last grew."""

import pytest

from driftmap.formats import open_source
from driftmap.virtual import VirtualFleet


def test_the_age_of_the_newest_own_measurement_outlasts_a_restart():
    fleet = VirtualFleet(open_source("demo", robots=1, overrides={"duration_s": 2}))
    assert fleet.status(0).own_age_s is None
    fleet.run_shift()
    fleet.run_for(20)
    fleet.restart(0)
    assert fleet.status(0).own_age_s == pytest.approx(20, abs=0.6)
