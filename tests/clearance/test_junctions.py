"""Several wide headings end on one narrow drive, at one spot or close together, from either side."""

from itertools import pairwise

import numpy as np
import pytest
import shapely

from driftmap.world.slabs import slabs_of
from tests.clearance.mines import towards

HEADING_M = 30


def drawn(rng, root, way, width_m):
    """As one line, or as short legs with a surveyed width each."""
    cuts_m = np.linspace(0, HEADING_M, rng.choice([2, 16, 41]))
    return [(root + np.outer(leg, way), width_m - rng.uniform(0, 0.2)) for leg in pairwise(cuts_m)]


@pytest.mark.parametrize("seed", range(60))
def test_each_stops_at_the_far_wall_and_takes_nothing_from_the_others(seed):
    rng = np.random.default_rng(seed)
    half_m, spots = rng.uniform(1.5, 2.5), rng.uniform([20, -14], [70, 14], (20_000, 2))
    lines = [(np.array([[0.0, 0, 0], [90, 0, 0]]), 2 * half_m)]
    depths_m = half_m - np.abs(spots[:, 1])  # How far each spot is inside a tunnel.
    apart_m = rng.choice([0, rng.uniform(3, 12)])
    sides = [1, rng.choice([-1, 1]) if apart_m else 1]
    for x, side, angle in zip((40, 40 + apart_m), sides, rng.uniform([1.7, 0.4], [2.7, 1.3]), strict=True):
        root, way, width_m = np.array([x, 0.0, 0]), towards(side * angle), rng.uniform(6, 11)
        lines += drawn(rng, root, way, width_m)
        along_m, aside_m = ((spots - root[:2]) @ [[way[0], -way[1]], [way[1], way[0]]]).T
        bounds_m = along_m, HEADING_M - along_m, width_m / 2 - abs(aside_m), half_m + side * spots[:, 1]
        depths_m = np.maximum(depths_m, np.min(bounds_m, axis=0))
    floor = shapely.union_all(slabs_of(*zip(*lines, strict=True)).outlines)
    is_open = shapely.contains_xy(floor, *spots.T)
    out_m = np.hypot(*(spots - [40, 0]).T) * (not apart_m)  # One heading may end on the other too.
    is_sure = (depths_m > 0.11) & ~((out_m > 3) & (out_m < 7) & (spots[:, 1] > half_m))
    assert is_open[is_sure].all(), "a tunnel is walled off"
    assert not is_open[(depths_m < -0.01) & (spots[:, 1] < 0)].any(), "rock is open"
