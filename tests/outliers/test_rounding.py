"""Where rounding shows in the variances, the way to a belief must not."""

import numpy as np

from driftmap.geometry import GROUPS
from tests.outliers.stories import Graph, Laps, belief_of


def test_steps_of_a_micrometre_give_the_same_variances_after_any_history():
    group = GROUPS[2]
    laps = Laps(group, robots=1, poses=150, drift=(3e-7, 0.01))
    *claims, last = laps.prior(0), *laps.paths(), *laps.true_closures(6)
    graph = Graph(group, claims)
    graph.belief()
    graph.add(last)
    keys = [(0, pose) for pose in range(150)]
    warm, cold = (each.marginals(keys) for each in (graph.belief(), belief_of(group, [*claims, last])))
    np.testing.assert_allclose(np.einsum("nii->ni", warm), np.einsum("nii->ni", cold), rtol=1e-5)
