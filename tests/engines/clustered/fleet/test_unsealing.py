"""A sealed sum joins the sum of its place, but an earlier life's not while a robot may hold its records."""

import pytest
from msgspec.structs import replace

from driftmap.model.measurements import Survey
from tests.engines.clustered.fleet.contact import assert_nothing_is_lost, moments
from tests.engines.clustered.fleet.table import Table, demo
from tests.engines.clustered.fleet.test_lost_start import LOST_START
from tests.engines.clustered.fleet.test_raw_for_good import raw_pieces
from tests.engines.clustered.fleet.test_restarts_leave_nothing import SMALL

LONG = LOST_START | {"duration_s": 360, "rates.poses_per_s": 10, "rates.closures_per_min": 4}


def sealed(table):
    return sum(held.is_sealed for held in table.engine(0)._mapper._holdings.sums.values())


def restarted_beside_one_peer():
    """Robot 2 holds robot 0's sealed terms as records. The rest of the fleet then vouches for its disk."""
    table = Table(demo(2, **SMALL, duration_s=420) | {2: [], 3: [], 4: []})
    table.run_until(80.0)
    table.partition([0, 2])
    table.run_until(100.0)
    table.reboot(0)
    table.run_until(140.0)
    assert table.engine(2)._mapper._raw.terms[0]
    table.heal()
    return table


def test_it_joins_its_place():
    table = restarted_beside_one_peer()
    while not sealed(table):
        assert table.now_s < 200
        table.run_for(5.0)
    table.rest().assert_exact(within_m=0.01, within_rad=0.001)
    assert not sealed(table)


def test_even_while_a_robot_is_away_with_its_records_which_loses_nothing_by_that():
    """A large fleet always has a robot away."""
    table = restarted_beside_one_peer()
    table.isolate(2)
    table.run_until(170.0)
    assert sealed(table)
    table.run_until(300.0)
    assert not sealed(table)
    assert_nothing_is_lost(list(moments(table, 2, 0, seed=1)))


def test_but_an_earlier_lifes_does_not():
    table = restarted_beside_one_peer()
    table.isolate(2)
    table.run_until(170.0)
    assert sealed(table)
    table.reboot(0)
    table.run_until(400.0)
    assert sealed(table)
    assert_nothing_is_lost(list(moments(table, 2, 0, seed=1)))


@pytest.mark.parametrize(("seed", "returns"), [(2, True), (2, False), (3, False)])
def test_a_parked_robot_keeps_the_raw_path_that_a_courier_gave_it_even_if_no_word_gets_back(seed, returns):
    """Robot 2 is out of reach from before the drive, and has no new measurement to speak of."""
    logs = {x: [replace(m, t=m.t + 30) for m in log] for x, log in demo(2, seed, **LONG).items()}
    table = Table(logs | {2: [Survey(seq=0, t=0.0, landmark=10**6, value=[900, 0], sigma=[1, 1])], 3: []})
    table.run_until(5.0)
    table.isolate(2)
    table.run_until(52.0)
    table.heal()
    table.partition([2, 3])
    table.run_until(62.0)
    assert raw_pieces(table, 2)
    table.isolate(3)
    table.run_for(20.0)
    if not returns:
        table.kill(3)
    table.heal()
    table.isolate(2)
    table.run_until(330.0)
    assert_nothing_is_lost(list(moments(table, 2, 0, seed=1)))
