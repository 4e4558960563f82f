"""One survey against one prior: if the prior is the wrong one, nothing holds the heading."""

import numpy as np
import pytest

from driftmap.gaussian.factor import MINE, Claim, Kind
from driftmap.geometry import GROUPS
from tests.gaussian.synthetic import measured
from tests.outliers.stories import Laps, belief_of, survey


@pytest.mark.parametrize("dim", [2, 3])
@pytest.mark.parametrize("turn_rad", [0.25, 3.0])
def test_error_bars_cover_a_wrong_prior_whose_errors_nearly_cancel_at_the_surveyed_tag(dim, turn_rad):
    group = GROUPS[dim]
    laps, points = Laps(group, robots=1, poses=2), np.array([[9.0, 3, 1], [-8, 4, 0], [0, -9, 2]])[:, :dim]
    error = group.exp(turn_rad * np.eye(group.dof)[-1])
    error[:dim] = points[0] - group.from_local(error, points[0]) + 0.5
    prior = Claim((0,), Kind.DOUBTFUL, measured(group, MINE, (0, 0), error, 0.002))
    path = laps.seeing(laps.paths()[0], dict(enumerate(points)))
    belief = belief_of(group, [path, prior, survey(group, 0, points[0])])
    gaps, information = belief.map().means - points, np.linalg.inv(belief.map().covariances)
    assert belief.conflicts and np.einsum("ni,nij,nj->n", gaps, information, gaps).max() < 6
    assert belief.map().covariances[0].trace() < 1
