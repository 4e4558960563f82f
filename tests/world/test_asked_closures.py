"""A scenario's closures are made, or it says that they can't be."""

import numpy as np
import pytest

from driftmap import InputError
from driftmap.formats import open_source
from driftmap.model.measurements import Closure


def shift_of(robots, per_min, duration_s=30, seed=0, **more):
    settings = {"duration_s": duration_s, "mine.length_m": 400, "rates.closures_per_min": per_min, **more}
    return open_source("dense-closures", robots=robots, seed=seed, overrides=settings)


def closures_of(shift):
    return [(robot, m) for robot in shift.robots for m in shift.measurements(robot) if isinstance(m, Closure)]


@pytest.mark.parametrize(
    ("robots", "seed", "more"), [(6, 0, {}), (5, 1, {"dimension": 3}), (2, 2, {"rates.loading_s": 5})]
)
def test_robots_that_would_not_meet_drive_in_pairs(robots, seed, more, residuals_at_truth):
    shift = shift_of(robots, 1667, 60, seed, **{"mine.length_m": 4000, **more})
    closures = closures_of(shift)
    assert len(closures) == pytest.approx(1667 * robots, rel=0.15)
    apart_m = [np.linalg.norm(m.value[:2]) for _, m in closures]
    assert max(apart_m) < 4 and residuals_at_truth(shift)[Closure][0].std() == pytest.approx(1, abs=0.05)


@pytest.mark.parametrize("seed", range(3))
def test_the_scenario_ties_many_pairs_of_robots(seed):
    closures = closures_of(open_source("dense-closures", seed=seed))
    assert len(closures) > 4500 and len({frozenset((robot, m.peer)) for robot, m in closures}) >= 24


def test_a_lone_robot_cannot_make_them():
    with pytest.raises(InputError, match=r"0 of the 3,000 closures of rates\.closures_per_min"):
        shift_of(1, 6000)


@pytest.mark.parametrize(("per_min", "more"), [(100, {}), (1667, {"rates.in_pairs": "false"})])
def test_a_shortfall_that_is_small_or_chosen_is_told(per_min, more):
    shift = shift_of(6, per_min, **more)
    assert len(closures_of(shift)) < per_min and "closures of rates.closures_per_min" in shift.notes[0]
