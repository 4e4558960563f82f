"""A camera or odometry that is mounted a few degrees askew. Error bars cover it, and the status gives it."""

import numpy as np
import pytest
from scipy.stats import chi2

from driftmap.audit.auditor import Auditor
from driftmap.engines.clustered.contract import Subject
from driftmap.engines.clustered.wire import pieces
from driftmap.engines.clustered.wire.topics import subject_of
from driftmap.formats import open_source
from driftmap.gaussian.calibration import MOUNT
from driftmap.virtual.fleet import VirtualFleet
from tests.engines.clustered.fleet.table import Table, logs_in
from tests.engines.clustered.fleet.test_calibration import converged
from tests.open_bugs import open_bug
from tests.verdicts.drawn.rigs import pick
from tests.verdicts.mines import Camera, Inclinometer, Mine, Wheels, go, there_and_back, turn_round
from tests.verdicts.told import MISSED, Told, played, require_bound, sigmas_off

AXES = {1: ["yaw"], 3: ["roll", "pitch", "yaw"]}


def degrees(*angles):
    return tuple(np.radians(angles))


def forward_camera(askew_rad, **more):
    return Camera(field_rad=2.6, every=2, askew_rad=askew_rad, **more)


def misses_of(told):
    """In sigmas: of tags, of own positions, of own rotations, and of tags as a planner is told of them."""
    mine, group, dim = told.mine, told.mine.group, told.mine.group.dim

    def origin(frame):
        return (
            group.identity()
            if frame == "mine"
            else mine.poses[int(frame.split(":")[1])][int(frame.split(":")[2])]
        )

    def rows(estimates):
        each = zip(
            estimates.ids, map(origin, estimates.frames), estimates.means, estimates.covariances, strict=True
        )
        return [row for row in each if np.trace(row[-1]) > 1e-12]

    tags = [
        sigmas_off(x, cov, group.to_local(at, mine.tags[n]))
        for n, at, x, cov in rows(told.snapshot.landmarks)
    ]
    positions, turns = [], []
    for pose, at, mean, covariance in rows(told.snapshot.poses):
        true = group.between(at, mine.poses[told.robot][pose])
        positions.append(sigmas_off(mean, covariance, true[:dim]))
        turn = group.difference(true, mean)[dim:]
        turns.append(sigmas_off(turn, covariance[dim:, dim:], 0 * turn))
    poses = told.snapshot.poses.ids
    return tags, positions, turns, told.nearby_sigmas(poses[1 :: 1 + len(poses) // 4].tolist()).tolist()


def require_covered(told, sigmas=4.0):
    worst = [round(max(each, default=0), 1) for each in misses_of(told)]
    assert max(worst) < sigmas, f"{MISSED} by {worst} sigma"


def require_told(told, askew_rad):
    """The status has the angles that a level drive shows, and bounds them all."""
    for axis, true in zip(AXES[len(askew_rad)], askew_rad, strict=True):
        require_bound(told.status, f"camera_{axis}_rad", true)
        if axis != "roll":
            assert told.status.calibration[f"camera_{axis}_rad"].covered == pytest.approx(true, abs=0.008)


def require_audited(told):
    """The audit finds by itself that error bars need that width."""
    assert (verdict := converged(told.table)).held, verdict.detail
    assert told.finding().smallest_ratio >= 1


@pytest.mark.parametrize("prior", [True, False], ids=["summed", "raw"])
@pytest.mark.parametrize("gives_positions", [False, True], ids=["bearings", "positions"])
@pytest.mark.parametrize("askew_rad", [degrees(-2.5), degrees(2, 1.5, -1)], ids=["2D", "3D"])
def test_an_askew_camera_is_covered_and_told(askew_rad, gives_positions, prior):
    mine = Mine(1, 40, dim=2 if len(askew_rad) == 1 else 3).hang_tags(4, last_m=48)
    mine.drive(
        0, [go(40, 1.5)], forward_camera(askew_rad, gives_positions=gives_positions), hz=10, prior=prior
    )
    require_covered(told := played(mine))
    require_told(told, askew_rad)
    require_audited(told)
    told.require_undisputed()
    assert not told.lost()


@pytest.mark.parametrize("dim", [2, 3])
def test_robots_with_different_mounts_keep_their_priors_and_surveys(dim):
    mine = Mine(2, 30, dim).hang_tags(4)
    for robot, angles in enumerate([degrees(3, -2, 3), degrees(-3, 1, -2), ()]):
        mine.drive(
            robot, [go(26, 2)], Camera(every=2, askew_rad=angles[-2 * dim + 3 :]), hz=10, start_m=2 * robot
        )
    for tag in 1, 4, 8:
        mine.survey(tag)
    table = Table(mine.logs()).rest()
    for robot in table.up:
        require_covered(told := Told(mine, table, robot))
    assert not told.lost() and not told.status.calibration["camera_yaw_rad"].covered
    told.require_undisputed()
    for peer in told.table.engine(2).robots():
        true = mine.poses[peer.robot][peer.id]
        turn = mine.group.difference(true, peer.mean)[dim:]
        assert sigmas_off(turn, np.array(peer.covariance)[dim:, dim:], 0 * turn) < 4


def test_raw_path_from_before_a_mount_was_found_is_issued_again():
    """A narrow camera that looks seldom first shows what could be a gyro's bias."""
    mine = Mine(1, 40, bend=0.06).hang_tags(6, last_m=48)
    camera = Camera(field_rad=2, every=4, askew_rad=degrees(-1.4))
    mine.drive(0, [go(40, 1)], Wheels(0.0028, 0.0007), camera, hz=10, prior=False)
    require_covered(told := played(mine))
    records = [x for x in told.table.records if subject_of(x.topic) is Subject.PIECE and x.first > 0]
    bodies = [x.body for x in records if x.first == records[0].first]
    first, *_, last = (
        pieces.statements(mine.group, 0, records[0].first, records[0].last, x)[0].claim for x in bodies
    )
    assert not first.factor.offsets[:, MOUNT[2]].any() and last.factor.offsets[:, MOUNT[2]].any()
    assert len(bodies) == 2


@pytest.mark.parametrize(("seed", "askew_rad"), [(7, degrees(0.9)), (16, degrees(0, 0, 1))], ids=["2D", "3D"])
def test_a_slight_mount_is_not_left_to_pass_for_a_gyros_bias(seed, askew_rad):
    mine = Mine(seed, 50, 2 if len(askew_rad) == 1 else 3, bend=0.02).hang_tags(6, last_m=60)
    mine.drive(
        0, [go(50, 2)], Wheels(0.0028, 0.0007), Camera(field_rad=2, every=5, askew_rad=askew_rad), hz=10
    )
    require_covered(played(mine))


def test_a_roll_that_no_turn_shows_is_covered_once_another_axis_is_askew():
    mine = Mine(3, 40, dim=3, bend=0, grade=0).hang_tags(4, last_m=48)
    camera = forward_camera(degrees(2.5, 1.5, 0), sigma_m=0.03, gives_positions=True)
    mine.drive(0, [go(40, 1.5)], camera, Inclinometer(0.01, every=5), hz=10)
    require_covered(told := played(mine))
    assert told.status.calibration["camera_roll_rad"].within is None


def test_a_roll_alone_on_a_straight_drive_is_the_log_of_a_sound_camera_among_other_tags():
    """So nothing can cover it, and the status says that it has no bound."""
    mines, roll = [Mine(4, 30, dim=3, bend=0, grade=0).hang_tags(4) for _ in range(2)], degrees(3, 0, 0)
    mines[1].tags = mines[1].group.to_local(mines[1].group.exp(np.r_[0, 0, 0, roll]), mines[1].tags)
    for mine, askew_rad in zip(mines, [roll, ()], strict=True):
        mine.drive(0, [go(30, 2)], Camera(every=2, askew_rad=askew_rad), hz=10)
    rolled, sound = (np.concatenate([each["value"] for each in mine.measurements[0]]) for mine in mines)
    assert rolled == pytest.approx(sound, abs=1e-9)
    assert played(mines[0]).status.calibration["camera_roll_rad"].within is None


def test_priors_that_differ_by_a_roll_alone_are_kept_and_put_every_roll_in_doubt():
    mine = Mine(10, 24, dim=3, bend=0, grade=0).hang_tags(4)
    for robot, roll in enumerate([0, -2.5, -3]):
        mine.drive(
            robot, [go(20, 2)], Camera(every=2, askew_rad=degrees(roll, 0, 0)), hz=10, start_m=2 * robot
        )
    table = Table(mine.logs()).rest()
    for robot in table.up:
        require_covered(told := Told(mine, table, robot))
    assert not told.lost()


@pytest.mark.parametrize(
    ("seed", "surveyed"),
    [(12, [1]), (13, [1, 3]), (14, [1, 2])],
    ids=["all are strained", "the prior fails", "a survey fails"],
)
def test_so_does_a_roll_that_only_surveys_show(seed, surveyed):
    mine = Mine(seed, 24, dim=3, bend=0, grade=0).hang_tags(4)
    mine.drive(0, [go(24, 2)], Camera(every=2, askew_rad=degrees(3, 0, 0)), hz=10)
    for tag in surveyed:
        mine.survey(tag)
    require_covered(told := played(mine))
    assert not told.lost()


def test_a_turn_shows_a_roll():
    mine = Mine(4, 20, dim=3, bend=0, grade=0).hang_tags(4)
    mine.drive(0, there_and_back(20, 2), Camera(every=2, askew_rad=degrees(3, 0, 0)), hz=10)
    require_covered(told := played(mine))
    assert told.status.calibration["camera_roll_rad"].covered == pytest.approx(np.radians(3), abs=0.008)


@pytest.mark.parametrize("priors", [1, 3])
def test_so_is_odometry_that_is_askew_beside_a_true_camera(priors):
    mine = Mine(5, 40).hang_tags(4)
    mine.drive(0, [go(40, 1.5)], Wheels(askew_rad=degrees(2.5)), Camera(every=2), hz=10)
    for pose in [140, 270][: priors - 1]:
        mine.prior(0, pose)
    require_covered(told := played(mine))
    assert not told.lost()


@pytest.mark.parametrize("askew_rad", [degrees(2), degrees(1, -2, 1.5)], ids=["2D", "3D"])
def test_and_steps_that_slide_aside_where_only_closures_and_priors_show_it(askew_rad):
    mine = Mine(6, 60, dim=2 if len(askew_rad) == 1 else 3)
    mine.drive(0, [go(60, 2)], Wheels(0.004, 0.0005, askew_rad=askew_rad), hz=5)
    mine.drive(1, [go(60, 2)], Wheels(0.004, 0.0005), hz=5, left_m=1)
    for pose in range(4, 100, 6):
        mine.closure(1, pose, 0, pose)
    require_covered(told := played(mine))
    assert not told.lost()


def test_a_camera_among_keyframes_is_found_by_the_belief():
    mine = Mine(7, 40).hang_tags(4)
    mine.drive(0, [go(40, 2)], Camera(askew_rad=degrees(2.5)), hz=4)
    for step in mine.of_kind("odometry"):
        step["from"] = (step["to"] - 1) // 3 * 3
        true = mine.group.between(mine.poses[0][step["from"]], mine.poses[0][step["to"]])
        step.update(mine._noisy_pose(true, 0.005, 0.001))
    require_covered(told := played(mine))
    require_told(told, degrees(2.5))


@pytest.mark.parametrize("is_one_post", [False, True])
def test_each_drive_has_its_own_mount(is_one_post):
    mine = Mine(8, 30).hang_tags(4)
    for day, askew_rad in enumerate([degrees(2.5), (), degrees(-2)]):
        mine.drive(0, [go(30, 1.5)], Camera(every=2, askew_rad=askew_rad), hz=10, start_s=60 * day)
    for each in mine.measurements[0] * is_one_post:
        each["t"] /= 1000
    require_covered(told := played(mine))
    require_told(told, degrees(-2))
    assert not told.lost()


def test_a_steady_mount_is_published_a_few_times_and_a_true_one_never():
    mine = Mine(9, 40).hang_tags(4)
    for robot, askew_rad in enumerate([degrees(1.5), ()]):
        mine.drive(
            robot, [*there_and_back(40, 2), turn_round()] * 3, Camera(every=2, askew_rad=askew_rad), hz=5
        )
    owners = [x.owner for x in played(mine).table.records if subject_of(x.topic) is Subject.CAMERA]
    assert set(owners) == {0} and len(owners) <= 6


def test_priors_that_differ_by_the_mounts_turn_the_map_as_the_batch_does():
    settings = {"duration_s": 60, "dimension": 3, "noise.camera_spread": 0.03, "rates.closures_per_min": 0}
    logs = logs_in(open_source("shift", robots=4, seed=0, overrides=settings))
    table = Table({robot: [m for m in logs[robot] if m.t < 25] for robot in (1, 2)}).rest()
    assert all(x.worst_m < 0.003 and x.worst_rad < 1.5e-4 for x in table.findings())


@pytest.mark.long
def test_different_mounts_leave_the_means_the_batchs():
    settings = {"duration_s": 60, "dimension": 3, "noise.camera_spread": 0.03}
    fleet = VirtualFleet(
        open_source("shift", robots=4, seed=0, overrides=settings), "clustered", 0, feed_s=1.0
    )
    fleet.run_shift()
    assert fleet.settle(30.0) is not None
    finding = Auditor(fleet.source.measurements).examine(fleet.snapshot(0))
    assert finding.near, f"robot 0 is {finding.distance}"


@pytest.mark.long
@open_bug("true measurements are rejected", "tilts disagree with a sum whose tags lean")
def test_and_cost_no_true_tilts():
    played(drawn_fleet(1005, 3)).require_kept("tilt")


def drawn_fleet(seed, dim):
    """Every camera is out by up to 3° on each axis."""
    rng = np.random.default_rng([seed, 7])
    mine = Mine(seed, 60, dim, bend=pick(rng, 0, 0.02, 0.06)).hang_tags(pick(rng, 3, 4, 6, 8), last_m=70)
    hz, gives_positions, field_rad = pick(rng, 5, 10, 20), pick(rng, False, True), pick(rng, 2, 3.1, 6.3)
    sensors = [Wheels(*np.multiply([0.002, 0.0005], (20 / hz) ** 0.5))]
    sensors += [Inclinometer(0.01, hz // 2)] * (dim == 3 and pick(rng, False, True))
    every, prior = max(hz // pick(rng, 2, 5, 10), 1), rng.random() < 0.85
    legs = pick(rng, [go(50, 1.2)], [go(50, 2)], there_and_back(50, 2))
    for robot in range(pick(rng, 1, 1, 2, 3)):
        askew_rad = degrees(*rng.uniform(-3, 3, 2 * dim - 3))
        camera = Camera(
            gives_positions=gives_positions, field_rad=field_rad, every=every, askew_rad=askew_rad
        )
        mine.drive(robot, legs, camera, *sensors, hz=hz, start_m=[0, 60, 6][robot], prior=prior)
    for tag in np.linspace(1, len(mine.tags) - 4, pick(rng, 0, 0, 1, 3)).astype(int).tolist():
        mine.survey(tag)
    places = np.array(mine.poses[0])[:, :dim]
    for robot in range(1, len(mine.poses) * pick(rng, 0, 1)):
        for pose in rng.choice(len(mine.poses[robot]), 8, replace=False).tolist():
            nearest = np.linalg.norm(places - mine.poses[robot][pose][:dim], axis=1).argmin()
            mine.closure(robot, pose, 0, int(nearest))
    return mine


@pytest.mark.long
@pytest.mark.timeout(3600)
@pytest.mark.parametrize("dim", [2, 3])
def test_ellipses_hold_the_truth_over_fifty_drawn_fleets(dim):
    found = [misses_of(played(drawn_fleet(seed, dim))) for seed in range(1000, 1050)]
    for misses, freedom in zip(zip(*found, strict=True), [dim, dim, 2 * dim - 3, dim], strict=True):
        share = np.mean(np.square(np.concatenate(misses)) < chi2.ppf(0.95, freedom))
        print(f"{dim}D: {share:.1%}")
        assert share >= 0.95, f"{MISSED}: ellipses hold {share:.1%}"
