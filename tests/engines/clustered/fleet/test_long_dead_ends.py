"""A dead end is a lever for whatever its first terms get wrong."""

import pytest

from driftmap.formats import open_source
from tests.engines.clustered.fleet.table import Table, logs_in
from tests.open_bugs import open_bug


def require_near(seed, turn_rad):
    mine = {"dimension": 3, "mine.layout": "straight", "mine.length_m": 1200, "control.survey": "portal"}
    rates = {"speed_m_s": 3, "poses_per_s": 2, "tilts_per_s": 1, "closures_per_min": 0}
    noise = {"odometry_m": 0.011, "odometry_rad": turn_rad}
    settings = mine | {"duration_s": 300} | {f"rates.{key}": value for key, value in rates.items()}
    settings |= {f"noise.{key}": value for key, value in noise.items()}
    source = open_source("shift", robots=1, seed=seed, overrides=settings)
    [finding] = Table(logs_in(source)).rest().findings()
    assert finding.near, f"robot 0 is {finding.distance}"


@pytest.mark.long
@pytest.mark.parametrize(("seed", "turn_rad"), [(1, 0.0016), (11, 0.0014), (21, 0.0012), (23, 0.0012)])
def test_a_long_dead_end_with_long_steps_is_at_the_batch_solution(seed, turn_rad):
    require_near(seed, turn_rad)


def test_a_pin_is_linearised_with_the_single_sightings_beyond_it():
    require_near(22, 0.0012)


@pytest.mark.parametrize("seed", [1007, *(pytest.param(x, marks=pytest.mark.long) for x in (1001, 1022))])
def test_a_prior_that_pulls_against_the_tilts_does_not_turn_the_map(seed):
    require_near(seed, 0.0009)


@pytest.mark.long
@open_bug("robot 0 is .* from the batch", "journal/bugs/bug-long-dead-end.md")
def test_a_dead_end_that_hangs_from_rough_terms():
    require_near(1002, 0.0013)
