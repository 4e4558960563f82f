"""Closures that are agreed while their pose is the newest of a robot that then drives into new tunnel."""

import numpy as np
import pytest
from msgspec.structs import replace

from driftmap.model.measurements import Closure, PosePrior, Sighting
from tests.engines.clustered.drives import drive
from tests.engines.clustered.fleet.table import Table, renumbered

STOP, STEP_M, PAUSE_S = 240, 0.1, 12.0
BEHIND = 59  # Poses by which robot 1 starts short of the stop.


def parked(seed, owner, poses, peers_poses=BEHIND + 1, pause_s=PAUSE_S, stop=STOP, closures=8):
    """Robot 0 stops where robot 1 has been, and one of them has closures there."""
    rng, logs, sigma = np.random.default_rng(seed), {}, [0.05, 0.05, 0.01]
    for robot, count, start_m in (0, poses, 0.0), (1, peers_poses, (stop - BEHIND) * STEP_M):
        prior = PosePrior(seq=0, t=0.0, pose=0, value=[start_m, 0.0, 0.0], sigma=[0.02, 0.02, 0.002])
        logs[robot] = [prior, *drive(2, count, 2 * seed + robot, STEP_M, start_m=start_m)]
    for _ in range(closures):
        ends = stop - int(rng.integers(5)), int(rng.integers(20, 50))
        gap_m = (ends[1] + stop - BEHIND - ends[0]) * STEP_M * (-1) ** owner
        where = {"pose": ends[owner], "peer": 1 - owner, "peer_pose": ends[1 - owner]}
        logs[owner].append(
            Closure(seq=0, t=stop / 20, **where, value=rng.normal([gap_m, 0, 0], sigma).tolist(), sigma=sigma)
        )
    logs[0] = [replace(m, t=m.t + peers_poses / 20 + pause_s * (m.t > stop / 20)) for m in logs[0]]
    return {robot: renumbered(sorted(log, key=lambda m: m.t)) for robot, log in logs.items()}


@pytest.mark.parametrize(("seed", "owner"), [(4, 0), (9, 1)])
def test_the_tunnel_beyond_the_stop_is_not_turned(seed, owner):
    Table(parked(seed, owner, 3300)).rest().assert_exact()


def test_a_lone_one_is_not_promoted_where_the_map_goes_on():
    table = Table(parked(0, 0, STOP + 1, peers_poses=600, closures=1)).rest()
    assert not table.total("closures_promoted")
    table.assert_exact()


def test_a_crowd_there_leaves_the_map_right():
    Table(parked(0, 0, STOP + 1, peers_poses=600)).rest().assert_exact()


def into_a_side_tunnel(seed, **how):
    """Robot 1's tunnel goes on, but from the fifth tag robot 0 is in 300 m of another."""
    logs = parked(seed, seed % 2, 3300, peers_poses=600, **how)
    logs[0] = [
        replace(m, landmark=m.landmark + 100) if isinstance(m, Sighting) and m.landmark > 3 else m
        for m in logs[0]
    ]
    return Table(logs).rest()


@pytest.mark.parametrize("pause_s", [0.0, PAUSE_S])
def test_closures_at_the_mouth_of_a_side_tunnel_leave_its_end_right(pause_s):
    into_a_side_tunnel(11, pause_s=pause_s).assert_exact()


def test_a_crowd_at_a_stop_just_short_of_the_mouth_does_so_too():
    into_a_side_tunnel(6, stop=215).assert_exact()


def test_a_force_that_is_not_promoted_follows_its_pose_when_the_robot_drives_on():
    table = into_a_side_tunnel(27, stop=215, closures=2)
    assert not table.total("closures_promoted")
    table.assert_exact()
