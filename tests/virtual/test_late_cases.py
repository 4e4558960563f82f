"""Frozen schedules with old or empty disks that are not fed again."""

import pytest

from driftmap.engines.clustered.path import cuts
from tests.virtual.test_search import cases_in, require_no_violation

# They are not strict, since any change in timing can turn a schedule into another.
OPEN = {
    9102842: "poses that hang from a short log get a protection_m of over 1.5 times the audit's",
}


@pytest.mark.parametrize("case", cases_in("late_cases.json"), ids=lambda case: str(case.world.seed))
def test_no_promise_is_broken_beside_a_disk_that_is_not_fed_again(case, request, monkeypatch):
    if case.world.seed in (*OPEN, 15200035):
        # The pose is inside the piece only with the cuts that the case was found with.
        monkeypatch.setattr(cuts, "before_arrivals", lambda chain: len(chain.steps))
    if case.world.seed in OPEN:
        request.applymarker(pytest.mark.xfail(reason=OPEN[case.world.seed], raises=AssertionError))
    require_no_violation(case)
