"""Frozen schedules in which disks are lost, and robots die."""

import pytest

from driftmap.virtual.trial import case_for
from tests.virtual.test_search import cases_in, require_no_violation


@pytest.mark.parametrize("case", cases_in("lost_disks.json"), ids=lambda case: str(case.world.seed))
def test_no_promise_is_broken_after_a_lost_disk(case):
    require_no_violation(case)


@pytest.mark.long
def test_a_keepers_copy_from_a_peers_earlier_life_is_set_right_before_the_next_restart():
    require_no_violation(case_for(7720003))
