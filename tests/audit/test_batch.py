from dataclasses import replace

import numpy as np
import pytest

from driftmap.audit import batch
from driftmap.audit.auditor import Auditor
from driftmap.audit.checks.compare import sigma_ratios
from driftmap.audit.checks.coverage import FALSE_ALARM, joint_chance
from driftmap.audit.solving.problem import whole_problem
from driftmap.audit.solving.start import first_guess
from driftmap.audit.tables import read_log
from driftmap.formats import open_source
from driftmap.geometry import GROUPS
from driftmap.model import measurements as m
from driftmap.model.answers import Snapshot
from driftmap.model.beliefs import Estimates, Evidence
from tests.audit.worlds import World, gallery


def assert_as_gtsam(world, solution, origin=None):
    pytest.importorskip("gtsam")
    from tests.audit.oracle import Oracle, pose_of

    oracle, dim = Oracle(world, origin), world.group.dim
    start = solution.variables.origin_of(f"robot:{origin[0]}:{origin[1]}" if origin else "mine")
    assert solution.cost == pytest.approx(oracle.cost, rel=1e-7)
    for n in world.landmarks:
        variable, (mean, covariance) = solution.variables.landmarks(np.array([n])), oracle.landmark(n)
        assert solution.means(variable, start)[0, :dim] == pytest.approx(mean, abs=1e-6, rel=0)
        ours = solution.covariances(variable, start)[:, :dim, :dim]
        assert sigma_ratios(ours, covariance[None]) == pytest.approx(1, abs=1e-5)
    for robot, poses in world.poses.items():
        for n in list(poses)[1::13]:
            variable, (pose, covariance) = (
                solution.variables.poses(robot, np.array([n])),
                oracle.pose(robot, n),
            )
            assert np.abs(pose.localCoordinates(pose_of(solution.means(variable, start)[0]))).max() < 1e-6
            ours = solution.covariances(variable, start)
            assert sigma_ratios(ours, covariance[None]) == pytest.approx(1, abs=1e-5)


@pytest.mark.parametrize("dim", [2, 3])
def test_means_and_marginals_match_gtsam(dim):
    world = gallery(dim)
    assert_as_gtsam(world, batch.solve(world.logs, world.evidence()))


@pytest.mark.parametrize("dim", [2, 3])
@pytest.mark.parametrize("origin", [(0, 0), (1, 40)])
def test_a_local_frame_has_its_pose_as_exact_origin(dim, origin):
    world = gallery(dim, anchored=False)
    solution = batch.solve(world.logs, world.evidence())
    assert set(solution.landmarks().frames) == {"robot:0:0"}
    assert_as_gtsam(world, solution, origin)


def test_a_hinge_line_in_space_still_shares_its_length():
    world = World(3)
    world.landmarks = {1: world.place([3, 4, 1]), 2: world.place([6, -4, 2])}
    world.drive(0, [0, 0, 0], 30, prior=True, sees=[1, 2])
    world.drive(1, [0, 1, 0], 30, sees=[1, 2])
    both, alone = (batch.solve(world.logs, world.evidence(robots)) for robots in ([0, 1], [0]))
    assert both.poses(1).frames[0] == "robot:1:0"
    assert both.last_step_m < 1e-5
    length = [np.linalg.norm(np.subtract(*s.landmarks().means)) for s in (both, alone)]
    assert abs(length[0] - length[1]) > 1e-4
    assert both.redundancy == alone.redundancy + batch.solve(world.logs, world.evidence([1])).redundancy + 1


def test_coordinates_in_the_millions_lose_nothing():
    near, far = gallery(), gallery(offset=4e6)
    here, there = (batch.solve(world.logs, world.evidence()).landmarks() for world in (near, far))
    assert np.abs(there.means - far.offset - here.means).max() < 1e-7
    assert sigma_ratios(there.covariances, here.covariances) == pytest.approx(1, abs=1e-6)


def hinged_world(*pairs):
    """Robot 0 knows where it starts; each pair of robots shares one landmark."""
    world = World()
    for robot in range(3):
        world.drive(robot, [0, 3 * robot], 10, prior=robot == 0)
    for n, pair in enumerate(pairs):
        world.landmarks[n] = world.place([[8, 0], [-5, 4], [3, 11]][n])
        for robot in pair:
            world.sight(robot, 4, n)
    return world


def hinged(*pairs):
    world = hinged_world(*pairs)
    return batch.solve(world.logs, world.evidence())


@pytest.mark.parametrize(
    ("pairs", "frames"),
    [
        ([], ["mine", "robot:1:0", "robot:2:0"]),
        ([(0, 1), (1, 2)], ["mine", "robot:1:0", "robot:2:0"]),
        ([(0, 1), (1, 2), (1, 2)], ["mine", "robot:1:0", "robot:1:0"]),
        ([(0, 1), (0, 1)], ["mine", "mine", "robot:2:0"]),
        ([(0, 1), (1, 2), (0, 2)], ["mine", "mine", "mine"]),
    ],
)
def test_one_landmark_is_a_hinge_but_two_or_a_triangle_are_rigid(pairs, frames):
    solution = hinged(*pairs)
    assert [solution.poses(robot).frames[-1] for robot in range(3)] == frames


@pytest.mark.parametrize("frame", ["mine", "robot:1:0"])
def test_the_joint_test_of_the_truth_is_as_sharp_in_a_local_frame_of_a_ring(frame):
    world = hinged_world((0, 1), (1, 2), (0, 2))
    solution, true = batch.solve(world.logs, world.evidence()), np.array([world.landmarks[n] for n in (0, 1)])
    true = true if frame == "mine" else world.group.to_local(world.poses[1][0], true)
    places = solution.variables.landmarks(np.arange(2)), np.full(2, solution.variables.origin_of(frame))
    assert joint_chance(solution, *places, true, 1.0) > 0.01
    assert joint_chance(solution, *places, true + np.diag([0.5, 0]), 1.0) < FALSE_ALARM


def test_a_hinge_is_stopped_by_a_heading_and_not_by_a_position():
    solution = hinged((0, 1))
    assert solution.ties.gauge[solution.variables.origin_of("robot:1:0")].tolist() == [False, False, True]


def test_a_hinge_adds_nothing_to_either_side():
    joined, apart = hinged((0, 1)).poses(1), hinged().poses(1)
    assert joined.means == pytest.approx(apart.means, abs=1e-8)
    assert joined.covariances == pytest.approx(apart.covariances, abs=1e-10)


def test_equal_surveys_count_once_and_different_ones_twice():
    world = World()
    for robot, x in enumerate([1.0, 1.0, 2.0]):
        world.add(m.Survey, robot, landmark=3, value=[x, 0.0], sigma=[0.1, 0.1])
    landmarks = batch.solve(world.logs, world.evidence()).landmarks()
    assert landmarks.frames == ["mine"]
    assert landmarks.means[0] == pytest.approx([1.5, 0])
    assert landmarks.covariances[0] == pytest.approx(0.005 * np.eye(2))


def test_a_closure_to_a_pose_outside_the_evidence_has_no_effect():
    world = World()
    world.drive(0, [0, 0], 10, prior=True)
    world.drive(1, [0, 1], 10, prior=True)
    before = Evidence({0: np.array([[0, 9]]), 1: np.array([[0, 3]])}, np.empty((0, 2), int))
    world.close(0, 4, 1, 16)
    after = replace(before, included=before.included | {0: np.array([[0, 10]])})
    assert batch.solve(world.logs, after).poses(0).means == pytest.approx(
        batch.solve(world.logs, before).poses(0).means
    )


def test_no_evidence_and_lone_poses_are_solved():
    world = World()
    assert not len(batch.solve(world.logs, world.evidence()).landmarks().ids)
    world.add(m.Start, 4, pose=2**62)
    assert batch.solve(world.logs, world.evidence()).poses(4).frames == [f"robot:4:{2**62}"]


@pytest.mark.parametrize(
    ("name", "cost"),
    [
        ("pose2d/MIT.g2o", 20.60347),  # Its own vertices lead to a minimum of 385.
        ("pose2d/input_INTEL_g2o.g2o", 107.9191),  # Condition numbers up to 2e11.
        ("pose3d/parking-garage.g2o.gz", 0.6341924),
        ("landmarks/victoriaPark.txt", 3092.061),  # Dead reckoning leads to a minimum of 251,642.
    ],
)
def test_public_data_sets_reach_their_best_known_cost(public_data, name, cost):
    source = open_source(str(public_data / name), robots=5)
    solution = batch.solve(source.measurements, batch.everything(source.measurements, source.robots))
    assert solution.cost == pytest.approx(cost, rel=1e-6)


def test_a_floppy_tunnel_ends_in_the_same_place_from_two_starts():
    shift = open_source("straight")
    evidence = batch.everything(shift.measurements, shift.robots, shift.truth().false)
    logs = [read_log(robot, shift.measurements(robot), 10**9) for robot in shift.robots]
    first = batch.solve_logs(logs, evidence)
    truths = {robot: np.array(list(poses.values())) for robot, poses in shift.truth().poses.items()}
    hints = [
        Snapshot(robot, None, Estimates.empty(), replace(first.poses(robot, 20), means=means), evidence)
        for robot, means in truths.items()
    ]
    ours, theirs = first.landmarks(), batch.solve_logs(logs, evidence, hints).landmarks()
    assert ours.covariances.max() > 5**2
    assert np.abs(ours.means - theirs.means).max() < 1e-6
    assert sigma_ratios(ours.covariances, theirs.covariances) == pytest.approx(1, abs=1e-4)


def test_an_answer_in_a_wrong_minimum_is_not_blessed():
    """A robot drives a closed circle. Wound twice around, its path is a minimum too, but a worse one."""
    world, step = World(), GROUPS[2].exp(np.array([0.3, 0, 2 * np.pi / 100]))
    for n in range(99):
        world.add(m.Odometry, 0, from_=n, to=n + 1, value=step.tolist(), sigma=[0.01] * 3)
    world.add(m.Closure, 0, pose=99, peer=0, peer_pose=0, value=step.tolist(), sigma=[0.01] * 3)
    [right], log = world.answers(), read_log(0, world.logs(0), 100)
    twice = GROUPS[2].exp(np.arange(0, 100, 20)[:, None] * [0.3, 0, 4 * np.pi / 100])
    wound = batch.solve_logs([log], right.evidence, [replace(right, poses=replace(right.poses, means=twice))])
    assert wound.last_step_m < 1e-5
    assert wound.cost > 100
    assert Auditor(world.logs).examine(replace(right, poses=wound.poses(0, 20))).worst_m > 1


def test_two_paths_that_each_pass_one_survey_are_welded_before_they_are_hung_on_them():
    world = World()
    for n, place in enumerate([[-5, -14], [6, -2], [0, 4], [-9, -1]]):
        world.landmarks[n] = world.place(place)
    for robot, sees in enumerate([(0, 1, 2), (1, 2, 3)]):
        world.drive(robot, [0, 5 * robot - 6], 10, heading=2.0 * robot + 2)
        for landmark in sees:
            world.sight(robot, 4, landmark)
        world.survey([robot], 3 * robot)
    problem = whole_problem([read_log(r, world.logs(r), 99) for r in range(2)], world.evidence())
    guessed = first_guess(problem)[problem.variables.first_landmark :, :2] + problem.centre
    assert np.abs(guessed - [*world.landmarks.values()]).max() < 1.0
