"""Frozen schedules in which a robot forgets what only one peer knows, and long goes on without that peer."""

import pytest

from tests.virtual.test_search import cases_in, require_no_violation

OPEN = {
    110051: "closures on path that three lives have cut differently are lost",
    120119: "39 closures on the path of an old disk that is not fed again stay out",
    120150: "eight measurements of a wiped robot are lost",
    130239: "a pose is 1.2 mrad off in a catch-up",
    130263: "six measurements of a robot with an old disk are lost when it dies",
    130318: "a relic keeps out the finer cuts of raw path, and so six new closures",
    131098: "a settled robot has a tag 454 mm off, where one has moved",
}


def marked(case):
    reason = OPEN.get(case.world.seed)
    marks = [pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)] if reason else []
    return pytest.param(case, marks=marks, id=str(case.world.seed))


@pytest.mark.parametrize("case", [*map(marked, cases_in("minorities.json", "short_minorities.json"))])
def test_that_peers_longer_sums_cost_no_evidence_and_little_time(case):
    require_no_violation(case)
