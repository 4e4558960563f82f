"""In an untagged tunnel, the poses between close pins are in no other robot's solve."""

import pytest

from driftmap.model.measurements import Odometry
from tests.engines.clustered.drives import drive
from tests.engines.clustered.owner import Judge, Owner, with_prior


@pytest.mark.parametrize("dim", [2, 3])
def test_only_the_pins_are_variables(dim):
    owner = Owner(dim, with_prior(dim, [m for m in drive(dim, 41, step_m=0.2) if isinstance(m, Odometry)]))
    owner.pins = [*range(0, 41, 4)]
    assert owner.feed().last_step.issued.variables().tolist() == owner.pins
    worst, least, most = Judge([owner]).errors()
    assert worst < 0.0002 and least > 0.995 and most < 1.005
