"""Frozen schedules in which a robot forgets what only one peer knows, and long goes on without that peer."""

import pytest

from tests.virtual.test_search import cases_in, require_no_violation


@pytest.mark.parametrize(
    "case", cases_in("minorities.json", "short_minorities.json"), ids=lambda case: str(case.world.seed)
)
def test_that_peers_longer_sums_cost_no_evidence_and_little_time(case):
    require_no_violation(case)


def test_relics_stay_for_a_closures_term_that_is_withdrawn_just_after_them():
    (case,) = (case for case in cases_in("short_minorities.json") if case.world.seed == 130160)
    case.world.settings["radio.loss"] = 0.11
    require_no_violation(case)
