"""A sound robot may stop where it sees no tag."""

import pytest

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
