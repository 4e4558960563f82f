"""The loopy engine alone, on worlds small enough to work out by hand."""

import itertools

import numpy as np
import pytest

from driftmap.engines.base import Setup
from driftmap.engines.loopy import LoopyEngine
from driftmap.geometry import GROUPS
from driftmap.model.beliefs import UnanswerableError
from driftmap.model.measurements import Closure, Odometry, PosePrior, Sighting, Survey, Tilt
from driftmap.model.spans import Spans

SIGMA = 0.1
STIFF = 1e-4  # Rotations are all but exact, so that variances along x simply add.


class World:
    """Robots that drive along x, and a perfect post between them."""

    def __init__(self, robots, dim=2):
        self.group, self.now_s = GROUPS[dim], 0.0
        self.engines = [LoopyEngine(Setup(robot, 1, {}, None)) for robot in range(robots)]
        self.seqs = [itertools.count() for _ in range(robots)]
        self.spans, self.letters = Spans(), []

    def give(self, robot, kind, x, y=0.0, **fields):
        group = self.group
        value, sigma = group.identity(), [SIGMA] * group.dim + [STIFF] * (group.dof - group.dim)
        value[:2] = x, y
        if kind in (Sighting, Survey):
            value, sigma = value[: group.dim], sigma[: group.dim]
        if kind is Sighting:
            fields["model"] = "position"
        measurement = kind(seq=next(self.seqs[robot]), t=0.0, value=value.tolist(), sigma=sigma, **fields)
        self.engines[robot].measure([measurement], self.now_s)

    def run(self, rounds=60):
        for _ in range(rounds):
            self.now_s += 0.5
            for engine in self.engines:
                outbox = engine.step(self.now_s, set(range(len(self.engines))))
                for change in map(self.spans.add, outbox.records):
                    for listener in self.engines:
                        listener.absorb(change)
                for letter in outbox.letters:
                    self.engines[letter.recipient].read(letter)
                self.letters += outbox.letters

    def pose(self, robot, pose):
        """The pose's x, and its variance in units of one measurement's."""
        found = self.engines[robot].poses(pose, pose, 1)
        return found.means[0, 0], found.covariances[0, 0, 0] / SIGMA**2

    def landmark(self, robot):
        found = self.engines[robot].landmarks()
        return found.means[0, 0], found.covariances[0, 0, 0] / SIGMA**2


def exactly(*values):
    return pytest.approx(values, rel=0.02, abs=1e-3)


@pytest.mark.parametrize("dim", [2, 3])
def test_on_a_tree_across_robots_means_and_variances_are_exact(dim):
    world = World(3, dim)
    world.give(0, PosePrior, 0.0, pose=0)
    world.give(0, Odometry, 1.0, from_=0, to=1)
    world.give(0, Sighting, 4.0, pose=1, landmark=7)  # Says 5.0, with variance 3.
    world.give(1, PosePrior, 8.0, pose=0)
    world.give(1, Sighting, -2.5, pose=0, landmark=7)  # Says 5.5, with variance 2.
    world.run()
    for robot in range(3):  # Robot 2 saw nothing, and answers all the same.
        assert world.landmark(robot) == exactly(5.3, 1.2)
    assert world.pose(0, 0) == exactly(0.1, 0.8)
    assert all(engine.progress().state == "settled" for engine in world.engines)


@pytest.mark.parametrize("dim", [2, 3])
def test_a_closure_moves_both_ends_and_its_letters_can_come_again_in_any_order(dim):
    world = World(2, dim)
    world.give(0, PosePrior, 0.0, pose=0)
    world.give(1, PosePrior, 5.0, pose=0)
    world.give(0, Closure, 5.3, pose=0, peer=1, peer_pose=0)
    assert world.engines[0].evidence().included[0].tolist() == [[0, 0]]  # The peer has not answered yet.
    world.run()
    for letter in world.letters[::-1] * 3:
        world.engines[letter.recipient].read(letter)
    world.run(1)
    assert world.pose(0, 0) == exactly(-0.1, 2 / 3)
    assert world.pose(1, 0) == exactly(5.1, 2 / 3)
    assert world.engines[1].evidence().included[0].tolist() == [[0, 1]]


def test_a_survey_given_to_every_robot_counts_once():
    world = World(3)
    for robot in range(3):
        world.give(robot, Survey, 2.0, landmark=7)
    world.run()
    assert world.landmark(1) == exactly(2.0, 1.0)


def test_a_wild_closure_pulls_little_and_is_reported():
    world = World(2)
    for robot in range(2):
        world.give(robot, PosePrior, 5.0 * robot, pose=0)
    world.give(0, Closure, 50.0, pose=0, peer=1, peer_pose=0)
    world.run()
    assert world.pose(1, 0)[0] == pytest.approx(5.4, abs=0.02)  # Four sigmas; 15 m at full weight.
    assert world.engines[1].evidence().rejected.tolist() == [[0, 1]]


def test_robots_with_no_prior_join_the_mine_through_landmarks_and_through_closures():
    world = World(3)
    world.give(0, PosePrior, 100.0, pose=0)
    for robot in (1, 2):
        world.give(robot, Odometry, 1.0, from_=0, to=1)
    assert world.engines[1].poses(0, 1, 1).frames == ["robot:1:0"] * 2
    for landmark, y in enumerate([-3.0, 3.0]):
        world.give(0, Sighting, 10.0, y, pose=0, landmark=landmark)
        world.give(1, Sighting, 4.0, y, pose=1, landmark=landmark)
    world.give(1, Closure, 7.0, pose=1, peer=2, peer_pose=1)
    world.run()
    assert world.engines[2].poses(0, 1, 1).frames == ["mine"] * 2
    assert [world.pose(robot, 0)[0] for robot in (1, 2)] == pytest.approx([105.0, 112.0], abs=1e-3)


def test_loops_make_the_variance_smaller_than_the_only_prior_allows():
    world = World(1)
    world.give(0, PosePrior, 0.0, pose=0)
    for pose in range(1, 30):
        world.give(0, Odometry, 0.1, from_=pose - 1, to=pose)
        for landmark in range(3):
            world.give(0, Sighting, 5.0 - 0.1 * pose, landmark, pose=pose, landmark=landmark)
    world.run()
    mean, variance = world.landmark(0)
    assert mean == pytest.approx(5.0, abs=1e-3)
    assert variance < 0.1  # The exact one is above 2.


def test_relative_answers_add_the_variances_of_both_ends():
    world = World(1)
    world.give(0, PosePrior, 3.0, pose=0)
    world.give(0, Sighting, 4.0, pose=0, landmark=7)
    world.run()
    near = world.engines[0].landmarks_from(0, 10.0)
    assert near.frames == ["robot:0:0"]
    assert (near.means[0, 0], near.covariances[0, 0, 0] / SIGMA**2) == exactly(4.0, 3.0)
    assert np.all(world.engines[0].joint([7], [0], 0).covariance[2:] == 0)
    with pytest.raises(UnanswerableError, match="landmark 8"):
        world.engines[0].joint([8], [], None)


def test_sigmas_eighteen_orders_apart_leave_every_answer_finite():
    engine, draw = LoopyEngine(Setup(0, 1, {}, None)), np.random.default_rng(0)
    for pose in range(40):
        sigma = draw.choice([1e-9, 0.05, 1e9], 5).tolist()
        value = draw.choice([0.0, 1.0, 1e8], 5).tolist()
        step = Odometry(seq=2 * pose, t=0.0, from_=pose, to=pose + 1, value=value[:3], sigma=sigma[:3])
        seen = Sighting(
            seq=2 * pose + 1, t=0.0, pose=pose, landmark=pose % 3, value=value[3:], sigma=sigma[3:]
        )
        engine.measure([step, seen], 0.0)
        engine.step(float(pose), {0})
    for answer in (engine.landmarks(), engine.poses(0, 40, 1)):
        assert np.isfinite(answer.means).all()
        assert np.isfinite(answer.covariances).all()


@pytest.mark.parametrize("has_prior", [True, False])
def test_tilts_turn_a_pose_in_any_frame_and_tie_none_to_the_mine(has_prior):
    world, start = World(1, 3), [0.0, 0.0] if has_prior else [0.0, 0.5]
    level = world.group.identity().tolist()
    log = [PosePrior(seq=0, t=0.0, pose=0, value=level, sigma=[STIFF] * 6)] * has_prior + [
        Odometry(seq=1, t=0.0, from_=0, to=1, value=level, sigma=[SIGMA] * 6),
        Tilt(seq=2, t=0.0, pose=0, value=start, sigma=[10 * STIFF] * 2),
        Tilt(seq=3, t=0.0, pose=1, value=[0.0, start[1] + 0.2], sigma=[SIGMA] * 2),
    ]
    world.engines[0].measure(log, 0.0)
    world.run()
    found = world.engines[0].poses(1, 1, 1)
    assert found.frames == ["mine" if has_prior else "robot:0:0"]
    assert (world.group.log(found.means[0])[4], found.covariances[0, 4, 4] / SIGMA**2) == exactly(0.1, 0.5)
