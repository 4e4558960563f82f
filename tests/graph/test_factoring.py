"""The order and the fronts, on shapes that a tunnel never has."""

import numpy as np
import pytest

from driftmap.geometry import GROUPS
from driftmap.graph.factor import MINE, Claim, Kind
from driftmap.graph.problem import Problem
from driftmap.graph.solver import solve
from driftmap.graph.tools.positions import Positions
from tests.graph.synthetic import sighted


def solved(group, cliques, rng):
    """Linear factors over those sets of landmarks, and the dense Hessian that they should give."""
    count, dim, claims = 1 + max(map(max, cliques)), group.dim, []
    hessian, weights = np.zeros((count * dim, count * dim)), rng.uniform(0.5, 2, len(cliques))
    for i, (ids, weight) in enumerate(zip(cliques, weights, strict=True)):
        columns = (np.array(ids)[:, None] * dim + np.arange(dim)).ravel()
        root = rng.normal(size=(len(columns) + 2, len(columns)))
        hessian[np.ix_(columns, columns)] += weight * root.T @ root
        factor = sighted(group, MINE, tuple(ids), rng.normal(size=(len(ids), dim)), root)
        claims.append(Claim((i,), Kind.TRUSTED, (factor,)))
    problem = Problem(group, claims)
    return solve(problem, problem.blank_values(), weights), hessian


SHAPES = {
    "a random mesh": lambda rng: [[i, (i + 1 + int(rng.integers(149))) % 150] for i in [*range(150)] * 3],
    "hubs seen by all": lambda rng: [[i, int(rng.integers(3))] for i in range(3, 200)] + [[0, 1, 2]],
    "wide and narrow": lambda rng: [list(range(40)), *([i, i + 1] for i in range(30, 70))],
    "islands": lambda rng: [[i] for i in range(9)] + [[9, 10], [11, 12, 13]],
}


@pytest.mark.parametrize("group", GROUPS.values(), ids=["2D", "3D"])
@pytest.mark.parametrize("shape", SHAPES)
def test_covariances_match_a_dense_inverse(group, shape):
    rng, dim = np.random.default_rng(0), group.dim
    solution, hessian = solved(group, SHAPES[shape](rng), rng)
    dense, nodes = np.linalg.inv(hessian), np.arange(1, len(solution.values))
    blocks = np.einsum("iaib->iab", dense.reshape(len(nodes), dim, len(nodes), dim))
    assert solution.converged and not len(solution.loose)
    np.testing.assert_allclose(solution.covariance(nodes), dense, atol=1e-9)
    np.testing.assert_allclose(solution.marginals(nodes), blocks, atol=1e-9)


def test_a_tree_is_eliminated_without_fill():
    rng = np.random.default_rng(0)
    pattern = solved(GROUPS[2], [[int(rng.integers(i)), i] for i in range(1, 300)], rng)[0].pattern
    assert np.diff(pattern.row_start).max() == 4


def test_positions_are_the_same_before_and_after_the_table_is_made():
    items = list(range(0, 200, 2))
    for first in 0, 1, 198, 199:
        positions = Positions([*items, 199], len(items), lambda item: (item + 1) // 2)
        for item in first, *range(200):
            assert positions.get(item) == (None if item % 2 else item // 2)
    assert list(positions) == items
