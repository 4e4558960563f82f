"""Two false surveys among a few that each give one axis, with no prior."""

import json

import numpy as np
import pytest

from driftmap.robot.queries import JointQuery
from tests.open_bugs import with_control
from tests.verdicts.mines import UNMEASURED, Camera, Mine, cruise
from tests.verdicts.test_ties_that_go_uncovered import partly_surveyed
from tests.verdicts.told import played


@with_control
def test_two_false_partial_surveys_are_rejected_or_covered(trigger):
    mine = Mine(134, 60, bend=0.01).hang_tags(6)
    mine.drive(0, [cruise(20, 3)], hz=4, prior=False)
    for tag, free, off_m in (5, 1, 0), (6, 0, 0), (7, 1, 0), (11, 0, -8), (10, 1, 8):
        survey = mine.survey(tag, off_m=off_m * trigger)
        survey["value"][free], survey["sigma"][free] = 0.0, UNMEASURED
    played(mine).require_covered()


@pytest.mark.parametrize("seed", [10, 2], ids=["it would roll the map", "it has turned the map round"])
def test_a_wrong_tag_size_does_not_pass_for_one_false_survey(seed):
    played(partly_surveyed(seed, 0.04, 0, Camera(scale=1.02))).require_covered()


def drawn(seed):
    """Four to seven surveys, of which up to two are false."""
    mine, rng = Mine(seed, 60, bend=[0.01, 0.04][seed % 2]).hang_tags(6), np.random.default_rng([seed, 3])
    mine.drive(0, [cruise(20, 3)], hz=4, prior=False)
    count = rng.integers(4, 8)
    for number, tag in enumerate(rng.permutation(len(mine.tags))[:count].tolist()):
        survey = mine.survey(tag, off_m=rng.choice([-8, 8]) * (number < seed % 3))
        free = (number + seed // 3) % 2
        survey["value"][free], survey["sigma"][free] = 0.0, UNMEASURED
    return mine


@pytest.mark.parametrize("seed", [17, 26, 38, 62, 1127])
def test_and_so_are_two_among_a_few(seed):
    played(drawn(seed)).require_covered()


def test_where_one_mistake_explains_them_as_well_as_two_no_place_is_said_to_be_protected():
    """Three of the four fit exactly, as they would in a mine that lay so, and had one false survey."""
    told = played(mine := drawn(32))
    assert sum(each["false"] for each in mine.of_kind("survey")) == 2
    assert len(told.snapshot.evidence.rejected) == 1 and told.finding().fit < 1.1
    tags = told.snapshot.landmarks
    placed = tags.ids[np.array(tags.frames) == "mine"].tolist()
    answer = json.loads(told.table.query(0, JointQuery(tuple(placed), ())))
    assert placed and answer["protection_m"] == [None] * len(placed)


def test_and_two_among_five_that_tie_in_many_ways():
    played(drawn(1229)).require_covered()


@pytest.mark.parametrize("seed", [32, 2035, 2078], ids=["a tie", "two placings", "any three would fit"])
def test_tags_that_only_such_surveys_put_in_the_mines_frame_are_at_the_batch_solution(seed):
    finding = played(drawn(seed)).finding()
    assert finding.compared and finding.near and finding.smallest_ratio >= 1, finding.distance
