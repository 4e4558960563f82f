"""A receiver or a driver that has nothing new, and gives its last reading again."""

from tests.open_bugs import with_control
from tests.verdicts.mines import Camera, Mine, Wheels, cruise
from tests.verdicts.told import played


@with_control
def test_a_fix_that_is_held_in_a_tunnel_does_not_hold_the_vehicle(trigger):
    mine = Mine(0, 100).hang_tags(5, last_m=20)
    mine.drive(0, [cruise(45, 2)], Wheels(0.004, 0.001), hz=5)
    last = [mine.prior(0, pose, 0.1, 0.02) for pose in range(5, 51, 5)][-1]
    for pose in range(55, 200, 5) if trigger else ():
        mine.prior(0, pose, 0.1, 0.02).update(value=last["value"], false=True)
    played(mine).require_covered()


@with_control
def test_a_step_that_is_repeated_among_tags_is_found_or_covered(trigger):
    mine = Mine(0, 140).hang_tags(10)
    mine.drive(0, [cruise(70, 2)], Wheels(0.004, 0.001), Camera(every=2, field_rad=2.4), hz=5)
    held, *later = mine.of_kind("odometry")[200:250]
    for step in later if trigger else ():
        step.update(value=held["value"], false=True)
    played(mine).require_covered()
