"""A detector or an odometry that falls behind for some seconds, and then catches up."""

import numpy as np
import pytest

from tests.open_bugs import with_control
from tests.verdicts.drawn.rigs import pick
from tests.verdicts.mines import Camera, Mine, Wheels, cruise
from tests.verdicts.told import played


@with_control
def test_a_detector_that_is_late_for_a_while_is_covered(trigger):
    mine, late = Mine(0, 50).hang_tags(10), range(200, 300)
    mine.drive(0, [cruise(50, 1)], Wheels(0.003, 0.0007), Camera(every=2), hz=10)
    for each in mine.of_kind("sighting") if trigger else ():
        if each["pose"] + 5 in late:
            each.update(pose=each["pose"] + 5, t=each["t"] + 0.51, false=True)
        elif each["pose"] in late:
            mine.measurements[0].remove(each)
    played(mine).require_covered()


@with_control
def test_poses_are_covered_while_the_odometry_is_held(trigger):
    mine = Mine(0, 80, bend=0.0).hang_tags(5, last_m=15)
    mine.drive(0, [cruise(40, 2)], Wheels(0.004, 0.001), hz=5)
    *held, leap = mine.of_kind("odometry")[120:140]
    for step in held if trigger else ():
        leap["value"] = np.add(leap["value"], step["value"]).tolist()
        step.update(value=[0.0] * 3, false=True)
    played(mine).require_covered()


@pytest.mark.parametrize(
    "seed", [0, 2, *(pytest.param(x, marks=pytest.mark.long) for x in (1, *range(3, 14)))]
)
def test_so_is_one_at_any_rate(seed):
    rng = np.random.default_rng(seed)
    hz, m_s, late_s = pick(rng, 5, 10, 20), pick(rng, 1, 2), pick(rng, 0.2, 0.4, 1)
    mine, lag = Mine(seed, 70, dim=pick(rng, 2, 2, 3)).hang_tags(pick(rng, 5, 10)), round(late_s * hz)
    mine.drive(0, [cruise(35, m_s)], Camera(every=max(hz // 5, 1)), hz=hz)
    late = range(10 * hz, pick(rng, 13, 20, 28) * hz)
    for each in mine.of_kind("sighting"):
        if each["pose"] + lag in late:
            each.update(pose=each["pose"] + lag, t=each["t"] + late_s + 0.01, false=True)
        elif each["pose"] in late:
            mine.measurements[0].remove(each)
    played(mine).require_covered()
