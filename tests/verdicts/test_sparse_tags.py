"""Faults beside the last tag of a tunnel, where little else can tell them apart."""

from tests.open_bugs import with_control
from tests.verdicts.mines import Camera, Mine, Wheels, cruise
from tests.verdicts.told import played

UNDISPUTED = "the disputed tags are not the moved ones"


@with_control
def test_a_stand_that_begins_at_the_last_tag_is_covered(trigger):
    def stuck(t, step):
        return step * [0, 0, 1] if trigger and 12.3 < t < 17.3 else None

    mine = Mine(20, 40).hang_tags(20, last_m=24)
    mine.drive(0, [cruise(20, 2)], Wheels(slip=stuck), Camera(every=2), hz=10)
    played(mine).require_covered()


@with_control
def test_the_last_tags_move_along_the_tunnel_is_disputed(trigger):
    mine = Mine(23, 40).hang_tags(12, last_m=34)
    mine.move_tag(3, [-0.3 * trigger, 0], after_s=45)
    for robot in 0, 1:
        mine.drive(robot, [cruise(20, 2)], Camera(every=2), hz=5, start_s=50 * robot)
    told = played(mine)
    told.require_covered()
    assert told.status.disputed == [3] * trigger, UNDISPUTED
