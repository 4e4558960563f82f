"""Wheels spin for a second, and the newest poses' sightings have yet to come."""

import numpy as np
import pytest

from tests.engines.clustered.fleet.table import Table
from tests.verdicts.mines import Mine, Wheels, cruise
from tests.verdicts.told import worst_sigmas


@pytest.mark.parametrize("seed", range(12))
def test_the_newest_pose_stays_in_the_mines_frame_and_covers_the_truth(seed):
    mine = Mine(seed, 30, bend=0).hang_tags(2.2, -8)
    late_s, now_s = (0.3, 0.5)[seed % 2], 6.9 + seed / 20
    mine.drive(0, [cruise(8, 1)], Wheels(slip=lambda t, step: step * [2, 1, 1] if 6 <= t < 7 else None))
    for each in mine.of_kind("sighting"):
        each["t"] = round(each["t"] + late_s, 3)
    mine.measurements[0] = [each for each in mine.measurements[0] if each["t"] <= now_s]
    (table := Table(mine.logs())).run_for(now_s + 0.1)
    poses = table.engine(0).poses(0, 999, 1)
    assert poses.frames[-1] == "mine"
    assert worst_sigmas(poses, np.array(mine.poses[0])[:, :2]) < 5
