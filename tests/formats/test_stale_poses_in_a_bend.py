"""Odometry that hangs once, and kept counting meanwhile."""

import numpy as np

from driftmap.model.measurements import Start
from tests.formats.bag_writer import Message, pose
from tests.formats.test_bag_noise_and_detectors import read
from tests.open_bugs import open_bug_with_control


@open_bug_with_control("the path has a break", "the chord of a bend lies along neither neighbour's move")
def test_a_pose_that_is_stale_in_a_fast_bend_is_no_leap(trigger, tmp_path):
    """For half a second, at 4 m/s on a radius of 10 m."""
    moves = []
    for t in np.arange(0, 12, 0.05).tolist():
        yaw = 0.4 * (5 if trigger and 5 < t < 5.52 else t)
        moves.append(
            Message("/tf", t, "odom", "base_link", pose(10 * np.sin(yaw), -10 * np.cos(yaw), yaw=yaw))
        )
    assert len(read(tmp_path / "bag", moves, Start)) == 1, "the path has a break"
