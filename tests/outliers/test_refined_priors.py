"""A measurement is a repeat only if its noise is the same too."""

import numpy as np
import pytest

from driftmap.gaussian.factor import MINE, Claim, Kind
from driftmap.geometry import GROUPS
from tests.gaussian.synthetic import measured
from tests.outliers.stories import Laps, belief_of


@pytest.mark.parametrize(
    ("first", "is_repeat"), [([5, 5, 0.3], False), ([0.5, 0.02, 0.002], False), ([0.02, 0.5, 0.002], True)]
)
def test_a_prior_with_an_earlier_one_s_value_counts_if_its_noise_differs(first, is_repeat):
    laps = Laps(GROUPS[2], robots=1, poses=5)
    priors = [
        Claim((0, n), Kind.DOUBTFUL, measured(laps.group, MINE, (0, 0), laps.truth((0, 0)), np.array(sigma)))
        for n, sigma in enumerate([first, [0.02, 0.5, 0.002]])
    ]
    belief = belief_of(laps.group, [*laps.paths(), *priors])
    assert belief.rejected == ({priors[1]} if is_repeat else set())
    assert belief.marginals([(0, 0)])[0, 0, 0] < 0.021**2
