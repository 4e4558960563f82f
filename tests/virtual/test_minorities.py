"""Frozen schedules in which a robot forgets what only one peer knows, and long goes on without that peer."""

import pytest

from tests.virtual.test_search import cases_in, require_no_violation


def marked(case):
    lost = pytest.mark.xfail(strict=True, raises=AssertionError, reason="nothing ties one pin's raw path")
    return pytest.param(case, marks=[lost] * (case.world.seed == 217), id=str(case.world.seed))


@pytest.mark.parametrize("case", [*map(marked, cases_in("minorities.json"))])
def test_that_peers_longer_sums_cost_no_evidence_and_little_time(case):
    require_no_violation(case)
