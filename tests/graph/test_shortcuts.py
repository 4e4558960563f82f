"""What saves time in a large graph gives the same numbers as the plain way."""

import numpy as np
import pytest

from driftmap.geometry import GROUPS
from driftmap.graph import solver
from driftmap.graph.problem import Problem
from driftmap.graph.solver import solve
from tests.graph.synthetic import Mine, graph_of, map_gap
from tests.graph.test_solver import tangle

both_groups = pytest.mark.parametrize("group", GROUPS.values(), ids=["2D", "3D"])


@both_groups
def test_a_revised_problem_is_the_one_made_from_nothing(group):
    claims, rng = tangle(group, 16)[0].claims, np.random.default_rng(0)
    problem = Problem(group, [])
    for share in 0.5, 0.1, 0.9, 1.0, 1.0, 0.0, 0.3:
        chosen = [claims[i] for i in rng.permutation(len(claims)) if rng.random() < share]
        problem.release(keep=set(claims[::2]))
        problem, plain = problem.revised(chosen), Problem(group, chosen)
        assert (problem.claims, problem.keys, problem.node) == (plain.claims, plain.keys, plain.node)
        assert problem.pose_count == plain.pose_count
        for name, array in vars(plain).items():
            if isinstance(array, np.ndarray):
                np.testing.assert_array_equal(getattr(problem, name), array, name, strict=True)


@both_groups
def test_the_spread_between_claims_is_a_block_of_their_joint_spread(group):
    problem, values = tangle(group, 40)
    solution = solve(problem, values, np.ones(len(problem.claims)))
    these, those = np.array([0, 7, 50]), np.array([2, 7, 99, 100])
    split, joint = problem.claim_rows[these].sum(), solution.joint_innovation(np.append(these, those))[1]
    np.testing.assert_allclose(solution.cross_spread(these, those), joint[:split, split:], atol=1e-10)


@both_groups
@pytest.mark.parametrize("fold_from", [0, 10**9], ids=["folded", "unfolded"])
def test_the_shortcuts_of_a_large_graph_leave_the_map_as_it_was(group, fold_from, monkeypatch):
    mine = Mine.grid(group, 3, tunnel_m=200, seed=1)
    routes = [mine.wander(30) for _ in range(8)]
    start = [mine.prior(robot, route[0]) for robot, route in enumerate(routes)] + mine.surveys(200)
    rounds = [
        [make(robot, route, k) for robot, route in enumerate(routes) for make in (mine.path, mine.pull)]
        for k in range(30)
    ]
    plain = graph_of(group, sum(rounds, start)).belief().map()
    monkeypatch.setattr(solver, "LARGE", 0)
    graph = graph_of(group, start, fold_from=fold_from)
    for claims in rounds:
        for claim in claims:
            graph.add(claim)
        patched = graph.belief().map()
    distance_m, variance = map_gap(patched, plain)
    assert distance_m < 5e-5 and variance < 5e-4
