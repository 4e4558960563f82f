"""False surveys, priors and steps that other evidence refutes, and true ones that must stay."""

import json

import numpy as np
import pytest

from driftmap.audit.auditor import Auditor
from driftmap.geometry import GROUPS
from driftmap.robot.queries import JointQuery
from tests.engines.clustered.fleet.test_calibration import converged
from tests.open_bugs import with_control
from tests.outliers import worlds
from tests.outliers.stories import belief_of
from tests.outliers.test_silent_losses import assert_protected
from tests.verdicts.mines import (
    UNMEASURED,
    Camera,
    Mine,
    Wheels,
    cruise,
    go,
    there_and_back,
)
from tests.verdicts.told import (
    MISSED,
    played,
    worst_sigmas,
)


def towards(radians):
    return np.array([np.cos(radians), np.sin(radians)])


def test_a_rough_camera_refutes_a_false_survey():
    mine = Mine(0, 24).hang_tags(4)
    camera = Camera(0.3, 0.05, every=4)
    for robot in 0, 1:
        mine.drive(robot, there_and_back(24, 1.5), camera, start_m=24 * robot)
    for tag in 0, 1, 3, 6:
        mine.survey(tag)
    mine.survey(4, off_m=[0.5, 0])
    played(mine).require_covered()


def test_a_hundred_ranges_refute_a_false_survey():
    mine = Mine(1, 60, bend=0.06).hang_tags(10, wall_m=2.5)
    for tag in range(len(mine.tags)):
        mine.survey(tag, 0.01, off_m=0.4 * (tag == 3) * towards(1))
    camera = Camera(0.1, UNMEASURED, reach_m=20, every=10)
    for robot in 0, 1:
        mine.drive(robot, [go(60, 1.2)], camera, start_m=60 * robot, left_m=0.4 * robot)
    played(mine).require_covered()


def short_drive(dim, camera, prior=True):
    mine = Mine(66, 30, dim, bend=0.08).hang_tags()
    mine.drive(0, [go(30, 1.5)], Wheels(0.005, 0.001), camera, hz=4, prior=prior)
    return mine


def test_a_rough_camera_refutes_one_of_two_surveys_that_leave_it_in_a_local_frame():
    mine = short_drive(3, Camera(0.3, 0.05, every=5), prior=False)
    mine.survey(1)
    mine.survey(4, off_m=(mine.tags[4] - mine.tags[1]) / 12)
    assert worst_sigmas(played(mine).snapshot.landmarks, mine.tags) < 5, MISSED


@pytest.mark.parametrize("seed", range(3))
def test_a_false_survey_costs_a_local_frame_no_track_of_rough_sightings(seed):
    mine = short_drive(3, Camera(0.3, 0.05, every=3), prior=False)
    for tag in 2, 5, 6:
        mine.survey(tag, off_m=(tag == 5) * np.random.default_rng(seed).normal(0, 4, 3))
    told = played(mine)
    told.require_kept("sighting")
    assert worst_sigmas(told.snapshot.landmarks, mine.tags) < 5, MISSED


def test_a_few_sightings_refute_two_surveys_whose_labels_are_swapped():
    mine = short_drive(2, Camera(0.3, 0.05, every=10))
    for tag, label in (2, 5), (5, 2):
        mine.survey(tag).update(landmark=label, false=True)
    played(mine).require_covered()


def test_a_false_second_survey_loses_to_the_first_and_a_prior():
    mine = short_drive(2, Camera())
    mine.survey(2)
    mine.survey(2, off_m=[0.3, 0])
    told = played(mine)
    assert not told.status.conflicts
    told.require_narrow()


def test_with_no_prior_it_is_not_averaged_with_the_first():
    mine = short_drive(2, Camera(), prior=False)
    mine.survey(2)
    mine.survey(2, off_m=[0.3, 0])
    played(mine).require_covered()


def test_many_drives_that_each_have_a_conflict_settle():
    mine = Mine(0, 300).hang_tags()
    for n in range(6):
        mine.drive(0, [go(4, 2)], hz=4, start_m=50 * n, start_s=6 * n)
        mine.survey(mine.measurements[0][-1]["landmark"], off_m=[0.3, 0.4])
    played(mine).require_covered()


def test_a_false_prior_that_passes_for_a_long_tail_is_covered():
    mine = short_drive(2, Camera(0.3, 0.05, every=3))
    for tag in range(len(mine.tags)):
        mine.survey(tag)
    mine.of_kind("pose_prior")[0]["value"][0] += 0.3
    played(mine).require_covered()


@pytest.mark.parametrize("dim", [2, 3])
def test_two_surveys_whose_labels_are_swapped_tie_with_a_prior(dim):
    mine = short_drive(dim, Camera())
    for tag, label in (1, 4), (4, 1):
        mine.survey(tag).update(landmark=label, false=True)
    (told := played(mine)).require_covered()
    verdict = converged(told.table)
    assert verdict.held, verdict.detail
    assert "inflates" in converged(told.table, 10.0).detail


def test_a_prior_that_no_swap_would_mend_excuses_no_width():
    mine = short_drive(2, Camera())
    mine.survey(1)
    mine.survey(4)
    mine.of_kind("pose_prior")[0]["value"][0] -= 3.0
    assert "inflates" in converged(played(mine).table, 2.0).detail


def test_so_do_two_true_ones_with_a_prior_between_them_that_faces_backwards():
    mine = Mine(0, 30, bend=0).hang_tags(first_m=5)
    mine.tags[:2] = [[0, 2], [0, -2]]
    mine.drive(0, [go(30, 1.5)], hz=4)
    mine.survey(0)
    mine.survey(1)
    mine.of_kind("pose_prior")[0]["value"][2] += np.pi
    told = played(mine)
    told.require_kept("survey")
    told.require_covered()


@pytest.mark.parametrize("glitch", [(0, 0, 0.3), (0, 0, -2.0), (0, 2.0, 0)])
def test_a_heading_glitch_against_a_true_prior_is_covered(glitch):
    mine = Mine(1, 100, bend=0.02).hang_tags(last_m=20).hang_tags(first_m=70)
    wheels = Wheels(slip=lambda t, step: step + glitch if abs(t - 24) < 0.01 else None)
    mine.drive(0, [go(100, 2)], wheels, hz=10)
    for tag in range(len(mine.tags))[-5::2]:
        mine.survey(tag)
    played(mine).require_covered()


def test_so_is_one_against_a_true_survey_far_beyond():
    mine = Mine(1, 150, bend=0.01).hang_tags(last_m=10).hang_tags(first_m=38)
    wheels = Wheels(slip=lambda t, step: np.add(step, [0, 0, 0.4]) if abs(t - 10) < 0.01 else None)
    mine.drive(0, [go(150, 3)], wheels, hz=10)
    mine.survey(len(mine.tags) - 2)
    (told := played(mine)).require_covered()
    assert told.finding().median_ratio > 1.5 and "inflates" not in converged(told.table).detail


def with_fixes(every, false, off_m):
    mine = Mine(2, 60).hang_tags()
    mine.drive(0, [go(60, 1)], Camera(every=2), hz=10)
    for pose in range(10, 400, every):
        fix = mine.prior(0, pose, 0.03, 0.02)
        fix["false"] = pose in false
        fix["value"][1] += off_m * fix["false"]
    return played(mine)


def test_the_audit_allows_the_cover_of_a_slight_run_of_fixes():
    """And no more. The batch's own error bars miss the truth there, so no answer could pass without it."""
    told = with_fixes(4, range(250, 400), 0.1)
    verdict = converged(told.table)
    assert verdict.held, verdict.detail
    assert "inflates" in converged(told.table, 10.0).detail
    batch = Auditor(told.table.logs.get).solution(told.snapshot).landmarks()
    assert worst_sigmas(batch, told.mine.tags) > 6


def test_but_sound_fixes_excuse_no_width():
    assert "inflates" in converged(with_fixes(4, range(0), 0.0).table, 1.5).detail


@pytest.mark.parametrize(
    ("every", "false", "off_m"),
    [(10, range(330, 400), 0.3), (10, range(100, 200), 0.25), (4, range(250, 400), 0.1), (4, range(0), 0.0)],
    ids=["at the end", "in the middle", "each within its gate", "none"],
)
def test_a_run_of_false_fixes_is_rejected_or_covered(every, false, off_m):
    told = with_fixes(every, false, off_m)
    told.require_covered()
    told.require_kept("pose_prior")
    if off_m != 0.1:
        told.require_narrow()


@with_control
def test_stuck_wheels_are_covered_at_one_look_a_second(trigger):
    mine = Mine(3, 40).hang_tags()
    wheels = Wheels(slip=lambda t, step: np.zeros(3) if 20.2 < t < 21.2 else None)
    mine.drive(0, [go(40, 1)], wheels, Camera(every=20 if trigger else 1))
    played(mine).require_covered()


def test_time_stamps_as_pose_ids_change_no_verdict():
    mine = Mine(1, 80, bend=0.02).hang_tags(5, last_m=15)
    for robot in 0, 1:
        mine.drive(robot, [go(80, 2)], hz=10, left_m=0.5 * robot)
    for pose in 350, 353, 356:
        mine.closure(1, pose, 0, pose).update(peer_pose=pose - 100, false=True)
    for each in mine.measurements[0] + mine.measurements[1]:
        for key in each.keys() & {"pose", "from", "to", "peer_pose"}:
            each[key] = 1_700_000_000_000_000 + 100_000 * each[key]
    played(mine).require_narrow()


def test_two_false_surveys_that_beat_true_claims_are_covered():
    claims, _, tags = worlds.world(GROUPS[2], 77, ["survey", "survey"])
    assert worlds.worst_sigmas(belief_of(GROUPS[2], claims), tags) < 6, MISSED


def test_if_they_agree_with_a_third_by_chance_every_tag_is_within_its_protection_level():
    """All but the prior pass their tests, as they would if that one prior were the false one."""
    claims, false, _ = worlds.world(GROUPS[2], 59, mistakes := ["survey", "survey"])
    [lost] = belief_of(GROUPS[2], claims).rejected
    assert lost not in false and lost.factor.poses
    rest = belief_of(GROUPS[2], [claim for claim in claims if claim is not lost])
    assert not (rest.rejected or rest.conflicts)
    assert_protected(GROUPS[2], 59, mistakes)


def require_last_pose_protected(mine, robot):
    last = len(mine.poses[robot]) - 1
    told = json.loads(played(mine).table.query(robot, JointQuery((), (last,))))
    error_m = np.linalg.norm(told["pose_means"][0][:2] - mine.poses[robot][last][:2])
    [level_m], sigma_m = told["protection_m"], np.linalg.norm(told["covariance"], 2) ** 0.5
    assert level_m is None or error_m < level_m + 5 * sigma_m, f"it is unprotected: {error_m}, {level_m}"


@with_control
def test_a_spin_that_only_four_closures_show_is_within_the_protection_level(trigger):
    def spin(t, step):
        if trigger and 10 < t < 18:
            return np.add(step, [0.05 * np.sin(np.pi * (t - 10) / 8) ** 2, 0, 0])
        return None

    mine = Mine(0, 30, bend=0.02)
    mine.drive(0, [cruise(30, 1)], hz=10)
    mine.drive(1, [cruise(30, 1)], Wheels(slip=spin), hz=10)
    for pose in 10, 30, 50, 70, 250, 252, 254, 256:
        mine.closure(1, pose, 0, pose)
    require_last_pose_protected(mine, 1)


@with_control
def test_a_lift_with_nothing_known_beyond_is_within_the_protection_level(trigger):
    mine = Mine(0, 80, bend=0).hang_tags(last_m=15)
    lift = Wheels(slip=lambda t, step: np.zeros(3) if trigger and 35 < t < 65 else None)
    mine.drive(0, [cruise(80, 1)], lift, hz=10)
    for tag in 0, 1, 3:
        mine.survey(tag)
    require_last_pose_protected(mine, 0)


def test_long_wheels_among_true_fixes_are_no_run_and_excuse_no_more_width():
    mine = Mine(1, 60).hang_tags()
    mine.drive(0, [go(60, 1)], Camera(every=2), Wheels(scale=1.02), hz=5)
    for pose in range(5, 200, 2):
        mine.prior(0, pose, 0.03, 0.02)
    assert "inflates" in converged(played(mine).table, 3.5).detail
