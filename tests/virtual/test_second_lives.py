"""Frozen schedules in which an owner's belief must agree with what its neighbours make of its evidence."""

import pytest

from driftmap.engines.clustered.sums import delivery
from tests.virtual.test_search import cases_in, require_no_violation

CASES = {case.world.seed: case for case in cases_in("second_lives.json")}


def test_an_owner_with_a_short_log_takes_the_longer_term_as_its_neighbours_do():
    require_no_violation(CASES[1])


def test_a_receipt_comes_back_when_the_one_that_displaced_it_has_to_wait(monkeypatch):
    monkeypatch.setattr(delivery, "MOST_UNSUMMED", 100)
    require_no_violation(CASES[323])


def test_a_force_on_summed_path_gives_way_once_that_path_is_raw(monkeypatch):
    monkeypatch.setattr(delivery, "MOST_UNSUMMED", 100)
    require_no_violation(CASES[454])


@pytest.mark.long
def test_no_answer_has_a_pose_that_is_not_in_its_evidence():
    require_no_violation(CASES[8400552])
