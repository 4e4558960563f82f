"""Where rounding shows in the variances, the way to a belief must not."""

import numpy as np

from driftmap.gaussian.factor import MINE, Claim, Kind
from driftmap.geometry import GROUPS
from tests.gaussian.synthetic import measured
from tests.outliers.stories import Graph, Laps, belief_of


def assert_history_does_not_show(group, claims, poses):
    graph, keys = Graph(group, claims[:-1]), [(0, pose) for pose in range(poses)]
    graph.belief()
    graph.add(claims[-1])
    warm, cold = (each.marginals(keys) for each in (graph.belief(), belief_of(group, claims)))
    np.testing.assert_allclose(np.einsum("nii->ni", warm), np.einsum("nii->ni", cold), rtol=1e-5)


def test_steps_of_a_micrometre_give_the_same_variances_after_any_history():
    laps = Laps(GROUPS[2], robots=1, poses=150, drift=(3e-7, 0.01))
    assert_history_does_not_show(GROUPS[2], [laps.prior(0), *laps.paths(), *laps.true_closures(6)], 150)


def test_so_do_steps_in_space_with_unused_axes():
    group, rng, count = GROUPS[3], np.random.default_rng(0), 40
    wheels, tight = np.array([0.02, 0.02, 1e5, 1e5, 1e5, 0.005]), np.repeat([0.05, 0.01], 3)

    def link(kind, a, b, sigma):
        step = (b - a) % count * np.array([1.5, 0, 0, 0, 0, 2 * np.pi / count])
        value = group.exp(step + rng.normal(size=6) * sigma * [1, 1, 0, 0, 0, 1])
        return Claim((kind.value, a), kind, measured(group, (0, a), (0, b), value, sigma))

    claims = [Claim((0,), Kind.DOUBTFUL, measured(group, MINE, (0, 0), group.identity(), 1e-4))]
    claims += [link(Kind.PIECE, n, n + 1, wheels) for n in range(count - 1)]
    claims += [link(Kind.TRUSTED, a, b, tight) for a, b in [(39, 0), (38, 1), (37, 0)]]
    assert_history_does_not_show(group, claims, count)
