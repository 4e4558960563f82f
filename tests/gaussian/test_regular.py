"""Matrices that are regular on paper have inverses and roots, whatever rounding has done to them."""

import numpy as np
import pytest

from driftmap.gaussian import regular

SWAMPED = np.eye(3) + 1e18 * np.outer([1, 1, 0], [1, 1, 0])


def swamped(seed):
    """A unit matrix plus one of low rank that is far larger, in units that differ widely."""
    rng = np.random.default_rng(seed)
    slopes, units = rng.integers(-2, 3, (6, rng.integers(1, 4))) * 1e9, 2.0 ** rng.integers(-30, 30, 6)
    return (np.eye(6) + slopes @ slopes.T) * np.outer(units, units)


@pytest.mark.parametrize("plain", [np.linalg.inv, np.linalg.cholesky])
def test_numpy_has_no_answer(plain):
    with pytest.raises(np.linalg.LinAlgError):
        plain(SWAMPED)


def test_a_root_is_triangular_regular_and_right_to_within_rounding():
    matrices = np.array([swamped(seed) for seed in range(300)])
    roots, sizes = regular.cholesky(matrices), np.einsum("nii->ni", matrices) ** 0.5
    assert (np.tril(roots) == roots).all() and (np.einsum("nii->ni", roots) > 0).all()
    assert (np.abs(roots @ roots.mT - matrices) < 1e-13 * sizes[:, None] * sizes[:, :, None]).all()
    assert np.isfinite(regular.inverse(matrices)).all()


def test_an_inverse_keeps_what_is_known_and_leaves_what_is_lost_far_looser():
    covariance, held, lost = regular.inverse(SWAMPED), np.array([1, 1, 0]), np.array([1, -1, 0])
    assert covariance[2] == pytest.approx([0, 0, 1])
    assert lost @ covariance @ lost > 1e14 / (held @ SWAMPED @ held)


def test_the_sound_matrices_of_a_stack_get_their_usual_answers():
    sound, right = np.diag([1e-18, 1.0, 1e18]), np.ones((2, 3, 1))
    assert regular.solve([SWAMPED, sound], right)[1] == pytest.approx(np.linalg.solve(sound, right[1]))
    assert (regular.cholesky(np.array([SWAMPED, sound]))[1] == np.linalg.cholesky(sound)).all()
