"""A sound robot may stop where it sees no tag."""

import json

import pytest

from driftmap.robot.queries import JointQuery
from tests.open_bugs import with_control
from tests.verdicts.mines import Camera, Inclinometer, Mine, go, stop
from tests.verdicts.told import played


@with_control
def test_a_planner_is_answered_after_a_blind_stop_with_tilts(trigger):
    mine = Mine(18, 60, dim=3).hang_tags(last_m=10)
    legs = [go(30, 3), stop(5), go(30, 3)] if trigger else [go(60, 3)]
    mine.drive(0, legs, Camera(every=2), Inclinometer(0.004, 1), hz=2)
    told = played(mine)
    try:
        sigmas = told.nearby_sigmas([0])
    except ValueError as error:
        pytest.fail(f"the query fails: {error}")
    assert sigmas.max() < 5


@pytest.mark.parametrize(("dim", "hz"), [(2, 20), (3, 5), (2, 1)])
@pytest.mark.parametrize(("stop_s", "is_bounded"), [(2, True), (5, True), (10, False)])
def test_a_stop_that_is_too_short_for_a_lift_leaves_the_protection_level_bounded(dim, hz, stop_s, is_bounded):
    mine = Mine(hz, 60, dim=dim).hang_tags(3, last_m=15)
    mine.drive(0, [go(35, 3), stop(stop_s), go(10, 3)], hz=hz)
    for tag in range(1, 6):
        mine.survey(tag)
    told = json.loads(played(mine).table.query(0, JointQuery((), (len(mine.poses[0]) - 1,))))
    assert (told["protection_m"] != [None]) == is_bounded
