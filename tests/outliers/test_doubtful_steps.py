"""A step that is in doubt, against a survey beyond it."""

import numpy as np
import pytest

from driftmap.gaussian.factor import MINE, Claim, Kind
from driftmap.geometry import GROUPS
from tests.gaussian.synthetic import measured, sighted
from tests.outliers.stories import belief_of, survey

GROUP, SIGMA = GROUPS[2], np.array([0.002, 0.002, 0.0005])


def prior(robot, value):
    return Claim((0, robot), Kind.DOUBTFUL, measured(GROUP, MINE, (robot, 0), np.array(value), 10 * SIGMA))


def seeing(key, tag, point):
    return Claim((3, *key, tag), Kind.PIECE, sighted(GROUP, key, (tag,), np.array([point]), np.eye(2) * 100))


def test_it_is_a_conflict_though_a_hinge_that_tests_nothing_holds_the_far_side_too():
    leap = measured(GROUP, (0, 0), (0, 1), np.array([11.0, 0.0, 0.0]), SIGMA)
    step, true = Claim((2,), Kind.DOUBTFUL, leap, odometry=True), survey(GROUP, 1, [20.0, 0.0])
    claims = [
        *(prior(0, [0.0, 0.0, 0.0]), seeing((0, 0), 0, [0.0, 2.0]), step, true),
        *(seeing((0, 1), 1, [10.0, 0.0]), seeing((0, 1), 2, [20.0, 30.0])),
        # Another frame that hangs between that path and a survey, which are as far apart either way.
        *(seeing((1, 0), 2, [0.0, 0.0]), seeing((1, 0), 3, [0.5, 20.0]), survey(GROUP, 3, [30.5, 50.0])),
    ]
    belief = belief_of(GROUP, claims)
    assert any({step, true} <= {*each.kept, *each.rejected} for each in belief.conflicts)
    tags = belief.map()
    assert abs(tags.means[1, 0] - 20.0) < 2.5 * tags.covariances[1, 0, 0] ** 0.5


@pytest.mark.parametrize("has_slipped", [False, True])
def test_against_one_tag_it_is_a_conflict_only_if_a_step_like_its_neighbours_would_fit(has_slipped):
    def step(n, aside_m=0.0):
        return measured(GROUP, (0, n), (0, n + 1), np.array([1.0, aside_m, 0.0]), SIGMA)

    doubted = Claim((2,), Kind.DOUBTFUL, step(1, 2.0 * has_slipped), odometry=True)
    path = [prior(0, [0.0, 0.0, 0.0]), doubted, *(Claim((1, n), Kind.PIECE, step(n)) for n in (0, 2))]
    seen = seeing((0, 0), 0, [5.0, 3.0]), seeing((0, 3), 0, [2.0, 3.0 if has_slipped else 5.0])
    belief = belief_of(GROUP, [*path, *seen, seeing((0, 3), 1, [1.0, -2.0])])
    assert bool(belief.conflicts) == has_slipped
    assert (belief.map().covariances[1, 1, 1] > 1) == has_slipped
