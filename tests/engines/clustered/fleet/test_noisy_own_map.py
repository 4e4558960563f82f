"""A robot that is named as noisy, beside its peers."""

import numpy as np
import pytest
from msgspec.structs import replace

from driftmap.audit.checks.sameness import same_belief
from driftmap.engines.clustered.engine import ClusteredEngine
from driftmap.model.measurements import Odometry, Sighting
from driftmap.virtual import VirtualFleet
from driftmap.virtual.twin import Watching
from tests.engines.clustered.drives import drive
from tests.engines.clustered.fleet.table import Logs, Table, renumbered
from tests.engines.clustered.fleet.test_noisy_robots import understating
from tests.engines.clustered.owner import with_prior


@pytest.fixture(scope="module")
def table():
    logs = {robot: with_prior(2, drive(2, 300, robot, step_m=0.1, spacing_m=4.0)) for robot in range(2)}
    return Table(logs | {2: understating(7, False)}).rest()


def test_its_map_is_the_batch_solution_of_the_evidence_that_it_states(table):
    own = table.findings()[2]
    assert own.compared and not own.faults and own.worst_m < 0.01 and own.smallest_ratio >= 1


def test_a_noisy_robot_has_the_map_that_its_peers_have(table):
    assert same_belief(table.snapshot(0), table.snapshot(2)) is None


def sound(dim, robot):
    return with_prior(dim, drive(dim, 300, robot, step_m=0.1, spacing_m=4.0))


def too_far(log, factor):
    return [
        replace(m, value=[factor * m.value[0], *m.value[1:]]) if isinstance(m, Sighting) else m for m in log
    ]


def too_sure(log, factor):
    return [replace(m, sigma=[x / factor for x in m.sigma]) for m in log]


@pytest.mark.parametrize(
    ("dim", "peers", "flaw", "factor"),
    [
        (2, 2, too_far, 1.8),
        (2, 2, too_far, 1.1),
        (2, 1, too_far, 0.8),
        (3, 2, too_far, 1.25),
        (2, 2, too_sure, 10),
    ],
)
def test_all_leave_out_its_sightings_and_nothing_else_and_its_poses_cover_the_truth(dim, peers, flaw, factor):
    log = flaw(sound(dim, 2), factor)
    table = Table({robot: sound(dim, robot) for robot in range(peers)} | {2: log}).rest()
    own, sightings = table.snapshot(2), [[2, m.seq] for m in log if isinstance(m, Sighting)]
    assert table.status(0).noisy_robots.keys() == table.status(2).noisy_robots.keys() == {2}
    assert own.evidence.rejected.tolist() == sightings and same_belief(table.snapshot(0), own) is None
    assert own.poses.frames == ["mine"] * 15
    gaps = own.poses.means[:, :dim] - 0.1 * own.poses.ids[:, None] * np.eye(dim)[0]
    assert (gaps[:, None] @ np.linalg.solve(own.poses.covariances[:, :dim, :dim], gaps[..., None])).max() < 16
    assert all(each.compared and not each.faults and each.worst_m < 0.003 for each in table.findings())
    table.reboot(2)
    assert table.settle(30.0) is not None
    table.assert_same(own)


@pytest.mark.parametrize("factor", [0.9, 1.1])
def test_a_wrong_wheel_radius_is_not_taken_for_a_wrong_tag_size(factor):
    log = [
        replace(m, value=[factor * m.value[0], *m.value[1:]]) if isinstance(m, Odometry) else m
        for m in sound(2, 2)
    ]
    assert not Table({0: sound(2, 0), 1: sound(2, 1), 2: log}).rest().status(0).noisy_robots


def test_a_query_does_not_change_what_a_noisy_robot_sends():
    logs = {0: sound(2, 0), 1: sound(2, 1), 2: too_sure(sound(2, 2), 10)}
    fleet = VirtualFleet(Logs(logs, None), Watching(ClusteredEngine, twinned=2), 0, feed_s=0.5)
    for _ in range(25):
        fleet.run_for(1.0)
        fleet.snapshot(2)
    assert fleet.status(2).noisy_robots.keys() == {2}


def past_boards(dim, robot, sigma_m, apart_m):
    """It passes three boards of four tags, and states its noise honestly."""
    rng, ahead = np.random.default_rng(robot), np.eye(dim)[0]
    tags = [ahead * (4 + 10 * (n // 4) + apart_m * (n % 4)) + 2 * np.eye(dim)[1] for n in range(12)]
    log = []
    for m in sound(dim, robot):
        log += [m] * (not isinstance(m, Sighting))
        for tag, point in enumerate(tags) if isinstance(m, Odometry) and m.to % 10 == 0 else ():
            if np.linalg.norm(seen := point - 0.1 * m.to * ahead) < 7:
                stated = {"value": rng.normal(seen, sigma_m).tolist(), "sigma": [sigma_m] * dim}
                log.append(Sighting(seq=0, t=m.t, pose=m.to, landmark=tag, model="position", **stated))
    return renumbered(log)


@pytest.mark.parametrize(("dim", "sigma_m", "apart_m"), [(2, 0.3, 0.1), (3, 0.3, 0.15)])
def test_a_rough_camera_before_boards_of_tags_is_not_taken_for_a_wrong_tag_size(dim, sigma_m, apart_m):
    logs = {robot: past_boards(dim, robot, x, apart_m) for robot, x in enumerate([0.02, 0.02, sigma_m])}
    table = Table(logs).rest()
    assert not table.status(0).noisy_robots and not len(table.snapshot(0).evidence.rejected)
