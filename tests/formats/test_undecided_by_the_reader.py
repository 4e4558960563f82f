"""Mistakes that look like sound input to a reader: the robots find one, and nothing can find the other."""

import numpy as np
import pytest

from driftmap.formats import open_source
from driftmap.model.measurements import Closure
from tests.engines.clustered.fleet.table import Table, logs_in
from tests.formats.bag_writer import Drive, write_bag
from tests.formats.test_bag_forms import is_tag
from tests.formats.test_trust import NOISE, items, steps


class StopAndGo(Drive):
    def at(self, t):
        return super().at((t - 3 * np.sin(t / 3)) / 2)


@pytest.mark.parametrize("late_s", [0.0, 0.1, 0.3, pytest.param(0.8, marks=pytest.mark.long)])
def test_a_robot_covers_a_bags_tags_that_are_stamped_late(late_s, tmp_path):
    drive, rng = StopAndGo(0, seconds=66), np.random.default_rng(0)
    drive.tags = {k: np.array([2.5 * k, 2.3 * (-1) ** k, 1]) for k in range(20)}
    messages = [
        x.but(t=x.t + late_s, value=x.value + np.pad(rng.normal(0, 0.02, 3), (0, 4))) if is_tag(x) else x
        for x in drive.messages()
    ]
    table = Table(logs_in(open_source(write_bag(tmp_path / "bag", messages)))).rest()
    poses = table.snapshot(0).poses
    errors = poses.means[1:, :2] - [drive.at(pose / 10)[:2] for pose in poses.ids[1:]]
    sigmas = np.einsum("ni,nij,nj->n", errors, np.linalg.inv(poses.covariances[1:, :2, :2]), errors) ** 0.5
    assert sigmas.max() < 4.5, f"a pose is {sigmas.max():.1f} sigma off"


def test_a_false_edge_to_a_sessions_first_pose_is_the_file_of_a_true_branch(write):
    """In one world the path branches at pose 5. In the other, a drive far away is mistaken for that."""
    path = write("a.g2o", f"{steps(0, 19)}{steps(20, 39)}EDGE_SE2 5 20 0 1.5 0 {NOISE}\n")
    for world, frames in ("odometry", 1), ("closure", 2):
        source = open_source(path, robots=2, overrides={"lone_edges": world})
        assert len(items(source, Closure)) == 1  # It is on no loop, so it fits whatever it says.
        table = Table(logs_in(source)).rest()
        assert len({frame for robot in (0, 1) for frame in table.snapshot(robot).poses.frames}) == frames
