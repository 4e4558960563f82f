"""A closure within one robot needs no peer, so it is in the first answer after its acknowledgement."""

import msgspec
import pytest

from driftmap.model.measurements import Closure
from tests.engines.clustered.drives import drive
from tests.engines.clustered.fleet.table import Table
from tests.engines.clustered.owner import with_prior

POSES, STEP_M = 500, 0.1


@pytest.mark.parametrize("restarts", [False, True])
@pytest.mark.parametrize("trusted", [False, True])
@pytest.mark.parametrize("reach_m", [0.0, 10.0], ids=["raw", "summed"])
def test_a_loop_is_closed_before_the_engine_has_taken_a_step(reach_m, trusted, restarts):
    log = with_prior(2, drive(2, POSES, step_m=STEP_M, reach_m=reach_m))
    table = Table({0: log}).rest()
    if restarts:
        table.reboot(0)
    value, sigma = [-400 * STEP_M, 0.0, 0.0], [0.02, 0.02, 0.002]
    closure = Closure(
        seq=len(log), t=25.0, pose=470, peer=0, peer_pose=70, value=value, sigma=sigma, trusted=trusted
    )
    table.hosts[0].process.post(msgspec.json.encode([closure]), table.now_s)
    log.append(closure)
    table.assert_exact()
    at_once = table.snapshot(0)
    assert not len(at_once.evidence.rejected)
    table.rest().assert_same(at_once)
