"""Frozen schedules with old or empty disks that the search still fails."""

import pytest

from tests.virtual.test_search import cases_in, require_no_violation

# They are not strict, since any change in timing can turn a schedule into another.
OPEN = {
    15200035: "a closure names a pose near the end of an old disk that is not fed again",
}


@pytest.mark.parametrize("case", cases_in("late_cases.json"), ids=lambda case: str(case.world.seed))
def test_no_promise_is_broken_beside_a_disk_that_is_not_fed_again(case, request):
    if case.world.seed in OPEN:
        request.applymarker(pytest.mark.xfail(reason=OPEN[case.world.seed], raises=AssertionError))
    require_no_violation(case)
