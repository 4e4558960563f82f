"""What saves time in a large graph gives the same numbers as the plain way."""

import numpy as np
import pytest
from scipy.spatial import KDTree

from driftmap.geometry import GROUPS
from driftmap.graph import solver
from driftmap.graph.linearising import motion
from driftmap.graph.problem import Problem
from driftmap.graph.solver import solve
from driftmap.graph.tools.neighbours import Neighbours
from tests.graph.synthetic import Mine, graph_of, map_gap
from tests.graph.test_solver import tangle

both_groups = pytest.mark.parametrize("group", GROUPS.values(), ids=["2D", "3D"])


@both_groups
def test_a_changed_problem_is_the_one_made_from_nothing(group):
    claims, rng = tangle(group, 16)[0].claims, np.random.default_rng(0)
    problem = Problem(group, [])
    for share in 0.5, 0.1, 0.9, 1.0, 1.0, 0.0, 0.3:
        chosen = [claims[i] for i in rng.permutation(len(claims)) if rng.random() < share]
        old, names = problem, {claim.name for claim in chosen}
        added = [claim for claim in chosen if claim not in old.position or rng.random() < 0.2]
        problem = old.changed(added, [claim.name for claim in claims if claim.name not in names])
        plain = Problem(group, chosen)
        assert (problem.claims, problem.keys, problem.node) == (plain.claims, plain.keys, plain.node)
        np.testing.assert_array_equal(old.nodes_in(problem), old.nodes_in(plain))
        stayed = [plain.position.get(claim, -1) if claim not in added else -1 for claim in old.claims]
        np.testing.assert_array_equal(old.claims_in(problem), stayed)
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
@pytest.mark.parametrize("folding", [True, False], ids=["folded", "unfolded"])
def test_the_shortcuts_of_a_large_graph_leave_the_map_as_it_was(group, folding, monkeypatch):
    mine = Mine.grid(group, 3, tunnel_m=200, seed=1)
    routes = [mine.wander(30) for _ in range(8)]
    start = [mine.prior(robot, route[0]) for robot, route in enumerate(routes)] + mine.surveys(200)
    rounds = [
        [make(robot, route, k) for robot, route in enumerate(routes) for make in (mine.path, mine.pull)]
        for k in range(30)
    ]
    plain = graph_of(group, sum(rounds, start)).belief().map()
    monkeypatch.setattr(solver, "LARGE", 0)
    graph = graph_of(group, start, folding=folding)
    for claims in rounds:
        for claim in claims:
            graph.add(claim)
        patched = graph.belief().map()
    distance_m, variance = map_gap(patched, plain)
    assert distance_m < 5e-5 and variance < 5e-4


@both_groups
@pytest.mark.parametrize("spread", [1e-7, 0.01, 1.0])
def test_the_kernels_for_poses_agree_with_the_group(group, spread):
    rng, count = np.random.default_rng(0), 50
    a, measured = group.exp(rng.normal(size=(2, count, group.dof)) * 2)
    steps = rng.normal(size=(count, group.dof)) * spread
    values, rotation = np.vstack([a, group.compose(a, measured)]), np.empty((2 * count, group.dim, group.dim))
    expected, columns = group.retract(values[count:], steps), np.arange(-count, count) * group.dof
    motion.rotations(values, rotation)
    np.testing.assert_allclose(rotation, group.rotation(values), atol=1e-12)
    motion.retract(values, rotation, columns, steps.ravel())
    np.testing.assert_allclose(values, np.vstack([a, expected]), atol=1e-12)
    out = np.empty((count, group.dof)), *np.empty((2, count, group.dof, group.dof))
    motion.pose_residuals(values, rotation, np.arange(count) + np.array([[0], [count], [0]]), measured, *out)
    for found, wanted in zip(out, group.pose_residual(a, expected, measured), strict=True):
        np.testing.assert_allclose(found, wanted, atol=1e-10)


@pytest.mark.parametrize("dim", [2, 3])
def test_the_sweep_finds_the_neighbours_that_a_tree_does(dim):
    rng = np.random.default_rng(dim)
    points, elsewhere = rng.normal(size=(300, dim)) + 1e6, rng.normal(size=(50, dim)) * 3 + 1e6
    for asked in points, elsewhere:
        np.testing.assert_array_equal(Neighbours(points).nearest(asked, 3), KDTree(points).query(asked, 3)[1])


@both_groups
def test_many_pieces_and_gaps_at_once_are_as_one_at_a_time(group):
    mine = Mine.ring(group, 400)
    claims = mine.drive(0, mine.end_to_end())
    belief, ends = graph_of(group, claims).belief(), 400 * (np.arange(len(claims))[:, None] + [0, 1])
    tags = np.array([claim.factors[0].landmarks[:3] for claim in claims])
    for ids, pair, frame, poses, points, joint in zip(tags, ends, *belief.pieces(0, ends, tags), strict=True):
        keys = [(0, pose) for pose in pair]
        assert (
            frame == (0, 0)
            and (poses == belief.poses(keys)).all()
            and (points == belief.landmarks(ids)).all()
        )
        np.testing.assert_allclose(joint, belief.covariance([*keys, *ids]), atol=1e-12)
    solution, gap = belief._solution, np.hstack([np.eye(group.dim), -np.eye(group.dim)])
    pairs = solution.problem.nodes(np.column_stack([np.full(40, 20), np.arange(40)]))
    expected = [gap @ solution.covariance(pair) @ gap.T for pair in pairs]
    np.testing.assert_allclose(solution.gap_covariances(pairs), expected, atol=1e-10)
