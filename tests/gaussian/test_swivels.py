"""The force that a conditional lacks when its pin is turned."""

import numpy as np
import pytest

from driftmap.gaussian.factor import Factor
from driftmap.gaussian.swivels import _lacking_force
from driftmap.geometry import GROUPS


@pytest.mark.parametrize("dim", [2, 3])
def test_a_turned_pin_is_held_as_by_a_spring_that_is_linear_in_the_turn(dim):
    group, rng = GROUPS[dim], np.random.default_rng(dim)
    points, root = rng.uniform(-8, 8, (4, dim)), 100 * rng.standard_normal((group.dof, 4 * dim))
    factor = Factor((0, 0), (), np.empty((0, group.size)), (0, 1, 2, 3), points, root, np.zeros(group.dof))
    spring, motion = root @ group.generators(points).reshape(-1, group.dof), 0.01 * rng.normal(size=group.dof)

    def offsets(motion):
        return (group.from_local(group.exp(motion), points) - points).ravel()

    slopes = np.array([offsets(motion + x) - offsets(motion - x) for x in 1e-6 * np.eye(group.dof)]) / 2e-6
    d, true = offsets(motion), spring.T @ spring @ motion
    plain, mended = (slopes @ (root.T @ root @ d + x) - true for x in (0, _lacking_force(group, factor, d)))
    assert np.linalg.norm(mended) < np.linalg.norm(plain) / 10
