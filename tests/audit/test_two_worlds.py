"""A false anchor excuses a miss only where no one answer serves two worlds that give the same logs."""

from copy import deepcopy

import numpy as np
import pytest

from driftmap.model import measurements as m
from tests.audit.test_promises import converged
from tests.audit.test_protection import covers, false_survey
from tests.audit.worlds import World, gallery, widened

OFF_M = 5.0
COVERING = 60.0  # So many times the batch's sigmas cover that.


def moved(world, false):
    """The same logs, in a mine that lies 5 m along y, and in which other anchors are false."""
    other = deepcopy(world)
    other.false = [
        name for name in world.false if isinstance(world.logs(name[0])[name[1]], m.Closure)
    ] + false
    for place in (*other.landmarks.values(), *(x for path in other.poses.values() for x in path.values())):
        place[1] += OFF_M
    return other


def passes_in(worlds, factor):
    answers = [widened(answer, factor) for answer in worlds[0].answers()]
    return [bool(covers(world, answers) and converged(world, answers).held) for world in worlds]


def prior(world, off_m=0.0, pose=0):
    value = (world.poses[0][pose] + np.array([0, off_m, 0])).tolist()
    return world.add(m.PosePrior, 0, pose=pose, value=value, sigma=[0.02, 0.02, 0.002])


def test_a_lone_prior_is_believed_since_covering_it_is_inflation_where_it_is_true():
    name = prior(world := gallery(anchored=False))
    worlds = world, moved(world, [name])
    assert passes_in(worlds, 1.0) == [True, True]
    assert passes_in(worlds, COVERING) == [False, False]


@pytest.mark.parametrize("tags", [(7, 42), (7, 21, 42)], ids=["two", "three"])
def test_so_are_surveys_that_agree_against_one_prior(tags):
    world = gallery(anchored=False)
    surveys = [false_survey(world, tag, 0.0) for tag in tags]
    world.false.append(prior(world, OFF_M))
    worlds = world, moved(world, surveys)
    assert passes_in(worlds, 1.0) == [True, True]
    assert passes_in(worlds, COVERING) == [False, False]


def test_false_surveys_excuse_no_move_that_true_ones_in_use_rule_out():
    world = gallery(anchored=False)
    surveys = [false_survey(world, tag, 0.0) for tag in (7, 21, 42, 14, 35)]
    assert passes_in((world, moved(world, surveys[:3])), 1.0) == [True, False]


def test_a_prior_may_win_against_one_survey_but_must_cover_it_since_that_serves_both_worlds():
    name = prior(world := gallery(anchored=False))
    world.false.append(false_survey(world, 21, OFF_M))
    worlds = world, moved(world, [name])
    assert passes_in(worlds, 1.0) == [True, False]
    assert passes_in(worlds, COVERING) == [True, True]


def test_and_so_it_must_if_it_wins_against_one_step_that_no_tag_spans():
    (world := World()).drive(0, [0, 0], 100, prior=True)
    name = prior(world, -OFF_M, pose=198)
    other = deepcopy(world)
    world.false, other.false = [(0, 30)], [name]
    for pose in range(60, 200, 2):
        world.poses[0][pose][1] -= OFF_M
    assert passes_in((world, other), 1.0) == [True, False]
    assert passes_in((world, other), COVERING) == [True, True]
