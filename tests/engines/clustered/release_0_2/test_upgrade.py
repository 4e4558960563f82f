"""Three robots' folders as release 0.2.0 left them, with pieces, pulls, promoted closures and shared surveys.

They are from `driftmap run demo --robots 3`, in 80 m of tunnel: 45 s in two dimensions, and 25 s in three.
"""

import tarfile
from contextlib import ExitStack, closing
from pathlib import Path

import pytest

from driftmap.audit import promises
from driftmap.audit.auditor import Auditor
from driftmap.model.measurements import Sighting
from driftmap.robot.sqlite_disk import SqliteDisk, read_log
from driftmap.upgrade.release_0_2.records import TOPICS
from driftmap.virtual import VirtualFleet

ROBOTS = (0, 1, 2)


class Folder(SqliteDisk):
    full = False

    def flush_caches(self):
        pass


class Returning:
    """The robots that come back to their folders, and have nothing more to measure."""

    name, duration_s = "upgrade", 0.0

    def __init__(self, robots):
        self.robots = robots

    def measurements(self, robot, first_seq=0):
        return iter(())

    def links(self):
        return None

    def faults(self):
        return ()


class Upgrade:
    def __init__(self, folder, stack):
        self.logs = {robot: list(read_log(folder / str(robot))) for robot in ROBOTS}
        self.disks = {r: stack.enter_context(closing(Folder(folder / str(r), r))) for r in ROBOTS}
        self.auditor = Auditor(self.logs.get)

    def start(self, robots):
        return VirtualFleet(Returning(robots), "clustered", len(robots), map(self.disks.get, robots).__next__)

    def assert_whole(self, fleet):
        """Every robot has every measurement of all three, once, and is at their batch solution."""
        assert fleet.settle() is not None
        tags = {m.landmark for log in self.logs.values() for m in log if isinstance(m, Sighting)}
        for snapshot in map(fleet.snapshot, fleet.up):
            included = {robot: ranges.tolist() for robot, ranges in snapshot.evidence.included.items()}
            assert included == {robot: [[0, len(log) - 1]] for robot, log in self.logs.items()}
            assert tags <= set(snapshot.landmarks.ids.tolist())
            assert not len(snapshot.evidence.rejected)
            finding = self.auditor.examine(snapshot)
            assert finding.faults == []
            assert finding.worst_m < 0.01
            assert finding.worst_rad < 0.001
            assert 1 <= finding.smallest_ratio <= finding.median_ratio < 1.1

    def old_owners(self, robot):
        """Of the old pieces that it holds, and of any old records."""
        old = [r for r in self.disks[robot].archive.live() if r.topic in TOPICS and r.body]
        return {record.owner for record in old if record.topic < 2}, {record.owner for record in old}


@pytest.fixture
def upgrade(request, tmp_path):
    with tarfile.open(Path(__file__).with_name(f"robots_{getattr(request, 'param', 2)}d.tar.xz")) as packed:
        packed.extractall(tmp_path, filter="data")
    with ExitStack() as stack:
        yield Upgrade(tmp_path, stack)


def test_a_whole_fleet_issues_everything_afresh_and_leaves_nothing_old(upgrade):
    old_notes = set(upgrade.disks[0].notes())
    assert upgrade.old_owners(0) == (set(ROBOTS), set(ROBOTS))
    upgrade.assert_whole(upgrade.start(ROBOTS))
    assert [upgrade.old_owners(robot) for robot in ROBOTS] == [(set(), set())] * 3
    assert old_notes and old_notes.isdisjoint(upgrade.disks[0].notes())


@pytest.mark.parametrize(
    ("upgrade", "gone"),
    [(2, {0}), (2, {1}), (2, {2}), (2, {0, 1}), (3, {0}), (3, {2}), (3, {0, 1})],
    indirect=["upgrade"],
    ids=str,
)
def test_robots_that_never_return_stay_in_the_map_with_their_closures(upgrade, gone):
    fleet = upgrade.start([robot for robot in ROBOTS if robot not in gone])
    upgrade.assert_whole(fleet)
    assert upgrade.old_owners(fleet.up[0])[0] == gone
    before = fleet.snapshot(fleet.up[0])
    fleet.kill(before.robot)
    fleet.restart(before.robot)
    upgrade.assert_whole(fleet)
    assert promises.same_belief(before, fleet.snapshot(before.robot)) is None


def test_a_robot_that_returns_late_replaces_what_was_kept_for_it(upgrade):
    fleet = upgrade.start(ROBOTS)
    fleet.kill(1)
    upgrade.assert_whole(fleet)
    fleet.restart(1)
    upgrade.assert_whole(fleet)
    assert upgrade.old_owners(0) == (set(), set())


def test_nothing_counts_twice_while_old_and_new_records_are_both_live(upgrade):
    fleet = upgrade.start(ROBOTS)
    for turn in range(24):
        finding = upgrade.auditor.examine(fleet.snapshot(turn % 3))
        assert finding.faults == []
        assert finding.smallest_ratio >= 1
        assert finding.worst_m < 0.03
        fleet.run_for(0.25)


def test_a_start_that_dies_before_its_first_notes_are_written_converts_the_same_again(upgrade, monkeypatch):
    old_notes = upgrade.disks[0].notes()
    with monkeypatch.context() as patch:
        patch.setattr(upgrade.disks[0], "write_notes", lambda *_: False)
        fleet = upgrade.start([0, 1])
        fleet.run_for(1.0)
        fleet.kill(0)
    assert upgrade.disks[0].notes() == old_notes
    fleet.restart(0)
    upgrade.assert_whole(fleet)
    assert old_notes.keys().isdisjoint(upgrade.disks[0].notes())
