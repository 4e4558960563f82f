"""A camera whose ranges are all a little long."""

from dataclasses import replace

import numpy as np
import pytest

from driftmap.gaussian.problem import Problem
from driftmap.geometry import GROUPS
from driftmap.outliers.noisy_robots import noisy_robots
from tests.outliers.stories import Laps


@pytest.mark.parametrize(("sigma_m", "named"), [(0.2, set()), (0.02, {2})])
def test_it_loses_its_sightings_only_if_that_is_beyond_the_noise_that_it_states(sigma_m, named):
    laps, claims = Laps(GROUPS[2], robots=3, poses=20, places=7), []
    tags = 1.2 * laps.ring[:, :2] - 0.2 * laps.ring[:, :2].mean(axis=0)
    for robot, pose, ahead in np.ndindex(3, 20, 3):
        claim = laps.sighting((robot, pose), tag := (pose + ahead) % 7, tags[tag])
        values = claim.factor.landmark_values * [1.07 if robot == 2 else 1.0, 1.0]
        factor = replace(claim.factor, landmark_values=values, root=np.diag([1 / sigma_m, 100.0]))
        claims.append(replace(claim, factor=factor))
    assert noisy_robots(Problem(GROUPS[2], laps.paths() + claims)).scales.keys() == named
