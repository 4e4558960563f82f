"""Robots work on after an upgrade, beside the pulls of release 0.2 that are kept for one that is gone.

The folders are of four robots that start 12 m apart, and drive 30 m along a tunnel with a tag every 4 m.
"""

import tarfile
from contextlib import ExitStack, closing
from pathlib import Path

import numpy as np
from msgspec.structs import replace

from driftmap.audit.auditor import Auditor
from driftmap.geometry import GROUPS
from driftmap.model.measurements import Closure
from driftmap.model.ranges import within
from driftmap.robot.sqlite_disk import read_log
from driftmap.virtual import VirtualFleet
from tests.engines.clustered import drives
from tests.engines.clustered.drives import drive, tag_at
from tests.engines.clustered.fleet.table import Logs, renumbered
from tests.engines.clustered.fleet.test_rough_pins import solved
from tests.engines.clustered.release_0_2.test_upgrade import Folder

BACK = (0, 1, 3)


def unpacked(folder):
    """Returns the logs."""
    with tarfile.open(Path(__file__).with_name("robots_in_a_row.tar.xz")) as packed:
        packed.extractall(folder, filter="data")
    return {robot: list(read_log(folder / str(robot))) for robot in range(4)}


def further(logs, robot, seed):
    more = drive(2, 1500, seed + robot, spacing_m=4.0, reach_m=5.5, start_m=12.0 * robot)
    return renumbered([*logs[robot], *(m for m in more if m.t >= 30)])


def worked_on(folder, seed):
    """The logs, robot 0's snapshot after the upgrade, and the same after 45 m more."""
    logs = unpacked(folder)
    with ExitStack() as stack:
        disks = (stack.enter_context(closing(Folder(folder / str(robot), robot))) for robot in BACK)
        fed = {robot: logs[robot] for robot in BACK}
        fleet = VirtualFleet(Logs(fed, None), "clustered", 0, disks.__next__)
        fleet.run_shift()
        fleet.settle()
        upgraded = fleet.snapshot(0)
        for robot in BACK:
            fed[robot] = logs[robot] = further(logs, robot, seed)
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


def test_two_worlds_leave_the_same_pulls_and_need_maps_over_two_centimetres_apart(tmp_path, monkeypatch):
    """The gone robot's closures have other sigmas and the same forces. Only its own log had those sigmas."""
    monkeypatch.setattr(drives, "tag_at", lambda dim, tag, gap: tag_at(dim, tag, gap) * [1, -1])
    group, old = GROUPS[2], solved(logs := unpacked(tmp_path))

    def with_sigmas(m, times):
        between = group.between(old.poses(2).means[m.pose], old.poses(m.peer).means[m.peer_pose])
        value = group.retract(between, times**2 * group.difference(between, np.array(m.value)))
        return replace(m, value=value.tolist(), sigma=[times * sigma for sigma in m.sigma])

    held, needed = [], []
    for times in 0.1, 1.4:
        world = logs | {2: [with_sigmas(m, times) if isinstance(m, Closure) else m for m in logs[2]]}
        held.append([(before := solved(world)).landmarks().means, *(before.poses(x).means for x in logs)])
        needed.append(solved(world | {x: further(logs, x, seed=10) for x in BACK}).landmarks().means)
    assert max(np.abs(a - b).max() for a, b in zip(*held, strict=True)) < 1e-4
    assert np.abs(np.subtract(*needed)).max() > 0.02
