"""A closure that two robots have agreed, and that no belief uses, must move nobody's poses."""

import pytest

from driftmap.engines.clustered.wire.letters import CHANNELS, Answer, decode
from driftmap.geometry import GROUPS
from driftmap.model.measurements import Closure
from tests.engines.clustered.fleet.test_late_pins import PINS, SHARP, rough_convoy


def parted_while_agreeing(owner, third_after_s=None):
    """Robot 2 goes out of range just as its tight closures with robot 0 have been answered."""
    table, noise = rough_convoy(0), {"value": [0, 0, 0], "sigma": SHARP}

    def is_answer(letter):
        is_theirs = (letter.sender, letter.recipient, letter.channel) == (2 - owner, owner, CHANNELS[2])
        return is_theirs and any(isinstance(item, Answer) for item in decode(GROUPS[2], letter.body))

    table.letters.clear()
    table.give(owner, [Closure(seq=0, t=0.0, pose=i, peer=2 - owner, peer_pose=i, **noise) for i in PINS])
    while not (answers := [*filter(is_answer, table.letters)]):
        table.run_for(0.01)
    table.isolate(2)
    for letter in answers:
        table.engine(owner).read(letter)
    if third_after_s is not None:
        table.run_for(third_after_s)
        table.isolate(1)
    table.run_for(15.0)
    return table.rest()


@pytest.mark.parametrize("owner", [0, 2], ids=["it lacks a pin", "it has not come"])
def test_a_third_robots_poses_do_without_it_until_it_is_in_use(owner):
    table = parted_while_agreeing(owner)
    assert table.included(1)[owner][-1][1] == len(table.logs[owner]) - 1 - len(PINS)
    table.assert_right()
    before = [table.snapshot(robot) for robot in (0, 1)]
    table.reboot(0)
    table.rest().assert_same(*before)
    table.heal()
    table.run_for(5.0)
    table.rest().assert_exact(0.005, 5e-4)


@pytest.mark.parametrize("owner", [0, 2])
@pytest.mark.parametrize("after_s", [1.3, 4.0])
def test_so_they_do_if_that_robot_is_then_cut_off_from_both_ends(owner, after_s):
    table = parted_while_agreeing(owner, after_s)
    table.assert_right()
    table.reboot(0)
    table.heal()
    table.run_for(5.0)
    table.rest().assert_exact(0.005, 5e-4)
