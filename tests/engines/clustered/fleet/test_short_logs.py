"""A robot comes back on an old disk that is never fed again, and closures go on naming what it has left."""

from msgspec.structs import replace

from driftmap.virtual.excuses import ForgivingAuditor
from tests.engines.clustered.fleet.table import Table
from tests.engines.clustered.fleet.test_mishaps import closure, located


def cut_short(table, robot, pose):
    """It gets a disk whose log ends at that pose, and that has nothing else."""
    log = table.logs[robot]
    kept = next(m.seq for m in log if getattr(m, "to", 0) == pose + 1)
    early = Table({robot: log[:kept]}).rest()
    early.lose_notes(robot)
    early.lose_archive(robot)
    table.restore(robot, early.backup(robot), feed_again=False)
    table.restart(robot)
    table.run_for(10.0)
    return table


def assert_exact(table, within_m=0.003, within_rad=3e-4):
    """But for the poses that the lost path would move, which are not given."""
    everything = {robot: [[0, len(log) - 1]] for robot, log in table.logs.items() if log}
    assert [table.included(robot) for robot in table.up] == [everything] * len(table.up)
    table.source.truth = lambda: None
    for finding in map(ForgivingAuditor(table).examine, map(table.snapshot, table.up)):
        assert finding.compared and finding.faults == []
        assert finding.worst_m < within_m and finding.worst_rad < within_rad
        assert finding.smallest_ratio >= 1


def pin(pose):
    return replace(closure(pose, 1, pose, [0, 0, 0]), trusted=True)


def test_poses_beside_a_pin_near_the_logs_end_take_up_new_forces():
    table = Table({robot: located(400, robot) for robot in (0, 1)}).rest()
    table.give(0, [pin(255)])
    cut_short(table.rest(), 1, 300)
    table.give(0, [closure(pose, 1, pose, [0.1, 0.1, 0.02]) for pose in range(225, 255)])
    table.run_for(10.0)
    assert_exact(table.rest())
