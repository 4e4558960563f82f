"""Odometry from keyframes is rejected for what the sightings got wrong."""

import numpy as np

from tests.open_bugs import open_bug_with_control
from tests.verdicts.mines import Camera, Mine, go
from tests.verdicts.told import MISSED, TOO_WIDE, played


def played_with_keyframes(mine, camera):
    mine.drive(0, [go(30, 2.5)], camera, hz=4)
    for step in mine.of_kind("odometry"):
        step["from"] = (step["to"] - 1) // 3 * 3
        true = mine.group.between(mine.poses[0][step["from"]], mine.poses[0][step["to"]])
        step.update(mine._noisy_pose(true, 0.005, 0.001))
    return played(mine)


@open_bug_with_control(TOO_WIDE, "true steps are rejected, and sigmas are kilometres")
def test_a_late_camera_among_keyframes_leaves_a_useful_map(trigger):
    told = played_with_keyframes(Mine(16, 30).hang_tags(5), Camera(lag_poses=int(trigger)))
    sigma_m = np.median([np.trace(each) ** 0.5 for each in told.snapshot.landmarks.covariances])
    assert sigma_m < 2, f"{TOO_WIDE}: {sigma_m:.0f} m"


@open_bug_with_control(MISSED, "true steps are rejected, and the tag is not disputed")
def test_a_tag_that_moves_among_keyframes_is_covered(trigger):
    mine = Mine(0, 30, dim=3).hang_tags(9)
    mine.move_tag(2, [0.4 * trigger, 0.1 * trigger, 0], after_s=5)
    told = played_with_keyframes(mine, Camera())
    told.require_covered()
    told.require_covered(tags=mine.tags_at(np.inf))
