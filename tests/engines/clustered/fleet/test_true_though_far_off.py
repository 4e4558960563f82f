"""An owner rejects by the map alone only what neither noise nor the age of that map can explain."""

import numpy as np
import pytest
from msgspec.structs import replace

from driftmap.model.measurements import Closure, Sighting
from tests.engines.clustered.drives import drive, tag_at
from tests.engines.clustered.fleet.table import Table, renumbered
from tests.engines.clustered.fleet.test_blind_kinds import OWN_KIND, rejected_closures, two_kinds
from tests.engines.clustered.owner import with_prior

STEP_M, SPACING_M = 0.2, 4.0


def driven(poses, seed):
    return with_prior(2, drive(2, poses, seed, step_m=STEP_M, spacing_m=SPACING_M, reach_m=7.0))


def in_order(log):
    return renumbered(sorted(log, key=lambda m: m.t))


def rejected_poses(table):
    return [table.logs[robot][seq].pose for robot, seq in table.snapshot(0).evidence.rejected.tolist()]


def test_a_loose_closure_to_a_place_just_out_of_sight_is_used():
    logs, loose = two_kinds(2, [*OWN_KIND, (0, 1190, 2, 1190)]), {"peer_pose": 600, "sigma": [15, 15, 0.1]}
    logs[0] = [replace(m, **loose) if isinstance(m, Closure) and m.pose > 100 else m for m in logs[0]]
    table = Table(logs).rest()
    assert rejected_closures(table) == []
    table.assert_exact()


@pytest.mark.parametrize("is_along_the_ray", [False, True])
def test_so_is_a_far_glimpse_whose_depth_is_only_a_guess(is_along_the_ray):
    pose, tag = 305, 30
    true = tag_at(2, tag, SPACING_M) - [STEP_M * pose, 0]
    x, y = along = true / np.linalg.norm(true) if is_along_the_ray else np.eye(2)[0]
    root = np.array([[x, y], [-y, x]]) / [[40.0], [0.05]]
    said = {"value": (true - 55 * along).tolist(), "information": (root.T @ root).tolist()}
    log = [*driven(500, 0), Sighting(seq=0, t=pose / 20, pose=pose, landmark=tag, model="position", **said)]
    slow, ahead = [replace(m, t=4 * m.t + 10) for m in log], [replace(m, t=0.0) for m in driven(900, 1)]
    table = Table({0: in_order(slow), 1: ahead}).rest()
    assert rejected_poses(table) == []
    table.assert_exact()


def test_and_a_glimpse_of_a_tag_that_only_a_false_sighting_placed_at_the_last_solve():
    tag = 28
    log = [m for m in driven(800, 0) if getattr(m, "landmark", None) != tag or m.pose in (560, 561)]
    log.append(Sighting(seq=0, t=0.5, pose=10, landmark=tag, value=[4.0, 1.5], sigma=[0.05, 0.01]))
    table = Table({0: in_order(replace(m, t=m.t + 5) for m in log), 1: driven(800, 1)}).rest()
    assert rejected_poses(table) == [10]
    table.assert_exact()
