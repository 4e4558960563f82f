"""Closures that are agreed while their pose is the newest of a robot that then drives into new tunnel."""

import numpy as np
import pytest
from msgspec.structs import replace

from driftmap.model.measurements import Closure, PosePrior, Sighting
from tests.engines.clustered.drives import drive
from tests.engines.clustered.fleet.table import Table, renumbered

STOP, STEP_M, PAUSE_S = 240, 0.1, 12.0
BEHIND = 59  # Poses by which robot 1 starts short of the stop.


def parked(seed, owner, poses, peers_poses=BEHIND + 1, pause_s=PAUSE_S):
    """Robot 0 stops where robot 1 has been, and one of them has eight closures there."""
    rng, logs, sigma = np.random.default_rng(seed), {}, [0.05, 0.05, 0.01]
    for robot, count, start_m in (0, poses, 0.0), (1, peers_poses, (STOP - BEHIND) * STEP_M):
        prior = PosePrior(seq=0, t=0.0, pose=0, value=[start_m, 0.0, 0.0], sigma=[0.02, 0.02, 0.002])
        logs[robot] = [prior, *drive(2, count, 2 * seed + robot, STEP_M, start_m=start_m)]
    for _ in range(8):
        ends = STOP - int(rng.integers(5)), int(rng.integers(20, 50))
        gap_m = (ends[1] + STOP - BEHIND - ends[0]) * STEP_M * (-1) ** owner
        where = {"pose": ends[owner], "peer": 1 - owner, "peer_pose": ends[1 - owner]}
        logs[owner].append(
            Closure(seq=0, t=STOP / 20, **where, value=rng.normal([gap_m, 0, 0], sigma).tolist(), sigma=sigma)
        )
    logs[0] = [replace(m, t=m.t + peers_poses / 20 + pause_s * (m.t > STOP / 20)) for m in logs[0]]
    return {robot: renumbered(sorted(log, key=lambda m: m.t)) for robot, log in logs.items()}


@pytest.mark.parametrize(("seed", "owner"), [(4, 0), (9, 1)])
def test_the_tunnel_beyond_the_stop_is_not_turned(seed, owner):
    Table(parked(seed, owner, 3300)).rest().assert_exact()


def test_they_are_not_promoted_where_the_map_goes_on():
    table = Table(parked(0, 0, STOP + 1, peers_poses=600)).rest()
    assert not table.total("closures_promoted")
    table.assert_exact()


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="its terms lack a Λ that the long lever needs")
@pytest.mark.parametrize("pause_s", [0.0, PAUSE_S])
def test_closures_at_the_mouth_of_a_side_tunnel_leave_its_end_right(pause_s):
    logs = parked(11, 1, 3300, peers_poses=600, pause_s=pause_s)
    logs[0] = [
        replace(m, landmark=m.landmark + 100) if isinstance(m, Sighting) and m.landmark > 3 else m
        for m in logs[0]
    ]
    Table(logs).rest().assert_exact(0.01, 0.001)
