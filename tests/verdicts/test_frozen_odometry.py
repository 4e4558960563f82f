"""Odometry that stops counting in a tunnel with no tags, while its vehicle drives on or truly stands."""

import json

import numpy as np
import pytest

from driftmap.robot.queries import JointQuery
from tests.open_bugs import open_bug
from tests.verdicts.drawn.rigs import pick
from tests.verdicts.mines import Mine, go, stop, turn_round
from tests.verdicts.told import played


def blind_drive(seed, legs, hz, dim=2):
    mine = Mine(seed, 60, dim=dim).hang_tags(3, last_m=15)
    mine.drive(0, legs, hz=hz)
    for tag in range(1, 6):
        mine.survey(tag)
    return mine


def freeze(mine, first, count, gyro_turns):
    for step in mine.of_kind("odometry")[first:][:count]:
        true = mine.group.between(*mine.poses[0][step["from"] : step["to"] + 1])
        true = true if gyro_turns else mine.group.identity()
        true[: mine.group.dim] = 0
        step |= mine._noisy_pose(true, step["sigma"][0], step["sigma"][-1]) | {"false": True}


def level_and_miss_m(mine):
    """Of the last pose. In a local frame it misses nothing."""
    last, table = len(mine.poses[0]) - 1, played(mine).table
    told = json.loads(table.query(0, JointQuery((), (last,))))
    miss_m = np.hypot(*(told["pose_means"][0] - mine.poses[0][last])[:2])
    return told["protection_m"][0], miss_m * (told["frame"] == "mine")


def require_a_true_level(mine):
    level_m, miss_m = level_and_miss_m(mine)
    assert level_m is None or miss_m < level_m + 1, "the level is too low"


def frozen_at_speed(hz, pace, seconds, gyro_turns):
    mine = blind_drive(hz, [go(50, pace)], hz)
    freeze(mine, int(len(mine.of_kind("odometry")) * 0.68), seconds * hz, gyro_turns)
    return mine


@pytest.mark.parametrize(("hz", "pace", "seconds"), [(10, 1, 6), (5, 2, 5), (5, 1, 12)])
def test_a_short_freeze_gets_no_false_bound(hz, pace, seconds):
    require_a_true_level(frozen_at_speed(hz, pace, seconds, gyro_turns=False))


@pytest.mark.parametrize("hz", [5, 20])
def test_nor_do_wheels_that_stick_in_a_bend(hz):
    require_a_true_level(frozen_at_speed(hz, 1, 12, gyro_turns=True))


@pytest.mark.parametrize(
    "seed", [*range(4), *(pytest.param(x, marks=pytest.mark.long) for x in range(4, 60))]
)
def test_nor_does_a_freeze_that_begins_or_ends_near_a_true_stop(seed):
    rng = np.random.default_rng(seed)
    hz, legs = pick(rng, 1, 2, 5, 20), [go(35, pick(rng, 2, 4)), stop(rng.uniform(0, 3)), go(20, 3)]
    mine = blind_drive(seed, legs, hz, dim=pick(rng, 2, 2, 3))
    freeze(mine, len(legs[0](hz)[0]) + int(rng.uniform(-6, 4) * hz), int(rng.uniform(3, 7) * hz), seed % 2)
    require_a_true_level(mine)


@pytest.mark.parametrize(
    ("dim", "hz", "pause"), [(2, 20, stop(2)), (3, 5, turn_round()), (2, 2, stop(5)), (2, 50, stop(5))]
)
def test_a_stop_that_is_too_short_for_a_lift_leaves_the_level_bounded(dim, hz, pause):
    level_m, miss_m = level_and_miss_m(blind_drive(hz, [go(35, 3), pause, go(5, 3)], hz, dim))
    assert level_m is not None and miss_m < level_m + 1


@open_bug("the level is null", "a vehicle in a cage posts the same log")
def test_so_does_a_long_stop():
    level_m, _ = level_and_miss_m(blind_drive(0, [go(35, 3), stop(10), go(5, 3)], 5))
    assert level_m is not None, "the level is null"
