"""A belief depends on what is held: not on the order of its arrival, nor on the queries on the way."""

import numpy as np
import pytest

from tests.outliers.stories import Graph, belief_of, survey
from tests.outliers.worlds import EVERYTHING, world


def verdicts(belief):
    return belief.rejected, belief.waiting, belief.conflicts, belief.disputed, belief.anonymous


@pytest.mark.parametrize("seed", range(12, 25))
def test_any_order_of_arrival_and_any_queries_give_the_belief_of_a_cold_start(group, seed):
    rng = np.random.default_rng(seed)
    claims = world(group, seed, rng.choice(EVERYTHING, 4).tolist(), noise=1 + seed % 2).claims
    withdrawn = survey(group, seed % 8, rng.normal(size=group.dim), serial=1)
    cold, graph = belief_of(group, claims), Graph(group, [withdrawn])
    for left, at in enumerate(rng.permutation(len(claims)), -len(claims)):
        if left == -5:
            graph.remove(withdrawn)
        if left >= -5 or rng.random() < 0.05:
            graph.belief().map()
        graph.add(claims[at])
    assert verdicts(graph.belief()) == verdicts(cold)
    np.testing.assert_allclose(graph.belief().map().means, cold.map().means, atol=1e-4)
    np.testing.assert_allclose(graph.belief().map().covariances, cold.map().covariances, 1e-3, 1e-9)
