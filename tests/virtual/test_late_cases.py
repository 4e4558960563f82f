"""Frozen schedules with old or empty disks that are not fed again."""

import pytest

from driftmap.engines.clustered.path import cuts
from tests.virtual.test_search import cases_in, require_no_violation


@pytest.mark.parametrize("case", cases_in("late_cases.json"), ids=lambda case: str(case.world.seed))
def test_no_promise_is_broken_beside_a_disk_that_is_not_fed_again(case, monkeypatch):
    if case.world.seed in (9102842, 15200035):
        # The pose is inside the piece only with the cuts that the case was found with.
        monkeypatch.setattr(cuts, "before_arrivals", lambda chain: len(chain.steps))
    require_no_violation(case)
