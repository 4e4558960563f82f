"""A camera's sightings are one pose late, on a short drive with no stop."""

import pytest

from tests.engines.clustered.fleet.test_calibration import sigmas_off_with_a_late_camera


def test_a_late_camera_is_covered_at_a_steady_speed():
    assert sigmas_off_with_a_late_camera({"duration_s": 30}).max() < 6


@pytest.mark.parametrize("seed", [1, 4, 9])
def test_one_turn_that_shows_it_is_not_taken_for_a_false_step(seed):
    assert sigmas_off_with_a_late_camera({"duration_s": 30}, seed).max() < 4.5
