"""Frozen schedules in which a robot forgets what only one peer knows, and long goes on without that peer."""

import pytest

from tests.open_bugs import open_violation
from tests.virtual.test_search import cases_in, require_no_violation

OPEN = {
    130318: open_violation(
        "converges", r"robot \d lacks .* closure", "a relic keeps out raw path's finer cuts"
    ),
    130160: open_violation("shrinks", r"robot \d no longer has 2 ", "closures to a dead robot are withdrawn"),
}


def marked(case):
    return pytest.param(case, marks=OPEN.get(case.world.seed, ()), id=str(case.world.seed))


@pytest.mark.parametrize("case", [*map(marked, cases_in("minorities.json", "short_minorities.json"))])
def test_that_peers_longer_sums_cost_no_evidence_and_little_time(case):
    require_no_violation(case)


def test_relics_stay_for_a_closures_term_that_is_withdrawn_just_after_them():
    (case,) = (case for case in cases_in("short_minorities.json") if case.world.seed == 130160)
    case.world.settings["radio.loss"] = 0.11
    require_no_violation(case)
