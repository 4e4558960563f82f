"""Logs whose poses are unevenly spaced in time."""

from itertools import pairwise

import numpy as np
import pytest

from tests.engines.clustered.fleet.test_calibration import converged
from tests.open_bugs import open_bug_with_control
from tests.verdicts.mines import Camera, Mine, go, stop
from tests.verdicts.test_drawn_sensors import pool_of
from tests.verdicts.told import DISPUTED, MISSED, played, require_bound, worst_sigmas

HZ = 50


def with_images(mine, poses):
    return poses[(poses % 5 == 0) | (poses % 11 == 0)]


def with_drops(mine, poses):
    return poses[::5][np.append(True, mine.rng.random(len(poses[5::5])) > 0.15)]


def by_distance(mine, poses):
    way_m = np.linalg.norm(np.diff(mine.poses[0], axis=0)[:, :2], axis=1).cumsum()
    return np.unique(np.append(0, way_m) // 0.2, return_index=True)[1]


def stop_and_go(seed, kept, lag_s, field_rad=2 * np.pi):
    mine = Mine(seed, 60).hang_tags(5)
    camera = Camera(every=11 if kept is with_images else 1, lag_poses=round(lag_s * HZ), field_rad=field_rad)
    mine.drive(0, [go(15, 2), stop(2)] * 3, camera, hz=HZ)
    poses = kept(mine, np.arange(len(mine.poses[0]))).tolist()
    looks = set(poses[:: 1 if kept is with_images else 2])
    mine.measurements[0] = [each for each in mine.measurements[0] if each.get("pose") in looks]
    for first, last in pairwise(poses):
        true, root_s = (
            mine.group.between(mine.poses[0][first], mine.poses[0][last]),
            ((last - first) / HZ) ** 0.5,
        )
        step = mine._noisy_pose(true, 0.009 * root_s, 0.002 * root_s) | {"from": first, "to": last}
        mine._add(0, last / HZ, "odometry", **step)
    mine.measurements[0].sort(key=lambda each: each["kind"] != "odometry")  # A pose comes before its looks.
    return mine, poses


@pytest.mark.parametrize("kept", [with_images, with_drops, by_distance])
@pytest.mark.parametrize("seed", [0, *(pytest.param(x, marks=pytest.mark.long) for x in range(1, 6))])
def test_a_late_camera_is_covered_however_poses_are_spaced(seed, kept):
    mine, poses = stop_and_go(seed, kept, lag_s=0.1)
    told = played(mine)
    sigmas = told.nearby_sigmas(poses[::15])
    assert np.mean(sigmas < 2.45) > 0.85 and sigmas.max() < 5, f"{MISSED} by up to {sigmas.max():.1f} sigma"
    assert (verdict := converged(told.table)).held, verdict.detail


def test_and_so_is_the_one_pose_of_a_stop():
    """Its neighbours place it, and the lag holds those back by their own speed."""
    mine, poses = stop_and_go(7, by_distance, lag_s=0.1, field_rad=1.2)
    sigmas = played(mine).nearby_sigmas(np.array(poses[1:])[np.diff(poses) > HZ].tolist())
    assert sigmas.max() < 4, f"{MISSED} by up to {sigmas.max():.1f} sigma"


def test_a_lag_that_a_narrow_view_hides_is_within_its_stated_bound():
    """A batch that is told to look for a lag finds this one by 3.8 sigma. Tags beside a pose are then off."""
    mine, poses = stop_and_go(13, by_distance, lag_s=0.1, field_rad=0.8)
    told, step_s = played(mine), poses[200] / 200 / HZ
    assert told.status.calibration["camera_lag_poses"].within is not None
    require_bound(told.status, "camera_lag_poses", 0.1 / step_s)
    assert worst_sigmas(told.table.engine(0).poses(0, poses[-1], 1), np.array(mine.poses[0])[:, :2]) < 5


@pytest.mark.parametrize("seed", [9, 21])
def test_a_lag_that_a_narrow_view_nearly_shows_is_covered(seed):
    """That batch finds these by 5.1 and 4.7 sigma."""
    mine, poses = stop_and_go(seed, by_distance, lag_s=0.1, field_rad=0.8)
    assert played(mine).nearby_sigmas(poses[::15]).max() < 5, MISSED


def test_the_long_step_of_a_stop_costs_no_fit():
    assert pool_of(stop_and_go(198, by_distance, lag_s=0.1, field_rad=0.8)[0]).seems_late


@pytest.mark.parametrize("kept", [with_images, with_drops, by_distance])
def test_a_prompt_camera_is_given_no_lag(kept):
    told = played(stop_and_go(0, kept, lag_s=0)[0])
    assert told.status.calibration["camera_lag_poses"].covered == 0
    assert not told.lost() and not told.status.conflicts
    told.require_narrow()


@pytest.mark.parametrize(("lag_poses", "stall_s", "every_s"), [(0, 3, 11), (2, 0.25, 2)])
def test_stamps_that_stall_and_burst_change_nothing(lag_poses, stall_s, every_s):
    """A client stamps what it posts as it posts it, and is held up now and then."""
    mine = Mine(0, 60).hang_tags(5)
    mine.drive(0, [go(15, 2), stop(2)] * 3, Camera(every=2, lag_poses=lag_poses), hz=10)
    for each in mine.measurements[0]:
        each["t"] += max(stall_s - (each["t"] - 4) % every_s, 0) * 0.999
    told = played(mine)
    assert told.status.calibration["camera_lag_poses"].covered == pytest.approx(lag_poses, rel=0.3)
    assert lag_poses or not (told.lost() or told.status.conflicts)
    told.require_covered()
    assert (verdict := converged(told.table)).held, verdict.detail


def replayed_at_two_rates(seed, slowing=0.5):
    mine = Mine(seed, 50).hang_tags(6)
    mine.drive(0, [go(15, 2), stop(1), go(15, 3), stop(1), go(15, 2)], Camera(lag_poses=2), hz=10)
    for each in mine.measurements[0]:
        each["t"] += max(each["t"] - 15, 0) * slowing
    return mine


@pytest.mark.long
@open_bug_with_control(DISPUTED, "a lag is one time for a whole drive")
@pytest.mark.parametrize("seed", [14, 17])
def test_a_replay_that_changes_its_rate_disputes_no_tag(seed, trigger):
    played(replayed_at_two_rates(seed, 0.5 * trigger)).require_undisputed()


def test_a_lag_is_kept_though_its_model_leaves_a_little_on_one_step():
    mine, poses = stop_and_go(9, by_distance, lag_s=0.2)
    told = played(mine)
    assert told.status.calibration["camera_lag_poses"].covered > 1
    assert told.nearby_sigmas(poses[::8]).max() < 4, MISSED
