"""Wheels spin smoothly for a few steps, where sightings are too few to place every pose."""

import numpy as np
import pytest

from driftmap.model.measurements import Sighting
from tests.engines.clustered.fleet.rides import Ride
from tests.engines.clustered.fleet.table import renumbered


@pytest.mark.parametrize(("dim", "steps"), [(2, 4), (2, 6), (3, 6)])
@pytest.mark.parametrize(("reach_m", "every"), [(4.4, 1), (7.0, 3)], ids=["one tag", "every third pose"])
def test_the_steps_are_a_conflict_and_every_pose_is_covered_in_the_mines_frame(dim, steps, reach_m, every):
    ride = Ride("spin", dim, steps, "nothing", pace_m=0.05, before=200, after=200, reach_m=reach_m)
    ride.logs[0] = renumbered([m for m in ride.logs[0] if not isinstance(m, Sighting) or m.pose % every == 0])
    table = ride.table().rest()
    named = {seq for each in table.status(0).conflicts for side in each.values() for _, seq in side}
    assert named & set(ride.false_steps) and ride.misses(table) < 3.5
    assert set(table.engine(0).poses(0, len(ride.path), 1).frames) == {"mine"}


@pytest.mark.parametrize(("dim", "steps", "seed"), [(2, 8, 0), (2, 8, 2), (2, 10, 1), (3, 6, 3), (3, 8, 4)])
def test_a_longer_spin_beside_one_tag_is_covered_and_widens_nothing_before_it(dim, steps, seed):
    ride = Ride("spin", dim, steps, "nothing", pace_m=0.05, before=200, after=200, reach_m=4.4, seed=seed)
    table = ride.table().rest()
    sigmas_m = np.linalg.eigvalsh(table.snapshot(0).landmarks.covariances)[:, -1] ** 0.5
    assert ride.misses(table) < 3.5
    # Beyond a false step, the path may at most swing about that tag.
    assert sigmas_m[:2].max() < 0.1 and sigmas_m.max() < 2 * ride.after * ride.pace_m
