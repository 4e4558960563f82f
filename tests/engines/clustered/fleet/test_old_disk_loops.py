"""What an old disk has lost holds back the last poses only if the belief uses it."""

from driftmap.engines.clustered.contract import Subject
from driftmap.engines.clustered.wire.topics import topic_of
from driftmap.model.measurements import Closure
from tests.engines.clustered.drives import drive
from tests.engines.clustered.fleet.table import Table, renumbered
from tests.engines.clustered.owner import with_prior


def test_a_closure_between_poses_that_are_gone_costs_no_pose_that_is_left():
    log = with_prior(2, drive(2, 100, step_m=0.2))
    kept = next(m.seq for m in log if m.t > 2.0)
    loop = Closure(seq=0, t=4.5, pose=90, peer=0, peer_pose=70, value=[-4.0, 0.0, 0.0], sigma=[0.05] * 3)
    table = Table({0: renumbered([*log, loop]), 1: []})
    table.run_until(5.6)
    assert [r.first for r in table.records if r.topic == topic_of(Subject.SINGLE, 2)] == [0, len(log)]
    table.kill(0)
    table.logs[0] = log[:kept]
    table.wipe(0)
    table.restart(0)
    table.rest()
    assert table.included(0) == {0: [[0, kept - 1]]}
    assert table.snapshot(0).poses.ids.tolist() == [0, 20, 40]
