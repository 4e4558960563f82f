"""A closure's term is a force that was made from two paths, and means nothing beside only one."""

import numpy as np
from msgspec.structs import replace

from driftmap.model.measurements import Closure
from driftmap.model.ranges import within
from driftmap.model.source import LinkEvent
from tests.engines.clustered.closures.bench import convoy
from tests.engines.clustered.fleet.table import Table, renumbered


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
