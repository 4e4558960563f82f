"""A gyro's bias that the log shows is found, bounded truly and covered, and costs nothing true."""

import numpy as np

from tests.open_bugs import with_control
from tests.verdicts.mines import (
    Camera,
    Mine,
    Wheels,
    go,
    stop,
    there_and_back,
)
from tests.verdicts.told import (
    played,
    require_bound,
)


@with_control
def test_a_minute_among_tags_has_a_gyros_bias_covered(trigger):
    mine = Mine(3, 160, bend=0.02).hang_tags(8, last_m=60)
    mine.drive(0, [go(150, 1)], Wheels(bias_deg_s=0.1 if trigger else 0))
    played(mine).require_covered(4.5)


@with_control
def test_a_gyros_bias_shows_at_100_poses_a_second(trigger):
    mine, hz = Mine(0, 200, bend=0.02).hang_tags(8, last_m=120), 100 if trigger else 20
    share = (20 / hz) ** 0.5  # The noise of a second is the same at either rate.
    wheels = Wheels(0.002 * share, 0.0005 * share, bias_deg_s=0.1)
    mine.drive(0, [go(200, 1)], wheels, Camera(every=hz // 10), hz=hz)
    played(mine).require_covered(4.5)


@with_control
def test_a_quiet_gyros_bias_costs_no_true_prior(trigger):
    mine, bias_deg_s = Mine(0, 60).hang_tags(), 0.3 if trigger else 0
    for robot, own_deg_s in enumerate([bias_deg_s, 0]):
        sensors = Wheels(sigma_rad=0.0001, bias_deg_s=own_deg_s), Camera(every=5)
        mine.drive(robot, there_and_back(60, 1.5), *sensors, hz=5, start_m=60 * robot, left_m=0.4 * robot)
    told = played(mine)
    told.require_kept("pose_prior")
    require_bound(told.status, "gyro_yaw_rad", np.radians(bias_deg_s) / 5)


@with_control
def test_sigmas_that_follow_the_speed_leave_the_gyros_bound_true(trigger):
    mine = Mine(1, 90, bend=0.02).hang_tags()
    noise = (0.0001, 0.0001, (0.03, 0.008)) if trigger else (0.0016, 0.0005)
    mine.drive(0, [go(90, 1), stop(1)], Wheels(*noise, bias_deg_s=0.1))
    require_bound(played(mine).status, "gyro_yaw_rad", np.radians(0.1) / 20)
