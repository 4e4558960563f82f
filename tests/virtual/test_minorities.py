"""Frozen schedules in which a robot forgets what only one peer knows, and long goes on without that peer."""

import pytest

from tests.virtual.test_search import cases_in, require_no_violation


@pytest.mark.parametrize("case", cases_in("minorities.json"), ids=lambda case: str(case.world.seed))
def test_that_peers_longer_sums_cost_no_evidence_and_little_time(case):
    require_no_violation(case)
