"""Retired path joins the sum of its place, but not while a robot may hold only its records."""

import pytest
from msgspec.structs import replace

from driftmap.model.measurements import Survey
from tests.engines.clustered.fleet.contact import assert_nothing_is_lost, moments
from tests.engines.clustered.fleet.table import Table, demo
from tests.engines.clustered.fleet.test_retiring_in_part import LOST_START
from tests.engines.clustered.fleet.test_retiring_path import raw_pieces

LONG = LOST_START | {"duration_s": 360, "rates.poses_per_s": 10, "rates.closures_per_min": 4}


def sealed(table):
    return sum(held.is_sealed for held in table.engine(0)._mapper._holdings.sums.values())


def with_raw_path():
    table = Table(demo(2, 1, **LONG) | {2: []})
    table.run_until(22.0)
    assert raw_pieces(table, 2)
    return table


def test_retired_path_joins_its_place():
    table = with_raw_path()
    table.run_until(70.0)
    assert sealed(table)
    table.rest().assert_exact(within_m=0.01, within_rad=0.001)
    assert not sealed(table)


def test_but_not_while_a_robot_is_away_with_its_records():
    table = with_raw_path()
    table.isolate(2)
    table.run_until(120.0)
    table.reboot(0)
    table.run_until(300.0)
    assert sealed(table)
    assert_nothing_is_lost(list(moments(table, 2, 0, seed=1)))


@pytest.mark.parametrize("seed", [2, 3], ids=["a sum has all of a piece but one step", "whole pieces"])
def test_nor_if_it_is_parked_and_got_them_from_a_courier(seed):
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
    table.heal()
    table.isolate(2)
    table.run_until(330.0)
    assert_nothing_is_lost(list(moments(table, 2, 0, seed=1)))
