"""A dead end is a lever for whatever its first terms get wrong."""

import pytest

from driftmap.formats import open_source
from tests.engines.clustered.fleet.table import Table, logs_in
from tests.open_bugs import open_bug


@pytest.mark.long
@open_bug("robot 0 is .* from the batch", "journal/trodden-ground.md")
def test_a_long_dead_end_with_long_steps_is_at_the_batch_solution():
    mine = {"dimension": 3, "mine.layout": "straight", "mine.length_m": 1200, "control.survey": "portal"}
    rates = {"speed_m_s": 3, "poses_per_s": 2, "tilts_per_s": 1, "closures_per_min": 0}
    noise = {"odometry_m": 0.011, "odometry_rad": 0.0016}
    settings = mine | {"duration_s": 300} | {f"rates.{key}": value for key, value in rates.items()}
    settings |= {f"noise.{key}": value for key, value in noise.items()}
    [finding] = Table(logs_in(open_source("shift", robots=1, seed=1, overrides=settings))).rest().findings()
    assert finding.near, f"robot 0 is {finding.distance}"
