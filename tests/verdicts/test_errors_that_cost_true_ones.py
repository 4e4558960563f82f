"""A sensor's steady error, which the error bars should cover at no cost in evidence or in width."""

import pytest

from tests.open_bugs import open_bug_with_control
from tests.verdicts.mines import Camera, Inclinometer, Mine, Wheels, go
from tests.verdicts.told import DISPUTED, REJECTED, played


@pytest.mark.long
@open_bug_with_control(DISPUTED, "not traced")
def test_a_slightly_wrong_tag_size_in_space_disputes_no_tag(trigger):
    mine = Mine(0, 40, dim=3).hang_tags(3)
    for robot, scale in enumerate([1, 1 + 0.03 * trigger, 1]):
        mine.drive(robot, [go(40, 2)], Camera(scale=scale), hz=10)
    played(mine).require_undisputed()


@open_bug_with_control(DISPUTED, "not traced")
def test_scales_that_differ_between_robots_dispute_no_tag(trigger):
    mine = Mine(2, 60).hang_tags()
    for robot, scale in enumerate([1, 1 + 0.03 * trigger, 1 - 0.03 * trigger]):
        mine.drive(robot, [go(60, 2)], Camera(scale=scale), Wheels(scale=scale), hz=10)
    (told := played(mine)).require_undisputed()
    told.require_narrow()


@open_bug_with_control(REJECTED, "a lean must show without any one survey")
def test_an_inclinometers_offset_costs_no_survey(trigger):
    mine = Mine(2, 30, dim=3, bend=0).hang_tags(3)
    mine.drive(0, [go(30, 2)], Inclinometer(0.003, 5, (0.015 * trigger, 0)), hz=10, prior=False)
    for tag in 2, 4, 6, 5:
        mine.survey(tag, 0.002)
    played(mine).require_kept("survey")
