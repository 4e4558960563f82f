"""Frozen schedules in which a robot's answer lacks some of its own measurements after a full disk."""

import pytest

from tests.virtual.test_search import cases_in, require_no_violation


# It is not strict, since any change in timing can turn a schedule into another.
@pytest.mark.xfail(raises=AssertionError, reason="some of its own path is missing from its evidence")
@pytest.mark.parametrize("case", cases_in("full_disks.json"), ids=lambda case: str(case.world.seed))
def test_an_answer_holds_the_robots_own_path_after_a_full_disk(case):
    require_no_violation(case)
