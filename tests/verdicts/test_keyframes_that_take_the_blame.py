"""Odometry from keyframes is rejected for what the sightings got wrong."""

from dataclasses import replace

import numpy as np
import pytest

from tests.open_bugs import with_control
from tests.verdicts.drawn.trial import Trial
from tests.verdicts.mines import Camera, Mine, go, stop
from tests.verdicts.told import TOO_WIDE, played


def played_with_keyframes(mine, camera, legs=None):
    mine.drive(0, legs or [go(30, 2.5)], camera, hz=4)
    for step in mine.of_kind("odometry"):
        step["from"] = (step["to"] - 1) // 3 * 3
        true = mine.group.between(mine.poses[0][step["from"]], mine.poses[0][step["to"]])
        step.update(mine._noisy_pose(true, 0.005, 0.001))
    return played(mine)


@with_control
def test_a_late_camera_among_keyframes_leaves_a_useful_map(trigger):
    told = played_with_keyframes(Mine(16, 30).hang_tags(5), Camera(lag_poses=int(trigger)))
    sigma_m = np.median([np.trace(each) ** 0.5 for each in told.snapshot.landmarks.covariances])
    assert sigma_m < 2, f"{TOO_WIDE}: {sigma_m:.0f} m"
    told.require_kept("odometry")
    told.require_covered()


@with_control
def test_a_tag_that_moves_among_keyframes_is_covered(trigger):
    mine = Mine(0, 30, dim=3).hang_tags(9)
    mine.move_tag(2, [0.4 * trigger, 0.1 * trigger, 0], after_s=5)
    told = played_with_keyframes(mine, Camera())
    told.require_covered()
    told.require_covered(tags=mine.tags_at(np.inf))
    told.require_kept("odometry")


@pytest.mark.parametrize("kind", ["late_camera", "noisy_wheels"])
@pytest.mark.parametrize("seed", [0, *(pytest.param(x, marks=pytest.mark.long) for x in range(1, 12))])
def test_a_sensors_error_among_keyframes_is_covered_with_any_camera(seed, kind):
    trial = Trial(seed)
    light = {"robots": 1, "shifts": 1, "hz": 10, "late_s": 0, "speed_m_s": 0.5 + seed % 3 / 2}
    looks = {"sightings_hz": min(trial.rig.sightings_hz, 1 + seed), "dim": 2, "has_tilts": False}
    trial.kind, trial.rig = kind, replace(trial.rig, keyframe_steps=3 + seed % 3, **light, **looks)
    outcome = trial.run()
    assert not outcome.failures and (outcome.is_hidden or outcome.coverage > 0.8)


def test_poses_between_keyframes_are_covered_wherever_wheels_may_have_stuck():
    """The camera looks seldom, so any of several steps may be the false one."""
    mine = Mine(0, 30).hang_tags(5)
    mine.drive(0, [go(30, 2)], Camera(every=15), hz=4)
    first, poses = 15, mine.poses[0]
    for step in mine.of_kind("odometry"):
        step["from"] = (step["to"] - 1) // 3 * 3
        ends = (poses[pose] for pose in (step["from"], step["to"]))
        is_stuck = first < step["to"] <= first + 5
        true = mine.group.identity() if is_stuck else mine.group.between(*ends)
        step.update(mine._noisy_pose(true, 0.005, 0.001))
    played(mine).require_covered()


def test_sound_steps_from_keyframes_list_no_conflict_at_a_stand():
    mine = Mine(0, 30).hang_tags(5)
    told = played_with_keyframes(mine, Camera(), [go(10, 2.5), stop(20), go(10, 2.5)])
    assert not told.status.conflicts
