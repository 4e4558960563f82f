"""A robot's answers hold all of its own measurements, though a full disk has kept it from sharing some."""

import pytest

from driftmap.engines.clustered.path import cuts
from tests.virtual.test_search import cases_in, require_no_violation


@pytest.mark.parametrize("case", cases_in("full_disks.json"), ids=lambda case: str(case.world.seed))
def test_an_answer_holds_the_robots_own_path_after_a_full_disk(case):
    require_no_violation(case)


def test_a_draft_of_some_singles_does_not_hide_the_rest_of_their_record(monkeypatch):
    """That schedule leads to such a draft only if no cut is moved off a tag."""
    monkeypatch.setattr(cuts, "before_arrivals", lambda chain: len(chain.steps))
    (case,) = (case for case in cases_in("full_disks.json") if case.world.seed == 13001064)
    require_no_violation(case)
