"""A short shift with no fault, in which each robot's wheels and gyro are off in their own way."""

from tests.virtual.test_search import cases_in, require_no_violation


def test_error_bars_cover_errors_that_every_robot_has_found():
    require_no_violation(*cases_in("biased_fleets.json"))
