"""A sensor's steady error, which the error bars should cover at no cost in evidence or in width."""

import pytest

from tests.open_bugs import open_bug_with_control, with_control
from tests.verdicts.mines import Camera, Inclinometer, Mine, Wheels, go
from tests.verdicts.told import DISPUTED, REJECTED, played


def one_wrong_tag_size(share):
    mine = Mine(0, 40, dim=3).hang_tags(3)
    for robot, scale in enumerate([1, 1 + share, 1]):
        mine.drive(robot, [go(40, 2)], Camera(scale=scale), hz=10)
    return mine


@pytest.mark.long
@with_control
def test_a_slightly_wrong_tag_size_in_space_disputes_no_tag(trigger):
    played(one_wrong_tag_size(0.03 * trigger)).require_undisputed()


def scales_that_differ(share):
    mine = Mine(2, 60).hang_tags()
    for robot, scale in enumerate([1, 1 + share, 1 - share]):
        mine.drive(robot, [go(60, 2)], Camera(scale=scale), Wheels(scale=scale), hz=10)
    return mine


@open_bug_with_control(DISPUTED, "not traced")
def test_scales_that_differ_between_robots_dispute_no_tag(trigger):
    (told := played(scales_that_differ(0.03 * trigger))).require_undisputed()
    told.require_narrow()


def askew_inclinometer(roll_rad):
    mine = Mine(2, 30, dim=3, bend=0).hang_tags(3)
    mine.drive(0, [go(30, 2)], Inclinometer(0.003, 5, (roll_rad, 0)), hz=10, prior=False)
    for tag in 2, 4, 6, 5:
        mine.survey(tag, 0.002)
    return mine


@open_bug_with_control(REJECTED, "a lean must show without any one survey")
def test_an_inclinometers_offset_costs_no_survey(trigger):
    played(askew_inclinometer(0.015 * trigger)).require_kept("survey")
