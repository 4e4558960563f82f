"""A tag has one survey and one sighting, and they disagree."""

import numpy as np

from driftmap.geometry import GROUPS
from tests.outliers.stories import Laps, belief_of, survey

GROUP, PILLAR, SEEN, SURVEYED = GROUPS[2], (3.0, 2.0), (2.0, -5.0), (5.0, -4.0)


def belief_with(seen):
    laps = Laps(GROUP, robots=1, poses=2)
    path = laps.seeing(laps.paths()[0], {1: PILLAR})
    return belief_of(GROUP, [path, laps.prior(0), survey(GROUP, 2, SURVEYED), laps.sighting((0, 0), 2, seen)])


def test_it_is_a_conflict_and_error_bars_cover_both():
    belief = belief_with(SEEN)
    gap, covariance = belief.map().means[1] - SEEN, belief.map().covariances[1]
    assert [x.kept[0].factor.landmarks for x in belief.conflicts] == [(), (2,)]  # The prior, and the survey.
    assert gap @ np.linalg.solve(covariance, gap) < 6


def test_it_is_none_if_the_sighting_is_of_another_tag():
    belief = belief_with(PILLAR)
    assert not belief.conflicts and belief.map().covariances[1].max() < 0.01**2
