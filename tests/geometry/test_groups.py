import numpy as np
import pytest
from numpy.testing import assert_allclose

from driftmap.geometry import GROUPS, Group
from driftmap.geometry.fixes import fix_residual

pytestmark = pytest.mark.parametrize("group", GROUPS.values(), ids=["SE2", "SE3"])


def tangents(group, seed):
    """Large, small and zero, so that every small-angle branch runs."""
    scales = np.repeat([0.7, 0.02, 1e-5, 0.0], 5)[:, None]
    return np.random.default_rng(seed).normal(size=(20, group.dof)) * scales


def slope(function, size):
    return np.stack([(function(h) - function(-h)) / 2e-6 for h in np.eye(size) * 1e-6], axis=-1)


def test_log_undoes_exp(group):
    tangent = tangents(group, 0)
    assert_allclose(group.log(group.exp(tangent)), tangent, atol=1e-9)


def test_between_undoes_compose(group):
    a, b = group.exp(tangents(group, 1)), group.exp(tangents(group, 2)[::-1])
    assert_allclose(group.between(a, group.compose(a, b)), b, atol=1e-12)


def test_a_pose_is_its_rotation_and_position(group):
    pose = group.exp(tangents(group, 3))
    assert_allclose(group.pose_of(group.rotation(pose), pose[:, : group.dim]), pose, atol=1e-12)


def test_accumulate_is_a_running_product(group):
    steps = group.exp(tangents(group, 4))
    products = group.accumulate(steps)
    assert_allclose(group.between(products[:-1], products[1:]), steps[1:], atol=1e-12)


@pytest.mark.parametrize("residual", [Group.pose_residual, fix_residual])
def test_pose_residual_jacobians(group, residual):
    a, measured = group.exp(tangents(group, 5)[::-1]), group.exp(tangents(group, 6)[::-1])
    b = group.retract(group.compose(a, measured), tangents(group, 7))
    _, for_a, for_b = residual(group, a, b, measured)
    by_a = slope(lambda h: residual(group, group.retract(a, h), b, measured)[0], group.dof)
    by_b = slope(lambda h: residual(group, a, group.retract(b, h), measured)[0], group.dof)
    assert_allclose(for_a, by_a, atol=1e-6)
    assert_allclose(for_b, by_b, atol=1e-6)


def test_a_fixs_residual_is_the_difference_along_its_own_axes_however_the_pose_is_turned(group):
    measured, pose = group.exp(tangents(group, 5)), group.exp(4 * tangents(group, 6))
    residual = fix_residual(group, group.identity(), pose, measured)[0]
    assert_allclose(residual[:, : group.dim], group.to_local(measured, pose[:, : group.dim]), atol=1e-12)


@pytest.mark.parametrize("name", ["point_residual", "polar_residual"])
def test_point_residual_jacobians(group, name):
    residual, pose = getattr(group, name), group.exp(tangents(group, 8))
    point, measured = np.random.default_rng(9).normal(size=(2, 20, group.dim)) * 3
    _, for_pose, for_point = residual(pose, point, measured)
    by_pose = slope(lambda h: residual(group.retract(pose, h), point, measured)[0], group.dof)
    assert_allclose(for_pose, by_pose, atol=1e-6)
    assert_allclose(for_point, slope(lambda h: residual(pose, point + h, measured)[0], group.dim), atol=1e-6)


def test_cartesian_undoes_polar(group):
    point = np.random.default_rng(10).normal(size=(20, group.dim)) * 3
    assert_allclose(group.cartesian(group.polar(point)[0]), point, atol=1e-9)
