"""Backups that release 0.2.0 made are restored into a fleet that has been upgraded, with one robot gone."""

import shutil
from contextlib import closing

import pytest

from tests.engines.clustered.release_0_2.test_upgrade import ROBOTS, Folder, upgrade

__all__ = ["upgrade"]


@pytest.mark.parametrize("gone", [0, 2])
def test_closures_with_the_robot_that_is_gone_stay_in_the_map(upgrade, gone, tmp_path):
    robots = [robot for robot in ROBOTS if robot != gone]
    for robot in robots:
        shutil.copytree(tmp_path / str(robot), tmp_path / f"backup {robot}")
    fleet = upgrade.start(robots)
    upgrade.assert_whole(fleet)
    with closing(Folder(tmp_path / "backup 1", 1)) as first:
        fleet.kill(1)
        fleet.hosts[1].disk = first
        fleet.restart(1)
        fleet.run_for(15.0)
        upgrade.assert_whole(fleet)
