"""Robots work on after an upgrade, beside the pulls of release 0.2 that are kept for one that is gone.

The folders are of four robots that start 12 m apart, and drive 30 m along a tunnel with a tag every 4 m.
"""

import tarfile
from contextlib import ExitStack, closing
from pathlib import Path

import numpy as np
import pytest

from driftmap.audit.auditor import Auditor
from driftmap.model.measurements import Closure
from driftmap.model.ranges import within
from driftmap.robot.sqlite_disk import read_log
from driftmap.virtual import VirtualFleet
from tests.engines.clustered import drives
from tests.engines.clustered.drives import drive, tag_at
from tests.engines.clustered.fleet.contact import lost
from tests.engines.clustered.fleet.table import Logs, renumbered
from tests.engines.clustered.release_0_2.test_upgrade import Folder
from tests.open_bugs import open_bug

BACK = (0, 1, 3)


def worked_on(folder, seed):
    """The logs, robot 0's snapshot after the upgrade, and the same after 45 m more."""
    with tarfile.open(Path(__file__).with_name("robots_in_a_row.tar.xz")) as packed:
        packed.extractall(folder, filter="data")
    logs = {robot: list(read_log(folder / str(robot))) for robot in range(4)}
    with ExitStack() as stack:
        disks = (stack.enter_context(closing(Folder(folder / str(robot), robot))) for robot in BACK)
        fed = {robot: logs[robot] for robot in BACK}
        fleet = VirtualFleet(Logs(fed, None), "clustered", 0, disks.__next__)
        fleet.run_shift()
        fleet.settle()
        upgraded = fleet.snapshot(0)
        for robot in BACK:
            more = drive(2, 1500, seed + robot, spacing_m=4.0, reach_m=5.5, start_m=12.0 * robot)
            fed[robot] = logs[robot] = renumbered([*logs[robot], *(m for m in more if m.t >= 30)])
            fleet.hosts[robot].feed.rewind(fleet.acknowledged[robot])
        fleet.run_shift()
        assert fleet.settle() is not None
        return logs, upgraded, fleet.snapshot(0)


def test_the_map_is_within_a_centimetre_after_more_work_beside_kept_pulls(tmp_path, monkeypatch):
    monkeypatch.setattr(drives, "tag_at", lambda dim, tag, gap: tag_at(dim, tag, gap) * [1, -1])
    logs, upgraded, last = worked_on(tmp_path, seed=10)
    assert Auditor(logs.get).examine(last).worst_m < 0.01
    assert upgraded.evidence.included[2].tolist() == [[0, len(logs[2]) - 1]]
    for robot, log in logs.items():
        left_out = [m for m in log if not within(last.evidence.included[robot], np.array([m.seq]))[0]]
        assert all(isinstance(m, Closure) and 2 in (robot, m.peer) for m in left_out)


@pytest.mark.long
@open_bug("closures have left", "a pull can't be revised without the robot that is gone")
def test_the_closures_of_a_robot_that_is_gone_outlast_further_work(tmp_path, monkeypatch):
    monkeypatch.setattr(drives, "tag_at", lambda dim, tag, gap: tag_at(dim, tag, gap) * [1, -1])
    _, upgraded, last = worked_on(tmp_path, seed=10)
    assert not lost(upgraded, last), "closures have left the evidence"
