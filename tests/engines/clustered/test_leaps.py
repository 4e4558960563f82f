"""A step that leaps is doubted, whatever else breaks the path near it."""

from msgspec.structs import replace

from tests.engines.clustered.drives import drive
from tests.engines.clustered.owner import Owner, with_prior


def test_a_leap_before_a_step_that_measures_nothing_stops_no_robot():
    log = with_prior(2, drive(2, 80, reach_m=0.0))
    log[20] = replace(log[20], value=[3.0, 0.0, 0.0])
    log[50] = replace(log[50], sigma=[5.0, 5.0, 1.0])
    owner = Owner(2, log).feed()
    assert owner.covered() == list(range(len(log)))
    assert owner.last_step.issued.doubtful.tolist() == [20]
