"""Frozen schedules in which disks are lost, and robots die."""

import pytest

from tests.virtual.test_search import cases_in, require_no_violation

# They are not strict, since any change in timing can turn a schedule into another.
OPEN = {
    1015: "relics of a first life keep out a term that the owner's short log has in part",
    13000876: "relics of a first life keep out the longer terms of a second, whose log is gone",
}


@pytest.mark.parametrize("case", cases_in("lost_disks.json"), ids=lambda case: str(case.world.seed))
def test_no_promise_is_broken_after_a_lost_disk(case, request):
    if bug := OPEN.get(case.world.seed):
        request.applymarker(pytest.mark.xfail(reason=bug, raises=AssertionError, strict=False))
    require_no_violation(case)
