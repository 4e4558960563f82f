"""Odometry that stops counting in a tunnel with no tags, while its vehicle drives on."""

import json

import numpy as np
import pytest

from driftmap.robot.queries import JointQuery
from tests.open_bugs import open_bug
from tests.verdicts.mines import Mine, go
from tests.verdicts.told import played


def require_a_true_level(hz, pace, seconds, gyro_turns):
    mine = Mine(hz, 60).hang_tags(3, last_m=15)
    mine.drive(0, [go(50, pace)], hz=hz)
    for tag in range(1, 6):
        mine.survey(tag)
    steps = mine.of_kind("odometry")
    for step in steps[int(len(steps) * 0.68) :][: seconds * hz]:
        stuck = [step["value"][0] - pace / hz, *step["value"][1:]]
        step |= {"value": stuck if gyro_turns else mine.rng.normal(0, step["sigma"]).tolist(), "false": True}
    last, table = len(mine.poses[0]) - 1, played(mine).table
    level_m = json.loads(table.query(0, JointQuery((), (last,))))["protection_m"]
    miss_m = np.hypot(*(table.engine(0).poses(last, last, 1).means[0] - mine.poses[0][last])[:2])
    assert np.ravel(level_m)[0] is None or miss_m < np.max(level_m) + 1, "the level is too low"


@pytest.mark.parametrize(("hz", "pace", "seconds"), [(10, 1, 6), (5, 2, 5), (5, 1, 12)])
def test_a_short_freeze_gets_no_false_bound(hz, pace, seconds):
    require_a_true_level(hz, pace, seconds, gyro_turns=False)


@open_bug("the level is too low", "journal/bugs/bug-null-level-after-any-stop.md")
def test_nor_do_wheels_that_stick_in_a_bend():
    for hz in 5, 20:
        require_a_true_level(hz, 1, 12, gyro_turns=True)
