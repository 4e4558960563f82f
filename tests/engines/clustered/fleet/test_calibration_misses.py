"""Errors of calibration that the evidence shows, and that error bars still miss."""

import pytest

from tests.engines.clustered.fleet.test_calibration import sigmas_off_with_a_late_camera


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the audit finds the lag, but no robot does")
def test_a_late_camera_is_covered_at_a_steady_speed():
    assert sigmas_off_with_a_late_camera({"duration_s": 30}).max() < 6
