"""A detector or an odometry that falls behind for some seconds, and then catches up."""

import numpy as np

from tests.open_bugs import open_bug_with_control
from tests.verdicts.mines import Camera, Mine, Wheels, cruise
from tests.verdicts.told import MISSED, played

WHY = "journal/bugs/bug-sensors-that-catch-up.md"


@open_bug_with_control(MISSED, WHY)
def test_a_detector_that_is_late_for_a_while_is_covered(trigger):
    mine, late = Mine(0, 50).hang_tags(10), range(200, 300)
    mine.drive(0, [cruise(50, 1)], Wheels(0.003, 0.0007), Camera(every=2), hz=10)
    for each in mine.of_kind("sighting") if trigger else ():
        if each["pose"] + 5 in late:
            each.update(pose=each["pose"] + 5, t=each["t"] + 0.51, false=True)
        elif each["pose"] in late:
            mine.measurements[0].remove(each)
    played(mine).require_covered()


@open_bug_with_control(MISSED, WHY)
def test_poses_are_covered_while_the_odometry_is_held(trigger):
    mine = Mine(0, 80, bend=0.0).hang_tags(5, last_m=15)
    mine.drive(0, [cruise(40, 2)], Wheels(0.004, 0.001), hz=5)
    *held, leap = mine.of_kind("odometry")[120:140]
    for step in held if trigger else ():
        leap["value"] = np.add(leap["value"], step["value"]).tolist()
        step.update(value=[0.0] * 3, false=True)
    played(mine).require_covered()
