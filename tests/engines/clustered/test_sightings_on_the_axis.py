"""A sighting's noise keeps an inverse, in whatever form screening puts it."""

import numpy as np
import pytest
from msgspec.structs import replace

from driftmap.engines.clustered.sensors.screening.screening import snooped
from driftmap.model.measurements import Sighting
from tests.engines.clustered.drives import chain_of, drive


@pytest.mark.parametrize("value", [[0.0, 0.0], [0.0, 0.0, 0.0], [2.0, 0.3, np.pi / 2]])
def test_screening_finds_a_false_sighting_at_the_sensor_or_right_above_it(value):
    log = drive(len(value), 60)
    false = [m for m in log if isinstance(m, Sighting)][40]
    log[false.seq] = replace(false, value=value)
    chain = chain_of(len(value), log)
    findings = snooped(chain, np.ones(len(chain.steps), bool), np.ones(len(chain.sightings), bool))
    assert findings.false.tolist() == [false.seq]
