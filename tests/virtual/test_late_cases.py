"""Frozen schedules with old or empty disks that the search still fails."""

import pytest

from driftmap.engines.clustered.path import cuts
from tests.virtual.test_search import cases_in, require_no_violation

# They are not strict, since any change in timing can turn a schedule into another.
OPEN = {
    9102842: "poses that hang from a short log get a protection_m of over 1.5 times the audit's",
    15200035: "a closure names a pose in raw path with tags, whose end an old disk has lost",
}
LOST_END = 9103946  # The same bug, with today's cuts and no other fault.


@pytest.mark.parametrize("case", cases_in("late_cases.json"), ids=lambda case: str(case.world.seed))
def test_no_promise_is_broken_beside_a_disk_that_is_not_fed_again(case, request, monkeypatch):
    if case.world.seed in OPEN:
        # The pose is inside the piece only with the cuts that the case was found with.
        monkeypatch.setattr(cuts, "before_arrivals", lambda chain: len(chain.steps))
        request.applymarker(pytest.mark.xfail(reason=OPEN[case.world.seed], raises=AssertionError))
    if case.world.seed == LOST_END:
        request.applymarker(pytest.mark.xfail(reason=OPEN[15200035], raises=AssertionError, strict=True))
    require_no_violation(case)
