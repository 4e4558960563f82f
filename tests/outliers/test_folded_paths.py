"""A straight path with loose sigmas, which closures fold double. It may fold to any side."""

import numpy as np
import pytest

from driftmap.gaussian.factor import MINE, Claim, Kind
from driftmap.geometry import GROUPS
from tests.gaussian.synthetic import measured
from tests.outliers.stories import belief_of


def folded(seed):
    group, rng, sigma = GROUPS[3], np.random.default_rng(seed), np.repeat([0.6, 0.3], 3)

    def metre(kind, a, b):
        value = group.exp(np.eye(6)[0] + rng.normal(size=6) * sigma / 30)
        return Claim((kind.value, a, b), kind, measured(group, (0, a), (0, b), value, sigma))

    claims = [Claim((0,), Kind.DOUBTFUL, measured(group, MINE, (0, 0), group.identity(), 1e-3))]
    claims += [metre(Kind.PIECE, n, n + 1) for n in range(40)]
    return claims + [metre(Kind.DOUBTFUL, a, a + rng.integers(12, 20)) for a in (3, 5, 20)]


@pytest.mark.parametrize("seed", range(4))
def test_its_solve_converges(seed):
    assert belief_of(GROUPS[3], folded(seed)).converged
