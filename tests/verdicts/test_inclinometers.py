"""Inclinometers that are stuck or badly mounted, and sound ones beside a biased gyro."""

import numpy as np
import pytest

from tests.open_bugs import with_control
from tests.verdicts.mines import (
    Camera,
    Inclinometer,
    Mine,
    Wheels,
    cruise,
    go,
)
from tests.verdicts.told import (
    played,
)


@with_control
def test_a_stuck_inclinometer_is_not_believed_on_a_ramp(trigger):
    mine = Mine(2, 60, dim=3, grade=0.14).hang_tags()
    mine.drive(0, [go(60, 1.5)], Camera(every=2), Inclinometer(0.003, every=10), hz=10)
    if trigger:
        last, *stuck = (tilt for tilt in mine.of_kind("tilt") if tilt["t"] > 12)
        for tilt in stuck:
            tilt["value"] = last["value"]
    played(mine).require_covered()


@with_control
def test_a_gyros_bias_costs_no_true_tilts(trigger):
    mine = Mine(2, 60, dim=3).hang_tags()
    wheels = Wheels(sigma_rad=0.0001, bias_deg_s=0.1, tipping_deg_s=(0.1, -0.1) if trigger else (0, 0))
    mine.drive(0, [go(60, 1)], wheels, Camera(every=2), Inclinometer(0.005, every=4))
    played(mine).require_kept("tilt", but=len(mine.of_kind("tilt")) // 10)


@with_control
def test_an_askew_inclinometer_disputes_no_tag(trigger):
    mine = Mine(0, 30, dim=3).hang_tags()
    for robot, askew_rad in enumerate([(0, 0), (0.01, -0.03) if trigger else (0, 0)]):
        sensors = Camera(every=2), Inclinometer(0.002, every=4, askew_rad=askew_rad)
        mine.drive(robot, [go(30, 1.5)], *sensors, hz=10, start_m=30 * robot, prior=robot == 0)
    told = played(mine)
    told.require_undisputed()
    told.require_kept("sighting", but=3)


@pytest.mark.long
@with_control
def test_an_inclinometer_that_is_upside_down_costs_no_survey(trigger):
    mine = Mine(0, 60, dim=3, bend=0, grade=0).hang_tags(4, first_m=0)
    camera = Camera(0.03, gives_positions=True, reach_m=7)
    inclinometer = Inclinometer(0.01, every=5, askew_rad=(np.pi if trigger else 0, 0))
    mine.drive(0, [cruise(30, 2)], Wheels(0.004, 0.001), camera, inclinometer, hz=10, prior=False)
    for tag in 0, 1, 2, 7, 15:
        mine.survey(tag)
    told = played(mine)
    told.require_kept("survey")
    told.require_covered(6)


@with_control
def test_an_offset_of_roll_that_only_one_survey_shows_is_covered(trigger):
    mine = Mine(2, 60, dim=3, bend=0, grade=0).hang_tags()
    inclinometer = Inclinometer(0.002, every=2, askew_rad=(0.015 if trigger else 0, 0))
    mine.drive(0, [cruise(30, 2)], Camera(every=2), inclinometer, hz=10, prior=False)
    for tag in 0, 4, 10, 5:  # Only the last is on the other wall.
        mine.survey(tag)
    played(mine).require_covered()
