"""A survey that fails only by the odometry's bias is kept, though most of the others fit well."""

import numpy as np
import pytest

from driftmap.gaussian.factor import MINE, Claim, Kind
from driftmap.geometry import GROUPS
from tests.gaussian.synthetic import measured, sighted
from tests.outliers.stories import belief_of, survey
from tests.outliers.worlds import worst_sigmas

GROUP = GROUPS[2]


def tunnel(bias, surveyed):
    """Steps of 4 m along the x axis. A tag is beside each surveyed pose."""
    claims, value, sigma = [], np.add([4.0, 0.0, 0.0], bias), np.array([0.02, 0.02, 0.004])
    for n in range(max(surveyed)):
        claims.append(Claim((2, n), Kind.PIECE, measured(GROUP, (0, n), (0, n + 1), value, sigma)))
    for n in surveyed:
        seen = sighted(GROUP, (0, n), (n,), np.array([[0.0, 2.0]]), np.eye(2) * 100)
        claims += [Claim((3, n), Kind.PIECE, seen), survey(GROUP, n, [4.0 * n, 2.0])]
    return claims


OFTEN_THEN_ONCE = [*range(0, 101, 2), 135]


def test_the_survey_at_the_end_of_a_long_dead_end_is_kept():
    belief = belief_of(GROUP, tunnel([0, 0, 0.006], OFTEN_THEN_ONCE))
    assert not belief.rejected and belief.noise_scale > 1.2


@pytest.mark.parametrize("bias", [0.0, 0.006])
def test_one_that_the_bias_does_not_explain_is_rejected(bias):
    *claims, _ = tunnel([0, 0, bias], OFTEN_THEN_ONCE)
    wrong = survey(GROUP, 135, [540.0, -18.0])
    assert belief_of(GROUP, [*claims, wrong]).rejected == {wrong}


def test_surveys_are_kept_though_every_step_is_three_in_a_hundred_too_long():
    belief = belief_of(GROUP, tunnel([0.12, 0, 0], [0, 50, 100, 150]))
    assert not belief.rejected and belief.frame_of((0, 75)) == belief.frame_of(0)


def test_a_false_survey_is_still_rejected_among_those():
    *claims, _ = tunnel([0.12, 0, 0], [0, 50, 100, 150, 200])
    wrong = survey(GROUP, 200, [790.0, 2.0])
    assert belief_of(GROUP, [*claims, wrong]).rejected == {wrong}


def test_surveys_that_all_need_one_stretch_are_kept_beside_a_prior():
    prior = Claim((0,), Kind.DOUBTFUL, measured(GROUP, MINE, (0, 0), GROUP.identity(), 0.002))
    assert not belief_of(GROUP, [prior, *tunnel([0.12, 0, 0], [50, 100, 150])]).rejected


def test_one_survey_shows_no_stretch_by_itself():
    prior = Claim((0,), Kind.DOUBTFUL, measured(GROUP, MINE, (0, 0), GROUP.identity(), 0.002))
    belief = belief_of(GROUP, [prior, *tunnel([0.12, 0, 0], [150])])
    assert len(belief.rejected) == 1 and belief.conflicts and belief.noise_scale == 1


def test_two_neighbouring_surveys_with_one_error_show_no_stretch():
    prior = Claim((0,), Kind.DOUBTFUL, measured(GROUP, MINE, (0, 0), GROUP.identity(), 0.002))
    claims = [claim for claim in tunnel([0, 0, 0], [0, 29, 30]) if claim.name[:2] not in [(1, 29), (1, 30)]]
    claims += [survey(GROUP, 0, [0.001 * n, 2.0], n) for n in (1, 2)]
    false = [survey(GROUP, n, [4.0 * n + 3, 2.0]) for n in (29, 30)]
    belief = belief_of(GROUP, [prior, *claims, *false])
    # They are also the data of wheels that slipped once, which is one mistake for two. Both are covered.
    assert belief.noise_scale == 1 and any(set(false) <= {*x.kept, *x.rejected} for x in belief.conflicts)
    for off_m in 0, 3:
        assert worst_sigmas(belief, {0: [0, 2], 29: [116 + off_m, 2], 30: [120 + off_m, 2]}) < 2.4
