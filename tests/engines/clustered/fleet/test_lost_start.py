"""Robots start with raw path and raw closures. A peer that hears part of what follows keeps all it had."""

import pytest

from tests.engines.clustered.fleet.contact import assert_each_is_right, assert_nothing_is_lost, moments
from tests.engines.clustered.fleet.table import Table, demo

LOST_START = {
    "duration_s": 40,
    "mine.length_m": 60,
    "mine.tunnel_m": 40,
    "control.priors": 0,
    "control.survey_spacing_m": 25,
    "rates.speed_m_s": 4,
    "rates.sightings": 0.5,
    "rates.closures_per_min": 20,
    "noise.closure_m": 0.02,
    "noise.closure_rad": 0.002,
}


@pytest.mark.parametrize("seed", [1, 2, 5])
def test_closures_on_raw_path_stay_in_use_wherever_a_contact_ends(seed):
    table = Table(demo(2, seed, **LOST_START) | {2: []})
    table.run_until(22.0)
    table.isolate(2)
    table.run_until(38.0)
    snapshots = list(moments(table, 2, 0, seed=1))
    assert_nothing_is_lost(snapshots)
    assert_each_is_right(snapshots[::4], table.logs)


@pytest.mark.parametrize("seed", [5, 6])
def test_promoted_closures_stay_in_use_though_the_sums_come_last(seed):
    settings = LOST_START | {"control.priors": 1, "duration_s": 92, "mine.length_m": 90}
    table = Table(demo(2, seed, **settings) | {2: [], 3: [], 4: []})
    table.run_until(40.0)
    for robot in 2, 3, 4:
        table.isolate(robot)
    table.run_until(90.0)
    snapshots = list(moments(table, 4, 0, seed=2, sums_last=True))
    assert_nothing_is_lost(snapshots)
    assert_each_is_right(snapshots[::4], table.logs)
