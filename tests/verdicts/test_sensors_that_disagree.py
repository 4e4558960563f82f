"""One cover for a sensor that disagrees with the others: on every route and robot, and as far as it bends."""

import gc
import json
import weakref

import numpy as np
import pytest
from scipy.linalg import eigvalsh

from driftmap.engines.clustered.sensors.separation import windows
from driftmap.engines.clustered.wire.topics import CAMERA_TOPICS
from driftmap.outliers.sensors.doubts import MapDoubt, doubts_in, numbers_of
from driftmap.robot.queries import JointQuery, Place, RelativeQuery, RobotsQuery
from tests.engines.clustered.fleet.table import Table
from tests.verdicts.mines import Camera, Mine, Wheels, cruise, go, stop
from tests.verdicts.told import MISSED, TOO_WIDE, Told, played, sigmas_off, worst_sigmas

SENSORS = Wheels(0.004, 0.001), Camera(every=2, field_rad=2.4)


def with_a_repeated_step(seconds=70, dim=2):
    """For 10 s of a winding tunnel, robot 0 gives its last step again. That bends the map beyond."""
    mine = Mine(0, 2 * seconds, dim).hang_tags(10 if dim == 2 else 7)
    mine.drive(0, [cruise(seconds, 2)], *SENSORS, hz=5)
    held, *later = mine.of_kind("odometry")[200:250]
    for step in later:
        step.update(value=held["value"], false=True)
    return mine


@pytest.fixture(scope="module")
def bent():
    """A peer with no prior starts beyond the bend, so that it hangs from the bent tags."""
    mine = with_a_repeated_step()
    mine.drive(1, [cruise(10, 2)], *SENSORS, hz=5, start_m=115, prior=False)
    return mine, Table(mine.logs()).rest()


@pytest.fixture
def searches(monkeypatch):
    found, search = [], windows.blames
    monkeypatch.setattr(windows, "blames", lambda *given: found.append(given) or search(*given))
    return found


def ask(table, robot, query):
    return json.loads(table.query(robot, query))


def is_as_wide(one, other):
    return eigvalsh(other, one).max() < 1.05**2


@pytest.mark.parametrize("robot", [0, 1])
def test_every_route_covers_the_truth(bent, robot):
    mine, table = bent
    path, told = np.array(mine.poses[robot])[:, :2], Told(mine, table, robot)
    told.require_covered()
    assert told.nearby_sigmas(range(0, len(path), 10)).max() < 5, MISSED
    for start, end in zip(range(0, len(path), 10), range(25, len(path), 10), strict=False):
        gap = ask(table, robot, RelativeQuery(Place(True, start), Place(True, end)))
        assert sigmas_off(gap["mean"], gap["covariance"], path[end] - path[start]) < 5, MISSED
    for tag in told.snapshot.landmarks.ids[1:].tolist():
        gap = ask(table, robot, RelativeQuery(Place(False, 1), Place(False, tag)))
        assert tag == 1 or sigmas_off(gap["mean"], gap["covariance"], mine.tags[tag] - mine.tags[1]) < 5, (
            MISSED
        )
    pose, [heard] = table.pose(robot), ask(table, 1 - robot, RobotsQuery())["robots"]
    assert sigmas_off(pose.mean, pose.covariance, path[-1]) < 5, MISSED
    assert sigmas_off(heard["mean"], heard["covariance"], path[-1]) < 5, MISSED


@pytest.mark.parametrize("robot", [0, 1])
def test_a_joint_query_is_as_wide_as_the_snapshot(bent, robot):
    _, table = bent
    tags, poses = table.snapshot(robot).landmarks, table.snapshot(robot).poses
    for tag, alone in zip(tags.ids.tolist(), tags.covariances, strict=True):
        assert is_as_wide(ask(table, robot, JointQuery((tag,), ()))["covariance"], alone), tag
    for pose, alone in zip(poses.ids.tolist(), poses.covariances, strict=True):
        assert is_as_wide(ask(table, robot, JointQuery((), (pose,)))["covariance"], alone), pose


def test_the_path_well_before_the_fault_is_no_wider(bent):
    mine, table = bent
    assert np.median(Told(mine, table, 0).finding().ratios["pose"][:7]) < 1.2, TOO_WIDE


def test_the_map_keeps_its_cover_on_every_robot_and_without_its_owner():
    mine = with_a_repeated_step()
    table = Table(mine.logs() | {1: []}).rest()
    own, peers = (table.snapshot(robot) for robot in table.up)
    np.testing.assert_allclose(own.landmarks.covariances, peers.landmarks.covariances, rtol=1e-3, atol=1e-9)
    table.reboot(0)
    table.rest().assert_same(own, peers)
    table.kill(0)
    table.reboot(1)
    table.run_for(10.0)
    assert worst_sigmas(table.snapshot(1).landmarks, mine.tags) < 5, MISSED


@pytest.mark.parametrize("dim", [2, pytest.param(3, marks=pytest.mark.long)])
def test_tags_and_poses_far_beyond_the_window_are_covered(dim):
    played(with_a_repeated_step(240, dim)).require_covered()


@pytest.mark.parametrize("seed", [0, *(pytest.param(x, marks=pytest.mark.long) for x in range(1, 12))])
def test_bearings_that_are_mirrored_for_a_while_are_covered(seed):
    mine = Mine(seed, 40).hang_tags(6)
    mine.drive(0, [go(18, 1), stop(2), go(18, 1)], Wheels(0.003, 0.0007), Camera(every=4), hz=10)
    for each in (x for x in mine.of_kind("sighting") if 0 < x["t"] - 5 - 2 * seed < 6):
        each.update(value=[each["value"][0], -each["value"][1]], false=True)
    played(mine).require_covered()


def test_a_false_step_that_stands_out_widens_nothing():
    mine = Mine(0, 40).hang_tags(6)
    mine.drive(0, [go(40, 2)], Camera(every=5), hz=10)
    mine.of_kind("odometry")[102]["value"][0] += 2.0
    told = played(mine)
    assert len(told.snapshot.evidence.rejected) == 1
    assert told.finding().ratios["pose"].max() < 1.2, TOO_WIDE


def test_a_sound_log_is_never_searched(searches):
    mine = Mine(0, 60).hang_tags(6)
    for robot in 0, 1:
        mine.drive(robot, [go(30, 2), stop(2), go(30, 2)], hz=10)
    mine.closure(1, 100, 0, 100)["value"][0] += 5.0
    told = played(mine)
    assert len(told.snapshot.evidence.rejected) == 1
    assert not searches


def test_a_window_is_searched_once_whatever_peers_add_to_the_map(searches):
    mine = with_a_repeated_step()
    mine.drive(1, [cruise(15, 2)], *SENSORS, hz=5, start_s=100)
    logs = mine.logs()
    table = Table({0: logs[0], 1: []}).rest()
    before, count = table.snapshot(0).landmarks, len(searches)
    table.give(1, logs[1])
    after = table.rest().snapshot(0).landmarks
    assert count and np.abs(after.means - before.means).max() > 0.01
    assert [graph for graph, *_ in searches[count:] if len(graph.ids) == len(mine.poses[0])] == []


def test_the_doubts_of_one_fault_take_few_bytes_and_few_floods(bent):
    sizes = [len(x.body) for x in bent[1].records if x.topic in CAMERA_TOPICS and x.owner == 0]
    assert 0 < max(sizes) < 400
    assert len(sizes) <= 6


def test_an_old_belief_goes_without_a_collection(bent):
    solving = bent[1].engine(0)._mapper.solving
    outlook = solving.answering()
    outlook.answers.poses(0, 999, 1)
    old = weakref.ref(outlook.answers), weakref.ref(outlook._belief)
    gc.disable()
    try:
        del outlook
        solving.expire()
        solving.answering()
        assert [each() for each in old] == [None, None]
    finally:
        gc.enable()


@pytest.mark.parametrize("dim", [2, 3])
def test_doubts_read_back_as_they_were_written(dim):
    rng = np.random.default_rng(dim)
    doubts = [
        MapDoubt.of(seq, np.array(tags), rng.random(len(tags)), rng.normal(0, 5, (3, len(tags), dim)))
        for seq, tags in [(7, [2**62]), (900, [0, 4, 4021])]
    ]
    np.testing.assert_equal(doubts_in(numbers_of(doubts)), doubts)
