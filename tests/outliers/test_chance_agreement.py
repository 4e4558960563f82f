"""Two lone sightings that agree outvote a prior, unless there are so many false ones that some two would."""

import numpy as np
import pytest

from driftmap.gaussian.factor import MINE, Claim, Kind
from driftmap.geometry import GROUPS
from tests.gaussian.synthetic import measured, sighted
from tests.outliers.stories import belief_of
from tests.outliers.worlds import worst_sigmas

GROUP, TAGS = GROUPS[2], np.array([[2.0, 3.0], [9.0, -3.0]])
STARTS, ELSEWHERE = np.array([[0.0, 0.0], [500.0, 0.0]]), np.array([0.0, 2.0])


def contested(strays):
    """Robot 0's tags are surveyed. It glimpses both of robot 1's, and robot 1 glimpses so many of its."""
    own, claims = np.array([[40.0 * n * n, 30.0 + n] for n in range(12)]), []

    def add(kind, factor):
        claims.append(Claim((0, len(claims)), kind, factor))

    for robot, (first, tags) in enumerate([(10, own), (0, TAGS)]):
        start, ids = np.append(STARTS[robot], 0), (*range(first, first + len(tags)),)
        add(Kind.PIECE, sighted(GROUP, (robot, 0), ids, tags, 100 * np.eye(tags.size)))
        add(Kind.DOUBTFUL, measured(GROUP, MINE, (robot, 0), start, np.array([0.02, 0.02, 0.002])))
    prior = claims[-1]
    seen = [(MINE, 10 + n, own[n]) for n in range(4)] + [((0, 0), n, TAGS[n] + ELSEWHERE) for n in (0, 1)]
    for pose, tag, point in seen + [((1, 0), 10 + n, np.array([-4.0, n / 2])) for n in range(strays)]:
        add(Kind.DOUBTFUL, sighted(GROUP, pose, (tag,), point[None], 20 * np.eye(2)))
    return prior, belief_of(GROUP, claims)


def test_two_that_agree_beat_a_prior():
    prior, belief = contested(strays=0)
    assert belief.rejected == {prior}


@pytest.mark.parametrize("strays", [3, 10])
def test_among_many_false_ones_the_prior_stands_and_both_answers_are_covered(strays):
    prior, belief = contested(strays)
    assert prior not in belief.rejected
    for start in STARTS[1], ELSEWHERE:
        assert worst_sigmas(belief, dict(enumerate(TAGS + start))) < 4


def scattered(group, seed, count):
    """Six robots are far apart, and the first three have priors. Each of the others sees one surveyed tag."""
    rng, claims, dim = np.random.default_rng(seed), [], group.dim
    tags, starts = (
        rng.uniform(-25, 25, (6, 8, dim)),
        group.exp(300 * np.outer(range(6), np.eye(group.dof)[0])),
    )

    def add(kind, factor):
        claims.append(Claim((0, len(claims)), kind, factor))

    for robot, (own, start) in enumerate(zip(tags, starts, strict=True)):
        ids = (*range(8 * robot, 8 * robot + 8),)
        add(Kind.PIECE, sighted(group, (robot, 0), ids, own, 100 * np.eye(own.size)))
        prior = measured(group, MINE, (robot, 0), start, np.full(group.dof, 0.002))
        survey = sighted(group, MINE, ids[:1], own[:1] + start[:dim], 100 * np.eye(dim))
        add(Kind.DOUBTFUL, prior if robot < 3 else survey)
    true = {*claims}
    for pair in rng.choice(6 * 48, count, replace=False).tolist():
        seen = sighted(group, (pair % 6, 0), (pair // 6,), rng.uniform(-25, 25, (1, dim)), 20 * np.eye(dim))
        add(Kind.DOUBTFUL, seen)
    return true, belief_of(group, claims)


@pytest.mark.parametrize("seed", range(12))
def test_scattered_false_sightings_cost_no_prior_or_survey_and_join_no_frames(group, seed):
    true, belief = scattered(group, seed, 30)
    assert not belief.rejected & true
    assert [belief.frame_of((robot, 0)) for robot in range(6)] == [MINE] * 3 + [(3, 0), (4, 0), (5, 0)]


def test_two_false_sightings_that_agree_join_no_local_frames_against_their_surveys():
    true, belief = scattered(GROUP, 32, 30)
    assert not belief.rejected & true, "true claims are rejected"
