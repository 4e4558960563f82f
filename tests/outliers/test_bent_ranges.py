"""A camera whose ranges are all a little long."""

from dataclasses import replace

import numpy as np

from driftmap.gaussian.problem import Problem
from driftmap.geometry import GROUPS
from driftmap.outliers.sensors.noisy_robots import noisy_robots
from tests.outliers.stories import Laps


def named(factors, sigma_m):
    """Each robot's ranges are so many times the true ones."""
    laps, claims = Laps(GROUPS[2], robots=len(factors), poses=20, places=7), []
    tags = 1.2 * laps.ring[:, :2] - 0.2 * laps.ring[:, :2].mean(axis=0)
    for robot, pose, ahead in np.ndindex(len(factors), 20, 3):
        claim = laps.sighting((robot, pose), tag := (pose + ahead) % 7, tags[tag])
        values = claim.factor.landmark_values * [factors[robot], 1.0]
        factor = replace(claim.factor, landmark_values=values, root=np.diag([1 / sigma_m, 100.0]))
        claims.append(replace(claim, factor=factor))
    return set(noisy_robots(Problem(GROUPS[2], laps.paths() + claims)).scales)


def test_it_loses_its_sightings_only_if_that_is_beyond_the_noise_that_it_states():
    assert named([1.0, 1.0, 1.07], 0.02) == {2}
    assert not named([1.0, 1.0, 1.07], 0.2)


def test_and_only_if_the_others_agree_far_better():
    assert named([0.99, 1.0, 1.01, 1.005, 0.85], 0.05) == {4}
    assert not named([0.94, 1.0, 1.07, 1.06, 0.85], 0.05)
