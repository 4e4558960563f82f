"""A belief depends on what is held: not on the order of its arrival, nor on the queries on the way."""

import numpy as np
import pytest

from tests.outliers.stories import Graph, Laps, belief_of, survey


def with_near_ties(group, seed):
    """Paths, tags and a few of everything that may be false, each off by about what its gate allows."""
    rng = np.random.default_rng(seed)
    laps = Laps(group, robots=2, poses=20, places=24, seed=seed, noise=rng.choice([1.0, 2.0, 3.0]))

    def off(size_m):
        return rng.normal(size=group.dim) * size_m * (rng.random() < 0.4)

    places = rng.choice(24, rng.integers(5, 16), replace=False).tolist()
    tags, claims = {at: laps.ring[at, : group.dim] + rng.normal(size=group.dim) * 2 for at in places}, []
    for path in laps.paths():
        robot, pose = path.factor.anchor
        seen = {x: tags[x] + off(0.03) for x in tags if (x - pose - 7 * robot) % 24 < 1 + seed % 3}
        claims.append(laps.seeing(path, seen) if seen else path)
        claims += [laps.sighting((robot, pose), x, tags[x] + off(0.3)) for x in seen if rng.random() < 0.2]
    claims += [survey(group, tag, tags[tag] + off(0.4)) for tag in places[:5]]
    claims += [laps.prior(robot) for robot in range(rng.integers(3))]
    return claims + [x for run in range(1, rng.integers(4)) for x in laps.false_run(run, rng.uniform(0.1, 1))]


def verdicts(belief):
    return belief.rejected, belief.waiting, belief.conflicts, belief.disputed, belief.anonymous


@pytest.mark.parametrize("seed", range(12))
def test_any_order_of_arrival_and_any_queries_give_the_belief_of_a_cold_start(group, seed):
    claims, rng = with_near_ties(group, seed), np.random.default_rng(seed)
    withdrawn = [survey(group, 2 * tag, rng.normal(size=group.dim), serial=1) for tag in range(2)]
    cold, graph = belief_of(group, claims), Graph(group, withdrawn)
    for left, at in enumerate(rng.permutation(len(claims)), -len(claims)):
        if left == -3:
            for claim in withdrawn:
                graph.remove(claim)
        if left >= -3 or rng.random() < 0.03:
            graph.belief().map()
        graph.add(claims[at])
    assert verdicts(graph.belief()) == verdicts(cold)
    np.testing.assert_allclose(graph.belief().map().means, cold.map().means, atol=1e-4)
    np.testing.assert_allclose(graph.belief().map().covariances, cold.map().covariances, 1e-3, 1e-9)
