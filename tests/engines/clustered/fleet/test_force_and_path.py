"""A closure's term is a force that was made from two paths, and means nothing beside only one."""

import numpy as np
from msgspec.structs import replace

from driftmap.engines.clustered.sums.separators import is_separator
from driftmap.model.measurements import Closure
from driftmap.model.ranges import within
from driftmap.model.source import LinkEvent
from tests.engines.clustered.closures.bench import convoy
from tests.engines.clustered.fleet.contact import assert_each_is_right, moments
from tests.engines.clustered.fleet.table import Table, demo, renumbered


def timed(m):
    return replace(m, t=m.pose / 20) if isinstance(m, Closure) else m


def driven(closures, poses):
    logs = convoy(2, poses, closures)
    return {robot: renumbered(sorted(map(timed, log), key=lambda m: m.t)) for robot, log in logs.items()}


def test_its_owner_uses_it_at_no_moment_of_a_contact_without_the_peers_path():
    logs = driven([(0, pose, 1, pose) for pose in (1200, 1700, 2200)], 2400)
    table = Table(logs, [LinkEvent(140.0, 0, 1, up=True, kbps=5.0)])
    closures, both = np.array([m.seq for m in logs[0] if isinstance(m, Closure)]), set()
    table.run_until(140.0)
    for _ in range(200):
        table.run_for(0.1)
        included = table.engine(0).evidence().included
        both.add((within(included[0], closures).any(), 1 in included))
    assert (True, True) in both and (True, False) not in both
    assert not table.total("closures_promoted")


def test_a_third_robot_is_right_at_every_moment_of_its_catch_up():
    mine = {"duration_s": 60, "mine.length_m": 300, "rates.closures_per_min": 30, "outliers.closures": 0}
    table = Table(demo(3, 5, **mine) | {3: []})
    for robot in table.logs:
        table.isolate(robot)
    table.run_shift()
    table.heal()
    table.isolate(3)
    assert_each_is_right(moments(table.rest(), 3, 0, seed=5, sums_last=True), table.logs)


def late_joiner():
    """Robot 1 posts its backlog when robot 0 is done, so its closures' terms stay in its notes."""
    logs = driven([(1, pose, 0, pose) for pose in (400, 700, 1000)], 1200)
    table = Table({0: logs[0], 1: []})
    table.run_shift()
    table.run_for(10.0)
    table.kill(1)
    table.give(1, logs[1])
    table.restart(1)
    table.run_for(2.0)
    return table.rest(), [m.seq for m in logs[1] if isinstance(m, Closure)]


def test_a_robot_that_has_lost_its_archive_uses_its_closures_only_once_it_has_the_peers_path_again():
    table, closures = late_joiner()
    before = table.snapshot(1)
    assert closures and within(before.evidence.included[1], np.array(closures)).all()
    table.isolate(1)
    table.lose_archive(1)
    table.restart(1)
    assert table.settle() is not None
    alone = table.snapshot(1)
    assert list(alone.evidence.included) == [1]
    assert not within(alone.evidence.included[1], np.array(closures)).any()
    assert_each_is_right([alone], table.logs, within_m=0.002)
    table.heal()
    table.rest().assert_exact()


def test_closures_between_two_sums_share_a_sum_that_nothing_else_needs():
    mine = {"duration_s": 60, "mine.length_m": 300, "rates.closures_per_min": 30, "outliers.closures": 0}
    table = Table(demo(3, 5, **mine))
    for robot in table.logs:
        table.isolate(robot)
    table.run_shift()
    table.heal()
    table.rest().assert_exact()
    mapper = table.engine(0)._mapper
    assert any(map(is_separator, mapper._holdings.sums.values()))
    assert not any(mapper._raw.terms.values())
