"""A vehicle whose bearings go clockwise, and one whose detector hangs."""

import pytest

from tests.engines.clustered.fleet.table import Table
from tests.open_bugs import open_bug_with_control, with_control
from tests.verdicts.mines import Mine, Wheels, cruise
from tests.verdicts.told import DISPUTED, MISSED, Told, played


def with_a_third_vehicle(is_clockwise):
    mine = Mine(1, 45).hang_tags(6)
    for robot, start_m in enumerate([0, 20]):
        mine.drive(robot, [cruise(20, 1)], hz=10, start_m=start_m)
    mine.drive(2, [cruise(20, 1)], hz=10, start_m=10)
    for each in mine.measurements[2] if is_clockwise else ():
        if each["kind"] == "sighting":
            each["value"][1] *= -1
    return mine


@pytest.mark.long
@with_control
def test_clockwise_bearings_leave_every_robot_covered(trigger):
    table = Table((mine := with_a_third_vehicle(trigger)).logs()).rest()
    for robot in table.up:
        (told := Told(mine, table, robot)).require_covered()
        assert told.nearby_sigmas(range(0, 200, 50)).max() < 5, MISSED
        finding = told.finding()
        assert finding.compared and finding.near and finding.smallest_ratio >= 1


@pytest.mark.long
@open_bug_with_control(DISPUTED, "journal/bugs/bug-one-vehicle-hooked-up-wrongly.md")
def test_clockwise_bearings_dispute_no_tag_that_peers_see(trigger):
    played(with_a_third_vehicle(trigger)).require_undisputed()


@with_control
def test_a_detector_that_hangs_does_not_stop_the_path(trigger):
    mine = Mine(0, 50).hang_tags(10)
    mine.drive(0, [cruise(50, 1)], Wheels(0.004, 0.001), hz=5)
    seen, hung = mine.of_kind("sighting"), range(101, 131)
    mine.measurements[0] = [x for x in mine.measurements[0] if x.get("pose") not in hung]
    for pose in hung if trigger else ():
        again = {"pose": pose, "t": float(mine.times[0][pose]), "false": True}
        mine.measurements[0] += [each | again for each in seen if each["pose"] == hung[0] - 1]
    played(mine).require_covered()
