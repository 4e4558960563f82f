"""With tilts, two points that are well apart in plan tie a frame in space, as they do in the plane."""

import numpy as np
import pytest

from tests.engines.clustered.fleet.test_calibration import converged
from tests.verdicts.mines import UNMEASURED, Camera, Inclinometer, Mine, cruise
from tests.verdicts.told import played

SEEDS = [0, *(pytest.param(seed, marks=pytest.mark.long) for seed in range(1, 8))]
TILTS = Inclinometer(0.005, 1)


def along_one_wall(seed, tags, *sensors, priors=(False,)):
    """Tags that are exactly in line, 12 m apart, and a drive past them for each robot."""
    mine = Mine(seed, 12 * tags, dim=3, bend=0, grade=0)
    mine.tags = np.array([[6 + 12.0 * n, 2, 1] for n in range(tags)])
    for robot, prior in enumerate(priors):
        mine.drive(robot, [cruise(6 * tags, 2)], *sensors, hz=2, left_m=-0.5 * robot, prior=prior)
    return mine


def surveyed(mine):
    for tag in range(len(mine.tags)):
        mine.survey(tag)
    return mine


def frames_at_rest(mine, robot=0):
    told = played(mine, robot)
    assert (verdict := converged(told.table)).held, verdict.detail
    assert not told.lost() and told.finding().smallest_ratio >= 1
    if (frames := {*told.snapshot.poses.frames}) == {"mine"}:
        told.require_covered()
    return frames


@pytest.mark.parametrize("seed", SEEDS)
@pytest.mark.parametrize("tags", [2, 6])
def test_surveyed_tags_along_one_wall_place_a_vehicle(seed, tags):
    assert frames_at_rest(surveyed(along_one_wall(seed, tags, TILTS))) == {"mine"}


@pytest.mark.parametrize("seed", SEEDS)
@pytest.mark.parametrize(("has_prior", "frame"), [(True, "mine"), (False, "robot:0:0")])
def test_so_do_a_peers_tags(seed, has_prior, frame):
    assert frames_at_rest(along_one_wall(seed, 2, TILTS, priors=(has_prior, False)), robot=1) == {frame}


@pytest.mark.parametrize("seed", SEEDS)
def test_and_position_fixes_on_a_straight_drive(seed):
    mine = along_one_wall(seed, 4, TILTS)
    for pose in range(0, 48, 8):
        fix = mine.prior(0, pose, 0.1)
        fix["value"][3:], fix["sigma"][3:] = [1.0, 0.0, 0.0, 0.0], [UNMEASURED] * 3
    assert frames_at_rest(mine) == {"mine"}


@pytest.mark.parametrize("seed", SEEDS)
def test_a_false_survey_on_that_wall_is_rejected_though_it_keeps_its_distances(seed):
    mine = along_one_wall(seed, 6, TILTS)
    for tag in range(6):
        mine.survey(tag, off_m=np.array([0, 0, 0.5]) * (tag == seed % 6))
    assert frames_at_rest(mine) == {"mine"}


def test_without_tilts_the_roll_about_that_wall_is_open():
    assert frames_at_rest(surveyed(along_one_wall(0, 4))) == {"robot:0:0"}


def test_so_it_is_if_they_give_only_the_pitch():
    mine = surveyed(along_one_wall(0, 4, TILTS))
    for tilt in mine.of_kind("tilt"):
        tilt["value"][0], tilt["sigma"][0] = 0.0, UNMEASURED
    assert frames_at_rest(mine) == {"robot:0:0"}


@pytest.mark.parametrize("seed", SEEDS)
def test_two_tags_one_above_the_other_leave_the_heading_open(seed):
    mine = Mine(seed, 12, dim=3, bend=0, grade=0)
    mine.tags = np.array([[6.0, 2, -1], [6, 2, 4]])
    mine.drive(0, [cruise(6, 2)], TILTS, Camera(), hz=2, prior=False)
    assert frames_at_rest(surveyed(mine)) == {"robot:0:0"}
