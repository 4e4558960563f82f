"""Straight drives along one tunnel, each with one thing odd about it, and the values that must come out."""

import numpy as np
import pytest
from msgspec.structs import replace
from numpy.testing import assert_allclose

from driftmap.engines.clustered.wire.tables import WholeTable
from driftmap.model.measurements import Closure, Odometry, PosePrior, Sighting, Survey
from driftmap.model.ranges import within
from driftmap.model.source import LinkEvent
from driftmap.robot.queries import JointQuery, NearbyQuery
from tests.engines.clustered.drives import drive, tag_at
from tests.engines.clustered.fleet.table import Table, renumbered

LARGEST = 2**63 - 1


def located(poses, seed, start_m=0.0, prior_m=None, at_once=True, **settings):
    value = [start_m if prior_m is None else prior_m, 0.0, 0.0]
    prior = PosePrior(seq=0, t=0.0, pose=0, value=value, sigma=[0.02, 0.02, 0.002])
    log = renumbered([prior, *drive(2, poses, seed, start_m=start_m, **settings)])
    return [replace(m, t=0.0) for m in log] if at_once else log


def closure(pose, peer, peer_pose, value, sigma=(0.05, 0.05, 0.01), t=0.0):
    return Closure(seq=0, t=t, pose=pose, peer=peer, peer_pose=peer_pose, value=[*value], sigma=[*sigma])


def assert_tags_in_place(snapshot, within_m=0.1):
    tags = snapshot.landmarks
    assert set(tags.frames) == {"mine"}
    assert_allclose(tags.means, [tag_at(2, tag) for tag in tags.ids.tolist()], rtol=0, atol=within_m)


def test_ids_of_tags_poses_and_robots_go_from_zero_to_the_largest():
    robots, middle = [0, 2**62 + 9, LARGEST], 2**62 + 9
    tags = {0: LARGEST, 1: 0, 2: middle, 3: LARGEST - 1, 4: 1, 5: 2**62}
    firsts = dict(zip(robots, [LARGEST - 499, 0, middle - 250], strict=True))

    def renamed(m, first):
        if isinstance(m, Odometry):
            return replace(m, from_=m.from_ + first, to=m.to + first)
        if isinstance(m, Closure):
            m = replace(m, peer=robots[m.peer], peer_pose=m.peer_pose + firsts[robots[m.peer]])
        return replace(
            m, pose=m.pose + first, **{"landmark": tags[m.landmark]} if isinstance(m, Sighting) else {}
        )

    plain = {}
    for robot in range(3):
        weak = [closure(pose, (robot + 1) % 3, pose, [0.01, 0, 0]) for pose in (250, 499)]
        trusted = replace(closure(499, (robot + 2) % 3, 0, [-24.95, 0, 0], [0.1, 0.1, 0.01]), trusted=True)
        plain[robot] = renumbered([*located(500, robot), *weak, trusted])
    odd = {name: [renamed(m, firsts[name]) for m in plain[robot]] for robot, name in enumerate(robots)}
    expected, table = Table(plain).rest(), Table(odd).rest()
    table.reboot(LARGEST)
    table.rest()
    for robot, name in enumerate(robots):
        wanted, got = expected.snapshot(robot), table.snapshot(name)
        assert table.included(name) == {name: [[0, len(log) - 1]] for name, log in odd.items()}
        assert not len(got.evidence.rejected)
        ids = [tags[tag] for tag in wanted.landmarks.ids.tolist()]
        assert got.landmarks.ids.tolist() == sorted(ids)
        assert_allclose(got.landmarks.means, wanted.landmarks.means[np.argsort(ids)], rtol=0, atol=0.002)
        poses = table.engine(name).poses(0, LARGEST, 1)
        assert poses.ids.tolist() == list(range(firsts[name], firsts[name] + 500))
        assert_allclose(poses.means, expected.engine(robot).poses(0, 499, 1).means, rtol=0, atol=0.002)
        assert b"%d" % LARGEST in table.query(name, NearbyQuery(firsts[name], 5.0))
        assert b'"frame":"mine"' in table.query(name, JointQuery((LARGEST, 0), (firsts[name] + 499,)))
    assert table.increments


def test_a_robot_is_not_settled_while_a_backlog_is_two_hops_away():
    links, rng = [LinkEvent(0.0, 0, 1, up=True), LinkEvent(0.0, 1, 2, up=True)], np.random.default_rng(0)
    table = Table({robot: located(2, robot) for robot in range(3)}, links).rest()
    table.isolate(0)
    places = rng.uniform(0, 1000, (5000, 2)).tolist()
    table.give(
        0, [Survey(seq=0, t=0, landmark=9 + i, value=at, sigma=[0.005] * 2) for i, at in enumerate(places)]
    )
    table.rest().heal()
    table.run_for(1.0)
    polls = 0
    while (status := table.status(2)).engine["measurements"] < 5000:
        polls += 1
        assert not status.settled
        table.run_for(0.1)
    assert polls > 10
    table.rest()


def test_a_parked_robot_is_not_settled_while_it_is_behind_a_working_peer():
    table = Table({0: [], 1: located(900, 1, at_once=False)})
    for second in range(3, 45):
        table.run_until(second)
        if table.status(0).settled:
            held = table.included(0).get(1, [[0, 0]])[-1][1]
            assert table.logs[1][held].t > second - 6
    table.rest().assert_exact()


def test_a_wiped_robot_is_not_settled_before_it_has_the_map():
    table = Table({robot: located(1000, robot, start_m=40.0 * robot) for robot in range(3)}).rest()
    whole = table.snapshot(2).landmarks.ids.tolist()
    table.wipe(2, feed_again=False)
    table.restart(2)
    while not table.status(2).settled:
        assert table.now_s < 60
        table.run_for(0.02)
    assert table.snapshot(2).landmarks.ids.tolist() == whole


@pytest.mark.parametrize("reach_m", [10.0, 0.0], ids=["summed path", "raw path"])
def test_feeding_a_wiped_peer_again_does_not_make_its_evidence_younger(reach_m):
    table = Table({0: located(200, 2), 1: located(1000, 1, reach_m=reach_m)}).rest()
    table.run_for(20.0)
    before, since_s = table.snapshot(0), table.now_s
    table.wipe(1)
    table.restart(1)
    table.rest().assert_same(before)
    table.give(0, [replace(closure(199, 1, 500, [15.05, 0, 0]), trusted=True)])  # It cuts a raw piece.
    assert table.rest().snapshot(0).peer_age_s == pytest.approx(
        before.peer_age_s + table.now_s - since_s, abs=0.1
    )


@pytest.mark.parametrize("seed", range(3))
def test_surveys_bend_the_path_of_an_absent_owner_to_the_batch_solution(seed):
    log = located(1500, seed, step_m=0.2, spacing_m=6.0, reach_m=5.0, turn_rad=0.002)
    table = Table({0: [], 1: log}).rest()
    table.kill(1)
    last = max(m.landmark for m in log if isinstance(m, Sighting))
    places = {tag: tag_at(2, tag, 6.0).tolist() for tag in (last - 1, last)}
    table.give(
        0, [Survey(seq=0, t=0, landmark=tag, value=at, sigma=[0.005] * 2) for tag, at in places.items()]
    )
    table.rest().assert_exact(within_m=0.01)
    assert not len(table.snapshot(0).evidence.rejected)


def test_one_misread_by_a_robot_that_has_died_costs_only_that_sighting():
    log = located(2000, 1)
    at = next(m.seq for m in log if isinstance(m, Sighting) and m.pose == 50)
    log.insert(at, replace(log[at], landmark=64, value=[3.0, 2.0]))
    table = Table({0: [], 1: renumbered(log)}).rest()
    table.kill(1)
    table.give(0, located(400, 2, start_m=500.0))
    table.rest().assert_exact()
    assert table.snapshot(0).evidence.rejected.tolist() == [[1, at]]
    assert_tags_in_place(table.snapshot(0), within_m=1.0)


@pytest.mark.parametrize("sigma", [[0.02, 0.02, 0.002], [1e-4, 1e-4, 1e-5]], ids=["usual", "tight"])
def test_one_wrong_prior_does_not_outvote_two_good_ones(sigma):
    logs = {0: located(600, 0, prior_m=34.0), 1: located(600, 1), 2: located(600, 2)}
    logs[0][0] = replace(logs[0][0], sigma=sigma)
    table = Table(logs).rest()
    table.assert_exact()
    assert table.snapshot(1).evidence.rejected.tolist() == [[0, 0]]
    assert_tags_in_place(table.snapshot(1))


@pytest.mark.parametrize("slip_m", [1.0, 10.0])
def test_one_bad_step_is_rejected_and_moves_no_tag(slip_m):
    logs = {robot: located(600, robot) for robot in range(2)}
    step = next(m for m in logs[1] if isinstance(m, Odometry) and m.to == 310)
    logs[1][step.seq] = replace(step, value=[step.value[0] + slip_m, *step.value[1:]])
    table = Table(logs).rest()
    table.assert_exact()
    assert table.snapshot(0).evidence.rejected.tolist() == [[1, step.seq]]
    assert_tags_in_place(table.snapshot(0))


def test_one_robots_understated_noise_is_named_and_widens_no_peers_map():
    logs = {robot: located(600, robot) for robot in range(3)}
    honest = Table({robot: logs[robot] for robot in (0, 1)}).rest().snapshot(0).landmarks
    logs[2] = [replace(m, sigma=[s / 1000 for s in m.sigma]) for m in logs[2]]
    table = Table(logs).rest()
    snapshot = table.snapshot(0)
    assert_tags_in_place(snapshot)
    assert np.all(np.einsum("nii->n", snapshot.landmarks.covariances - 1.1 * honest.covariances) < 0)
    assert table.status(0).noisy_robots.keys() == {2}


def test_a_detection_delivered_four_times_counts_once():
    log = located(100, 0)
    once = Table({0: log}).rest().snapshot(0)
    repeated = renumbered([copy for m in log for copy in [m] * (4 if isinstance(m, Sighting) else 1)])
    snapshot = Table({0: repeated}).rest().snapshot(0)
    assert_allclose(snapshot.landmarks.covariances, once.landmarks.covariances, rtol=0.01, atol=1e-7)
    assert len(snapshot.evidence.rejected) == len(repeated) - len(log)


def test_a_thousand_closures_in_one_batch_reach_the_batch_solution():
    table, rng = Table({robot: located(1000, robot) for robot in range(2)}).rest(), np.random.default_rng(0)
    noise = rng.normal(size=(1000, 3)) * [0.05, 0.05, 0.01]
    table.give(0, [closure(pose, 1, pose, value) for pose, value in enumerate(noise.tolist())])
    table.rest().assert_exact(within_m=0.01, within_rad=0.001)
    assert not len(table.snapshot(1).evidence.rejected)


@pytest.mark.parametrize(("pose", "peer_pose"), [(0, 20), (20, 0)])
def test_a_closure_may_name_the_first_pose_of_an_untagged_path(pose, peer_pose):
    logs = {robot: located(100, robot, reach_m=0.0) for robot in range(2)}
    logs[0] = renumbered([*logs[0], closure(pose, 1, peer_pose, [0.05 * (peer_pose - pose), 0, 0])])
    Table(logs).rest().assert_exact()


def test_a_false_closure_that_both_robots_tell_does_not_confirm_itself():
    logs = {0: located(100, 0, reach_m=0.0), 1: drive(2, 100, 1, reach_m=0.0)}
    logs[0] = renumbered([*logs[0], closure(50, 1, 60, [2.0, 0, 0])])
    logs[1] = renumbered([*logs[1], closure(60, 0, 50, [-2.0, 0, 0], t=5.0)])
    assert set(Table(logs).rest().snapshot(1).poses.frames) == {"robot:1:0"}


def test_a_tag_that_has_moved_between_two_passes_is_disputed_and_bends_no_pose():
    def moved(m):
        x, y = m.value[0] * np.cos(m.value[1]) + 0.5, m.value[0] * np.sin(m.value[1])
        return replace(m, value=[float(np.hypot(x, y)), float(np.arctan2(y, x))])

    table = Table({0: located(600, 0), 1: []}).rest()
    table.give(1, [moved(m) if getattr(m, "landmark", None) == 2 else m for m in located(600, 1)])
    for snapshot in map(table.rest().snapshot, table.up):
        assert snapshot.landmarks.disputed.tolist() == [2]
        assert min(abs(snapshot.landmarks.means[2, 0] - x) for x in (16.0, 16.5)) < 0.05
        assert_allclose(snapshot.poses.means[:, 0], 0.05 * snapshot.poses.ids, rtol=0, atol=0.05)
        assert snapshot.noise_scale < 1.1


def test_a_second_drive_that_claims_to_start_at_the_origin_loses_only_that_prior():
    def later(m):
        if isinstance(m, Odometry):
            return replace(m, from_=m.from_ + 1000, to=m.to + 1000)
        return replace(m, pose=m.pose + 1000)

    first, second = located(600, 0), located(400, 1, start_m=12.0, prior_m=0.0)
    survey = Survey(seq=0, t=0, landmark=0, value=tag_at(2, 0).tolist(), sigma=[0.005] * 2)
    table = Table({0: renumbered([*first, *map(later, second), survey])}).rest()
    table.assert_exact()
    assert table.snapshot(0).evidence.rejected.tolist() == [[0, len(first)]]
    assert_tags_in_place(table.snapshot(0), within_m=0.2)


def test_a_robot_that_has_lost_its_notes_sums_nothing_that_a_custodian_may_have():
    log = located(900, 1)
    table = Table({0: located(300, 0), 1: []}).rest()
    table.give(1, log[: len(log) // 2])
    table.rest().give(1, log[len(log) // 2 :])
    table.loses = lambda letter: True
    table.run_for(5.0)
    table.isolate(1)
    table.reboot(1, notes={})
    increments = len(table.increments)
    table.rest()
    assert len(table.increments) == increments
    table.heal()
    table.rest().assert_exact()


@pytest.mark.parametrize("owner", range(2))
def test_a_power_loss_takes_no_force_from_a_settled_robot(owner, monkeypatch):
    monkeypatch.setattr("driftmap.virtual.fleet.FLUSH_S", 1e6)
    table = Table({robot: located(300, robot) for robot in range(2)}).rest()
    table.give(owner, [closure(pose, 1 - owner, pose, [0.05, 0, 0]) for pose in range(150, 170)])
    before = table.rest().hosts[1 - owner].disk.notes()
    table.power_loss(1 - owner)
    after = table.hosts[1 - owner].disk.notes()
    assert [key for key in before if key.startswith(b"cp") and before[key] == after.get(key)]


def test_a_sum_that_makes_no_sense_is_left_out_of_the_evidence_and_named(monkeypatch):
    table, as_table = Table({0: located(1500, 0, at_once=False)}).rest(), WholeTable.as_table
    assert not table.status(0).unsound and table.status(0).engine["sums"]
    monkeypatch.setattr(WholeTable, "as_table", lambda t: as_table(t._replace(information=spoilt(t))))
    table.reboot(0)
    snapshot, unsound = table.snapshot(0), table.status(0).unsound
    assert unsound and np.isfinite(snapshot.landmarks.covariances).all()
    included = snapshot.evidence.included.get(0, np.empty((0, 2), int))
    assert not within(included, np.array(unsound)[:, 1:].ravel()).any()


def spoilt(table):
    return table.information * np.where(table.pairs[:, 0] == table.pairs[:, 1], 1, 1000)
