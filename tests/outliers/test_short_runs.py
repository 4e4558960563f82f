"""A short run of closures that alone places a path, against a survey."""

import numpy as np
import pytest

from driftmap.gaussian.factor import MINE
from driftmap.geometry import GROUPS
from tests.outliers.stories import Laps, belief_of, survey

GROUP = GROUPS[2]


def two_paths(run, error):
    laps, point = Laps(GROUP, robots=2, poses=20), np.array([40.0, 30.0])
    paths = laps.paths()
    paths[21] = laps.seeing(paths[21], {1: point})
    closures = [laps.closure((0, 9 + n), (1, 2 + n), np.array(error)) for n in range(run)]
    return [*paths, laps.prior(0)], closures, point


@pytest.mark.parametrize("run", [2, 4])
def test_a_false_run_gives_way_to_a_survey(run):
    claims, closures, point = two_paths(run, [30.0, 0.0, 0.0])
    belief = belief_of(GROUP, [*claims, *closures, survey(GROUP, 1, point)])
    assert belief.rejected == set(closures) and belief.frame_of((1, 0)) == (1, 0)
    assert belief.map().means[0] == pytest.approx(point)


def test_a_false_survey_gives_way_to_more_than_a_run():
    claims, closures, point = two_paths(5, [0.0, 0.0, 0.0])
    false = survey(GROUP, 1, point + 30)
    belief = belief_of(GROUP, [*claims, *closures, false])
    assert belief.rejected == {false} and belief.frame_of((1, 0)) == MINE
