"""A tag that has moved is disputed, both of its places are covered, and no other tag suffers."""

from dataclasses import replace

import numpy as np
import pytest

from tests.engines.clustered.fleet.test_small_moves import TAG, passes
from tests.open_bugs import open_bug, with_control
from tests.verdicts.drawn.rigs import DrawnMine
from tests.verdicts.drawn.trial import Trial
from tests.verdicts.knocks import Knock
from tests.verdicts.mines import (
    Camera,
    Mine,
    Wheels,
    cruise,
    there_and_back,
)
from tests.verdicts.told import MISSED, Told, played


def require_both_places(mine, tag):
    told = played(mine)
    told.require_covered()
    told.require_covered(tags=mine.tags_at(np.inf))
    assert told.status.disputed == [tag]


@with_control
def test_a_move_of_30_cm_shows_at_one_look_a_second(trigger):
    mine = Mine(1, 40).hang_tags()
    mine.move_tag(3, [0.162, 0.252], after_s=40)
    mine.drive(0, there_and_back(40, 1.2), Camera(every=20 if trigger else 1))
    require_both_places(mine, 3)


@with_control
def test_a_move_of_a_metre_shows_to_a_rough_camera(trigger):
    mine = Mine(0, 24).hang_tags()
    mine.move_tag(2, [1, 0], after_s=22)
    camera = Camera(0.3, 0.05, every=4) if trigger else Camera(0.1, 0.02, every=4)
    mine.drive(0, there_and_back(24, 1.2), camera)
    require_both_places(mine, 2)


@with_control
def test_a_tag_that_is_knocked_in_view_bends_no_map(trigger):
    mine = Mine(11, 20).hang_tags()
    if trigger:
        mine.move_tag(2, [np.cos(11), np.sin(11)], after_s=14)
    sensors = Wheels(0.014, 0.004), Camera(every=2, chance=0.8, field_rad=3.1)
    for robot in 0, 1:
        mine.drive(robot, there_and_back(14, 0.5), *sensors, hz=10, start_m=2 * robot)
    told = played(mine)
    told.require_undisputed(but=[2])
    told.require_covered(6)


def seldom_seen(seed):
    """A surveyed tag moves by 10 to 30 cm while the second of two slow cameras is near it."""
    rng, trial = np.random.default_rng(seed), Trial(100126)
    mine = DrawnMine(seed, replace(trial.rig, sightings_hz=rng.uniform(0.6, 2), hz=10))
    mine.move_tag(0, rng.uniform(0.1, 0.3) * np.array([np.cos(seed), np.sin(seed)]), mine.drive_s / 2)
    mine.work()
    return mine


SELDOM_SEEN = {
    300049: "in the middle of a piece",
    300006: "both looks are rejected",
    300004: "one sum has both places",
    300023: "a sum and pieces each show a little",
    300031: "long wheels would do as well",
    310046: "a piece has one look of the old place",
    310013: "the later looks differ from a sum",
    310032: "one look is rejected, and another leans its way",
}


@pytest.mark.parametrize("seed", SELDOM_SEEN, ids=SELDOM_SEEN.get)
def test_a_surveyed_tag_covers_a_move_that_few_looks_show(seed):
    told = played(mine := seldom_seen(seed))
    told.require_undisputed(but=[0])
    told.require_covered(6, tags=mine.tags_at(np.inf))


def test_and_one_that_two_sums_show_by_a_look_each():
    assert not Trial(100126).run().failures


@pytest.mark.parametrize("seed", [7300066, 7400066], ids=["two robots in space", "three in the plane"])
def test_a_move_that_each_robot_has_one_look_of_is_covered(seed):
    outcome = Trial(seed).run()
    assert not outcome.is_hidden and not outcome.failures


@pytest.mark.parametrize("robot", [0, 1])
def test_and_one_that_a_sum_hides(robot):
    played(mine := seldom_seen(300008), robot).require_covered(6, tags=mine.tags_at(np.inf))


ONCE_UNSEEN = {
    320001: "its looks pass for noise",
    320008: "the one look that is rejected is of the old place",
    320020: "no one look and no sum shows it",
    320039: "it passes for a calibration",
    320040: "only the sums make a cut plain",
    330089: "a rough test would cut at the wrong look",
    320012: "its owner sees a third of it, before any sum has the tag",
    330070: "the first piece has a few of those looks, and the next has the rest",
}


@pytest.mark.parametrize("seed", ONCE_UNSEEN, ids=ONCE_UNSEEN.get)
def test_and_one_that_only_all_the_later_looks_show(seed):
    table = played(mine := seldom_seen(seed)).table
    for robot in 0, 1:
        Told(mine, table, robot).require_covered(6, tags=mine.tags_at(np.inf))


@open_bug(MISSED, "a central test only just sees it, and the owner has summed the looks by then")
def test_and_one_that_still_goes_unseen():
    played(mine := seldom_seen(330047)).require_covered(6, tags=mine.tags_at(np.inf))


@pytest.mark.long
@open_bug(MISSED, "each pass is tested alone, and then summed")
def test_and_one_that_each_pass_shows_a_little_of():
    rng = np.random.default_rng(seed := 380014)
    mine = DrawnMine(seed, replace(Trial(100126).rig, sightings_hz=rng.uniform(1.2, 3), hz=5))
    mine.legs *= 5
    mine.move_tag(0, rng.uniform(0.04, 0.08) * np.array([np.cos(seed), np.sin(seed)]), 3 * mine.drive_s)
    mine.work()
    played(mine).require_covered(6, tags=mine.tags_at(np.inf))


def test_one_look_of_a_move_gives_the_log_of_a_false_look():
    """Nothing else depends on the move. The answers are right for the mine in which that look is false."""
    told = played(mine := seldom_seen(340074))
    [look] = (x for x in mine.of_kind("sighting") if x["landmark"] == 0 and x["t"] > mine.drive_s / 2)
    assert [mine.measurements[robot][seq] for robot, seq in told.snapshot.evidence.rejected] == [look]
    told.require_covered(6)


@pytest.mark.parametrize(
    "seed",
    [
        pytest.param(8200006, id="a move among ranges"),
        pytest.param(9410070, id="a tag size that changes after a summed drive", marks=pytest.mark.long),
    ],
)
def test_a_drawn_fleet_whose_tags_once_misled(seed):
    failures = Trial(seed).run().failures
    assert not failures, failures[0]


@with_control
def test_a_move_that_a_central_test_would_see_is_disputed(trigger):
    moved = next(passes(0.05 if trigger else 0.15, 1.0))
    assert moved.landmarks.disputed.tolist() == [TAG], "the move is not disputed"


@pytest.mark.parametrize(
    "seed", [20, 24, 35, 60, 129, 220, *(pytest.param(x, marks=pytest.mark.long) for x in range(80, 120))]
)
def test_a_knock_is_covered_at_any_rate_and_with_any_camera(seed):
    told = played(mine := Knock.drawn(seed).mine())
    told.require_undisputed(but=[2])
    told.require_covered(6, tags=mine.tags_at(np.inf))


@pytest.mark.parametrize("seed", [12, 20])
def test_with_no_knock_nothing_is_in_doubt(seed):
    told = played(replace(Knock.drawn(seed), move_sigmas=0).mine())
    told.require_undisputed()
    assert not told.status.conflicts, "it lists a conflict"


def test_the_parted_sightings_leave_the_means_at_the_batchs():
    finding = played(Knock.drawn(24).mine()).finding()
    assert finding.compared and finding.near and not finding.faults


def test_three_looks_from_different_spots_show_a_new_place():
    mine = Mine(0, 20).hang_tags()
    mine.move_tag(2, [0.1, 0.7], after_s=13)
    mine.drive(0, [cruise(20, 1)], Camera(every=10), hz=5)
    assert sum(x["landmark"] == 2 and x["t"] > 13 for x in mine.of_kind("sighting")) == 3
    require_both_places(mine, 2)


def test_a_move_that_the_poses_follow_shows_between_two_passes():
    """Ranges alone hold the path, and the beacon is surveyed."""
    outcome = Trial(3166).run()
    assert not outcome.is_hidden and not outcome.failures
