import numpy as np
import pytest

from driftmap.gaussian import coordinates
from driftmap.gaussian.gate import gate
from driftmap.gaussian.table import Row

IDS = np.array([3, 10, 2**62, 2**63 - 1])
A, B, C, D = IDS.tolist()
ROWS = np.array([(Row.LENGTH, A, B, 0, 0), (Row.ANGLE, A, B, C, 0), (Row.SEEN, D, 7, 9, 1), (2, A, B, C, D)])


def test_values_have_the_stated_signs():
    plane = np.array([[1.0, 1], [3, 1], [1, -4], [5, 6]])
    assert coordinates.values(ROWS[:3], IDS, plane) == pytest.approx([2, -np.pi / 2, 6])
    space = np.array([[0.0, 0, 0], [0, 0, 2], [1, 0, 1], [0, 3, -1]])
    assert coordinates.values(ROWS, IDS, space) == pytest.approx([2, np.pi / 4, 3, np.pi / 2])


@pytest.mark.parametrize("dim", [2, 3])
def test_jacobians_match_differences(dim):
    rows, points = ROWS[: dim + 1], np.random.default_rng(dim).normal(size=(4, dim)) * 5
    nudges = np.eye(points.size).reshape(-1, 4, dim) * 1e-6
    slopes = [
        coordinates.values(rows, IDS, points + h) - coordinates.values(rows, IDS, points - h) for h in nudges
    ]
    jacobian = coordinates.linearised(rows, IDS, points)[1]
    assert jacobian == pytest.approx(np.transpose(slopes) / 2e-6, abs=1e-7)


def test_only_angles_wrap():
    assert coordinates.difference(ROWS[:2], np.full(2, 7.0), np.zeros(2)) == pytest.approx([7, 7 - 2 * np.pi])


def test_an_absent_landmark_is_named():
    with pytest.raises(KeyError, match="10"):
        coordinates.values(ROWS[:1], np.array([3, 11]), np.eye(2))


def test_the_gate_is_the_quantile():
    assert gate(2, 0.05) == pytest.approx(5.991, abs=1e-3)
    assert gate(np.array([2, 1, 2])).tolist() == [gate(2), gate(1), gate(2)]
