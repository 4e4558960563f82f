"""Steps that differ from each other by more than their sigmas."""

from functools import cached_property

import numpy as np
import pytest

from driftmap.engines.clustered.sensors.calibration_pool import Pool, Shown
from driftmap.geometry import GROUPS
from tests.engines.clustered.fleet.rides import Ride
from tests.engines.clustered.fleet.test_calibration import converged


class Shaking(Ride):
    @cached_property
    def path(self):
        ahead = self.pace_m * np.arange(self.before + self.steps + self.after + 1)[:, None] * np.eye(3)[0]
        return np.random.default_rng(7 + self.seed).normal(ahead, self._sigma(0.0075, 0.0015))

    @cached_property
    def _moves(self):
        return (self.group.difference(self.path[:-1], self.path[1:]),) * 2


def test_a_vehicle_that_shakes_on_a_rough_floor_is_not_widened():
    for seed in range(10):
        assert Shaking("none", seed=seed).table().rest().findings()[0].median_ratio < 1.2


def test_a_short_drive_that_understates_its_noise_is_no_wider_than_it_needs():
    assert converged(Ride("park", understated=10, seed=1).table().rest()).held


@pytest.mark.parametrize(("dim", "times", "seed"), [(3, 10, 5), (2, 10, 107), (2, 4, 107)])
def test_so_much_jitter_is_covered_though_the_tags_lean_the_other_way(dim, times, seed):
    ride = Ride("park", dim, understated=times, seed=seed)
    assert ride.misses(ride.table().rest()) < 4.5


def test_sharp_turns_and_stops_are_not_taken_for_noise():
    turning, noisy = [0.9, 0.4, 1.0, 11.8, 1.6, 9.8], [1.4, 1.3, 1.4, 11.8, 1.6, 9.8]
    pools = (
        Pool(GROUPS[2], [Shown(np.eye(5), -np.arange(8.0), [], 280, np.array(x), np.ones((2, 1)))])
        for x in (turning, noisy)
    )
    assert [each.calibration.variance for each in pools] == [1, 4]
