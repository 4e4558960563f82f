"""Where tunnels of different widths meet, the rock is where it is drawn, and nowhere else."""

import numpy as np
import pytest

from tests.clearance.test_drawings import ALONG_THE_DRIFT, DRIFT, walls_of
from tests.clearance.test_routes import clear, tags
from tests.open_bugs import with_control


def two_headings(trigger):
    return [([[30, 0], [60, 20]], 10), ([[30, 0], [15, 30]], 9)][: 1 + trigger]


def legs_of_many_widths(trigger):
    way = np.array([np.cos(0.4), np.sin(0.4)])
    return [(np.outer([s, s + 2], way) + np.array([30, 0]), 10 + 0.01 * s * trigger) for s in range(0, 30, 2)]


@with_control
@pytest.mark.parametrize(("headings", "x"), [(two_headings, 32), (legs_of_many_widths, 34.5)])
def test_wide_headings_stop_at_the_far_wall(headings, x, trigger):
    walls = walls_of((DRIFT, 4), *headings(trigger))
    assert clear([[10, 0], [x, 0], [x, -2.8]], walls, tags(ALONG_THE_DRIFT, 0.0)).least_m < 0, "rock is clear"


@with_control
def test_a_staggered_junction_is_open(trigger):
    x = 40 if trigger else 50
    walls = walls_of((DRIFT, 4.5), ([[30, 0], [31, 40]], 6), ([[x, 0], [x, -40]], 6))
    assert clear([[x, 0], [x, -8]], walls, tags(ALONG_THE_DRIFT, 0.0)).least_m > 2, "a tunnel is shut"


@with_control
def test_a_curve_with_a_width_for_each_short_leg_is_open(trigger):
    angles = np.arange(61) * 0.8 / 30
    line = 30 * np.column_stack([np.sin(angles), 1 - np.cos(angles)])
    widths_m = 5 + trigger * np.random.default_rng(0).integers(5, size=60) / 10
    walls = walls_of(*((line[n : n + 2], width_m) for n, width_m in enumerate(widths_m)))
    assert clear(line[8:-8], walls, tags(line[::8], 0.0)).least_m > 2.4, "the curve is pinched"
