"""What the audit once took on trust in a conflict, and wrongly held against an unsettled answer."""

import numpy as np
import pytest

from driftmap.audit.solving.problem import UNKNOWN, whole_problem
from driftmap.audit.tables import read_log
from driftmap.model import measurements as m
from driftmap.model.beliefs import Evidence
from tests.audit.test_closed_excuses import World, converged, scaled


@pytest.mark.parametrize(("sigma_m", "held"), [(7.0, True), (70.0, False)])
def test_a_conflict_of_ten_metres_excuses_only_error_bars_of_that_size(sigma_m, held):
    world = World()
    world.drive(0, [0, 0], 30, prior=True, sees={})
    prior = next(each for each in world.logs(0) if isinstance(each, m.PosePrior))
    value = np.add(prior.value, [10, 0, 0]).tolist()
    world.false.append(world.add(m.PosePrior, 0, pose=prior.pose, value=value, sigma=[0.02, 0.02, 0.002]))
    [answer] = world.answers()
    times = sigma_m / np.median(np.einsum("nii->ni", answer.poses.covariances)[:, :2].max(axis=1)) ** 0.5
    assert converged(world, [scaled(answer, "poses", times)]).held is held


def test_a_pose_that_only_closures_name_ties_their_ends_together():
    step, sigma = {"value": [1.0, 0.0, 0.0]}, {"t": 0.0, "sigma": [0.1] * 3}
    closures = [m.Closure(seq=2 + n, pose=n, peer=1, peer_pose=9, **step, **sigma) for n in range(2)]
    own = [m.Start(seq=0, t=0.0, pose=0), m.Start(seq=1, t=0.0, pose=1), *closures]
    peers = [m.Odometry(seq=n, from_=8 * n, to=8 + n, **step, **sigma) for n in range(2)]
    evidence = Evidence({0: np.array([[0, 3]]), 1: np.array([[0, 0]])}, np.empty((0, 2), np.int64))
    problem = whole_problem([read_log(0, own, 4), read_log(1, peers, 2)], evidence)
    assert problem.variables.origin_of("robot:1:9") != UNKNOWN and problem.variables.pose_count(1) == 2
    assert sum(map(len, problem.factors)) == 3
