"""Narrow places that are short, or under the side of a ramp."""

import numpy as np
import pytest

from driftmap import Walls
from tests.clearance.mines import UP, towards
from tests.clearance.test_routes import clear, tags


@pytest.mark.parametrize("seed", range(20))
def test_a_door_keeps_its_width_however_its_ends_miss_its_neighbours(seed):
    rng = np.random.default_rng(seed)
    way, length_m, misses_m = (
        towards(rng.uniform(0, 7)),
        rng.uniform(0.2, 1.2),
        rng.choice([-0.01, 0, 0.01], 2),
    )
    spans = [0, 50], np.array([50, 50 + length_m]) + misses_m, [50 + length_m, 100]
    walls = Walls([np.outer(span, way) for span in spans], [6, 2.4, 6])
    known = tags(np.outer(range(0, 100, 6), way), 0.0)
    found = clear(np.outer([40, 60], way), walls, known, radius_m=1.5)
    assert found.least_m == pytest.approx(-0.3, abs=0.01)


@pytest.mark.parametrize(("length_m", "aside_m"), [(0.4, 0.5), (0.8, 0.6), (0.8, 0.3), (0.1, 0.1)])
def test_so_does_one_that_is_off_centre(length_m, aside_m):
    door = [[50, aside_m, 0], [50 + length_m, aside_m, 0]]
    lines = [[0.0, 0, 0], [50, 0, 0]], door, [[50 + length_m, 0, 0], [100, 0, 0]]
    walls, known = Walls([*map(np.array, lines)], [6, 2.4, 6]), tags([[x, 0] for x in range(0, 100, 6)], 0.0)
    found = clear([[40, 0], [60, 0]], walls, known, radius_m=1.5)
    assert found.least_m == pytest.approx(-0.3 - aside_m, abs=0.01)


@pytest.mark.parametrize("degrees", [12, 20, 30])
@pytest.mark.parametrize("grade", [1 / 7, 1 / 5])
def test_the_side_of_a_ramp_is_a_wall_from_below_and_none_for_who_drives_up_it(degrees, grade):
    ramp = np.array([30, 0, 0]) + np.outer([0, 56], towards(np.radians(degrees)) + grade * UP)
    walls = Walls([np.array([[0.0, 0, 0], [100, 0, 0]]), ramp], [5, 5])
    known = tags([*([x, -2.4, 1.5] for x in range(0, 100, 6)), *np.linspace(*ramp, 10) + UP], 0.0)
    for x in range(39, 50):
        assert clear([[x, 2, 0]], walls, known, radius_m=1).least_m == pytest.approx(-0.5, abs=0.01)
    assert clear([[20, 0, 0], ramp[0], ramp.mean(axis=0)], walls, known, radius_m=1).least_m > 1.4
