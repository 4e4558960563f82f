"""Frozen schedules in which a robot forgets what only one peer knows, and long goes on without that peer."""

import pytest

from tests.virtual.test_search import cases_in, require_no_violation

OPEN = {
    90000: "six of a dead robot's measurements are lost",
    90018: "four measurements are lost",
    90023: "stored closures are not joined to their other ends in time",
    90026: "365 measurements are lost",
}


def marked(case):
    reason = OPEN.get(case.world.seed)
    marks = [pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)] if reason else []
    return pytest.param(case, marks=marks, id=str(case.world.seed))


@pytest.mark.parametrize("case", [*map(marked, cases_in("minorities.json"))])
def test_that_peers_longer_sums_cost_no_evidence_and_little_time(case):
    require_no_violation(case)
