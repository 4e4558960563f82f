"""Frozen schedules in which an owner's belief must agree with what its neighbours make of its evidence."""

import pytest

from driftmap.engines.clustered.recovery import keeping
from driftmap.engines.clustered.sums import delivery
from driftmap.engines.clustered.sums.holdings import Holdings
from driftmap.virtual.aims import second_lives
from driftmap.virtual.trial import case_for
from tests.virtual.test_search import cases_in, require_no_violation

CASES = {case.world.seed: case for case in cases_in("found_cases.json", "second_lives.json")}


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


def test_a_query_does_not_change_which_telling_an_owner_follows():
    require_no_violation(CASES[2142])


def test_a_closure_that_waits_for_a_dead_robot_does_not_keep_its_owners_old_cuts_in_use():
    require_no_violation(CASES[9104195])


def test_error_bars_are_not_inflated_by_a_step_that_is_true():
    require_no_violation(CASES[2112])


def test_poses_are_right_where_closures_that_are_terms_lie_among_promoted_ones():
    require_no_violation(CASES[2254])


def test_a_survey_that_only_the_unused_telling_lists_stays_in_the_evidence():
    require_no_violation(CASES[9202176])


def test_with_no_copy_of_any_term_a_short_log_still_gives_honest_poses_and_settles(monkeypatch):
    monkeypatch.setattr(keeping.KeptTerms, "between", lambda *_: ())
    monkeypatch.setattr(keeping.KeptTerms, "_adopt_orphans", lambda *_: None)
    require_no_violation(CASES[50121])


def test_a_tag_that_hangs_from_one_far_sighting_feels_the_closures_beside_it():
    require_no_violation(CASES[9201537])


def test_a_longer_lifes_conditionals_are_kept_though_the_shorter_has_outranked_them():
    require_no_violation(CASES[61046])


def test_an_owner_with_a_short_log_floods_the_receipt_that_it_keeps_itself():
    require_no_violation(CASES[60426])


def test_an_agreed_closure_does_not_wait_for_a_peers_path_that_only_the_choice_of_telling_brings():
    require_no_violation(CASES[60444])


def test_nor_does_it_if_that_path_is_in_a_sum(monkeypatch):
    monkeypatch.setattr(delivery, "MOST_UNSUMMED", 100)
    require_no_violation(second_lives(81386))


def test_a_relic_that_has_given_way_may_still_list_a_survey():
    require_no_violation(second_lives(83068))


@pytest.mark.long
def test_two_lives_joints_do_not_meet_across_a_short_piece():
    require_no_violation(case_for(9300511))


def test_a_tight_closure_six_poses_from_the_end_of_an_old_disk_is_used():
    require_no_violation(CASES[9303494])


def test_protection_is_stated_in_full_near_the_end_of_an_old_disk():
    require_no_violation(CASES[60311])


@pytest.mark.parametrize("seed", [60725, 60744])
def test_a_short_log_withdraws_no_term_that_those_beyond_it_rest_on(seed):
    require_no_violation(CASES[seed])


def test_a_first_lifes_closures_outlast_their_sum(monkeypatch):
    annulled, annul = [], Holdings.annul
    monkeypatch.setattr(Holdings, "annul", lambda x, side: annulled.append(side) or annul(x, side))
    require_no_violation(second_lives(84024))
    assert not annulled  # The sum is sound, though the term that is subtracted has tags with two tracks.


@pytest.mark.parametrize("seed", [80130, 82100])
def test_a_small_protection_in_a_nearby_query_is_not_overstated(seed):
    require_no_violation(second_lives(seed))


@pytest.mark.parametrize(
    "seed",
    [
        pytest.param(27001057, id="they lower it"),
        pytest.param(9930011, id="they raise it", marks=pytest.mark.long),
    ],
)
def test_a_protection_level_allows_for_closures_that_are_forces(seed):
    require_no_violation(case_for(seed))


def test_a_replaced_term_stays_while_the_next_of_its_life_waits_for_a_receipt():
    require_no_violation(second_lives(540115))
