"""A short shift with no fault, in which each robot's wheels and gyro are off in their own way."""

from dataclasses import replace

import pytest

from tests.virtual.test_search import cases_in, require_no_violation


def test_error_bars_cover_errors_that_every_robot_has_found():
    require_no_violation(*cases_in("biased_fleets.json"))


@pytest.mark.parametrize("seed", [7730001, 7730020, 7730027])
def test_a_large_bias_in_each_long_step_is_found_and_costs_no_step_or_survey(seed):
    (case,) = cases_in("biased_fleets.json")
    require_no_violation(replace(case, world=replace(case.world, seed=seed)))
