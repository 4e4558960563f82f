import pytest

from driftmap.engines.clustered.chain.easing import is_doubtful
from driftmap.engines.clustered.chain.fit import Fit
from driftmap.engines.clustered.sensors.screening import screening
from tests.engines.clustered.drives import chain_of, drive


@pytest.mark.parametrize("seed", range(3))
def test_a_fit_finds_its_way_with_a_gyro_that_drifts_by_radians(seed):
    chain = chain_of(3, drive(3, 900, seed, step_m=0.1, spacing_m=4.0, turn_rad=0.5, scale=0.1))
    assert not is_doubtful(Fit.reckoned(chain).settled(pinned=True))
    assert not screening.twinned(chain).any()
