"""Frozen schedules in which a robot forgets what only one peer knows, and long goes on without that peer."""

import pytest

from tests.open_bugs import open_violation
from tests.virtual.test_search import cases_in, require_no_violation

LOST = "lost", r"robot \d has lost for good \d measurements"
LEFT_OUT = "converges", r"robot \d lacks its own closure"
OPEN = {
    110051: open_violation(*LOST, "closures on path that three lives have cut differently are lost"),
    120119: open_violation(*LEFT_OUT, "39 closures on the path of an old disk that is not fed stay out"),
    120150: open_violation(*LOST, "eight measurements of a wiped robot are lost"),
    130318: open_violation(*LEFT_OUT, "a relic keeps out the finer cuts of raw path, and so six closures"),
    131098: open_violation("false_settled", r".* mm \(landmark 7\)", "a tag that has moved is 454 mm off"),
}


def marked(case):
    return pytest.param(case, marks=OPEN.get(case.world.seed, ()), id=str(case.world.seed))


@pytest.mark.parametrize("case", [*map(marked, cases_in("minorities.json", "short_minorities.json"))])
def test_that_peers_longer_sums_cost_no_evidence_and_little_time(case):
    require_no_violation(case)
