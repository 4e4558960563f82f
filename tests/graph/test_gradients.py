import numpy as np
import pytest

from driftmap.geometry import GROUPS
from driftmap.graph.factor import Factor
from driftmap.graph.gradients import gradient_at, linearised, pull_factor, summed_by_landmark
from tests.graph.dense import coordinates

ANCHOR, OTHER = (0, 0), (0, 9)


def cost(group, factor, values):
    d = coordinates(group, factor, values)
    return np.sum((factor.root @ d - factor.target) ** 2) / 2 + factor.pull @ d


@pytest.mark.parametrize("dim", GROUPS)
@pytest.mark.parametrize("is_pull", [False, True])
def test_a_gradient_is_the_slope_of_the_cost(dim, is_pull):
    group, draw = GROUPS[dim], np.random.default_rng(dim).normal
    size = group.dof + 2 * dim
    stated = group.exp(draw(0, 0.4, (1, group.dof))), (4, 7), draw(size=(2, dim))
    factor = Factor(ANCHOR, (OTHER,), *stated, draw(size=(size, size)), draw(size=size), draw(size=size))
    if is_pull:
        factor = pull_factor(group, ANCHOR, np.array([4, 7]), draw(size=(2, dim)))
    poses, points = group.exp(draw(0, 0.4, (1 + len(factor.poses), group.dof))), draw(size=(2, dim))
    values = dict(zip([ANCHOR, *factor.poses, 4, 7], [*poses, *points], strict=True))

    expected = []
    for key, value in values.items():
        move, width = (group.retract, group.dof) if isinstance(key, tuple) else (np.add, dim)
        for nudge in 1e-5 * np.eye(width):
            ahead, behind = (cost(group, factor, values | {key: move(value, n)}) for n in (nudge, -nudge))
            expected.append((ahead - behind) / 2e-5)
    offsets, slopes = linearised(group, factor, poses, points)
    assert gradient_at(factor, offsets) @ slopes == pytest.approx(expected, abs=1e-5)


def test_pulls_on_one_landmark_add_up():
    pulls = [(np.array([7, 3]), np.array([[1.0, 2.0], [3.0, 4.0]])), (np.array([7]), np.array([[0.5, -2.0]]))]
    landmarks, total = summed_by_landmark(pulls)
    assert (landmarks.tolist(), total.tolist()) == ([3, 7], [[3.0, 4.0], [1.5, 0.0]])
