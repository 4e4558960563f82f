"""A short run of closures that alone places a path, against a survey."""

import numpy as np
import pytest

from driftmap.gaussian.factor import MINE, Kind
from driftmap.geometry import GROUPS
from driftmap.outliers.hypotheses.conflicts import Conflict
from tests.outliers.stories import Laps, belief_of, survey

GROUP = GROUPS[2]


def two_paths(run, error):
    laps, point = Laps(GROUP, robots=2, poses=30), np.array([40.0, 30.0])
    paths = laps.paths()
    paths[31] = laps.seeing(paths[31], {1: point})
    second = laps._claim(Kind.DOUBTFUL, MINE, (0, 5), laps.truth((0, 5)), (0.02, 0.002))
    closures = [laps.closure((0, 9 + n), (1, 2 + n), np.array(error)) for n in range(run)]
    return [*paths, laps.prior(0), second], closures, point


@pytest.mark.parametrize("run", [2, 4])
@pytest.mark.parametrize("is_run_false", [True, False])
def test_a_run_against_a_survey_is_a_conflict_that_error_bars_cover(run, is_run_false):
    claims, closures, point = two_paths(run, [30.0 * is_run_false, 0.0, 0.0])
    rival = survey(GROUP, 1, point + 30 * (not is_run_false))
    belief = belief_of(GROUP, [*claims, *closures, rival])
    assert belief.conflicts == [Conflict(tuple(closures), (rival,))] and belief.frame_of((1, 0)) == MINE
    gap = belief.map().means[0] - point
    assert gap @ np.linalg.solve(belief.map().covariances[0], gap) < 6


def test_a_false_survey_gives_way_to_two_closures_that_are_far_apart():
    claims, [first], point = two_paths(1, [0.0, 0.0, 0.0])
    second = Laps(GROUP, robots=2, poses=20, seed=1).closure((0, 26), (1, 19))
    false = survey(GROUP, 1, point + 30)
    belief = belief_of(GROUP, [*claims, first, second, false])
    assert belief.rejected == {false} and not belief.conflicts and belief.frame_of((1, 0)) == MINE


def test_a_false_survey_gives_way_to_more_than_a_run():
    claims, closures, point = two_paths(5, [0.0, 0.0, 0.0])
    false = survey(GROUP, 1, point + 30)
    belief = belief_of(GROUP, [*claims, *closures, false])
    assert belief.rejected == {false} and belief.frame_of((1, 0)) == MINE


def test_a_false_run_and_a_false_survey_are_twin_worlds_and_one_answer_covers_both():
    """Either the run is 30 m off, or the robot really is 30 m further on and the survey is off."""
    claims, closures, point = two_paths(2, [30.0, 0.0, 0.0])
    belief = belief_of(GROUP, [*claims, *closures, rival := survey(GROUP, 1, point)])
    assert belief.conflicts == [Conflict(tuple(closures), (rival,))]
    gaps = belief.map().means[0] - [point, point + np.array([30.0, 0.0])]
    assert np.einsum("ni,ij,nj->n", gaps, np.linalg.inv(belief.map().covariances[0]), gaps).max() < 6
