"""A closure's term is a force that was made from two paths, and means nothing beside only one."""

import numpy as np
import pytest
from msgspec.structs import replace

from driftmap.model.measurements import Closure
from driftmap.model.ranges import within
from driftmap.model.source import LinkEvent
from tests.engines.clustered.closures.bench import convoy
from tests.engines.clustered.fleet.contact import assert_each_is_right, moments
from tests.engines.clustered.fleet.table import Table, demo, renumbered


def timed(m):
    return replace(m, t=m.pose / 20) if isinstance(m, Closure) else m


def test_its_owner_uses_it_at_no_moment_of_a_contact_without_the_peers_path():
    logs = {
        robot: renumbered(sorted((timed(m) for m in log), key=lambda m: m.t))
        for robot, log in convoy(2, 2400, [(0, pose, 1, pose) for pose in (1200, 1700, 2200)]).items()
    }
    table = Table(logs, [LinkEvent(140.0, 0, 1, up=True, kbps=5.0)])
    closures, both = np.array([m.seq for m in logs[0] if isinstance(m, Closure)]), set()
    table.run_until(140.0)
    for _ in range(200):
        table.run_for(0.1)
        included = table.engine(0).evidence().included
        both.add((within(included[0], closures).any(), 1 in included))
    assert (True, True) in both and (True, False) not in both
    assert not table.total("closures_promoted")


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="a sum has the force, and another has the peer's path"
)
def test_a_third_robot_is_right_at_every_moment_of_its_catch_up():
    mine = {"duration_s": 60, "mine.length_m": 300, "rates.closures_per_min": 30, "outliers.closures": 0}
    table = Table(demo(3, 5, **mine) | {3: []})
    for robot in table.logs:
        table.isolate(robot)
    table.run_shift()
    table.heal()
    table.isolate(3)
    assert_each_is_right(moments(table.rest(), 3, 0, seed=5, sums_last=True), table.logs)
