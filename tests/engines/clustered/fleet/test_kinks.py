"""A piece is summed only if its table stays right where later evidence may put its tags."""

import pytest

from tests.engines.clustered.drives import drive
from tests.engines.clustered.fleet.table import Table
from tests.engines.clustered.fleet.test_uneven_sightings import with_two_sensors
from tests.engines.clustered.owner import with_prior


def test_loose_tags_between_sharp_ones_turn_no_tunnel():
    logs = {robot: [m for m in with_two_sensors(robot) if m.t < 20] for robot in (0, 1)}
    Table(logs).rest().assert_exact(within_m=0.002)


@pytest.mark.long
def test_a_dead_end_with_a_tag_every_two_metres_is_within_a_centimetre():
    logs = {n: with_prior(2, drive(2, 2000, n, step_m=0.25, spacing_m=2.0, reach_m=5.0)) for n in (0, 1)}
    assert Table(logs).rest().findings()[0].worst_m < 0.01


def test_an_even_sensor_is_summed():
    log = with_prior(2, drive(2, 600, step_m=0.1, spacing_m=4.0))
    table = Table({0: log}).rest()
    table.assert_exact(within_m=0.002)
    assert table.total("raw_records") < 5 and table.total("sums")
