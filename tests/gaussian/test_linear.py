import numpy as np
import pytest
from numpy.testing import assert_allclose

from driftmap.gaussian.linear import from_differences, least_squares
from driftmap.gaussian.ordering import minimum_degree


def graph(shape, size, rng):
    """Edges that join every node, with some twice and some from a node to itself."""
    chain = np.column_stack([np.arange(size - 1), np.arange(1, size)])
    more = {
        "chain": np.empty((0, 2), int),
        "loops": rng.integers(size, size=(size // 4, 2)),
        "dense": rng.integers(size, size=(size * 8, 2)),
        "hubs": np.column_stack([np.arange(3).repeat(size), np.tile(np.arange(size), 3)]),
    }
    return rng.permutation(size)[np.vstack([chain, more[shape], chain[::7, ::-1]])]


SHAPES = ["chain", "loops", "dense", "hubs"]


@pytest.mark.parametrize("shape", SHAPES)
def test_the_pattern_has_room_for_all_the_fill(shape):
    pairs = graph(shape, 300, np.random.default_rng(0))
    place, starts, rows = minimum_degree(300, pairs.astype(np.uint32))
    filled, held = np.eye(300, dtype=bool), np.zeros((300, 300), dtype=bool)
    filled[place[pairs].max(axis=1), place[pairs].min(axis=1)] = True
    for j in range(300):
        below = j + np.flatnonzero(filled[j:, j])
        filled[np.ix_(below, below)] = True
        held[rows[starts[j] : starts[j + 1]], j] = True
    assert sorted(place) == list(range(300)) and np.array_equal(held, np.tril(filled))
    assert shape == "dense" or len(rows) < 6 * 300


@pytest.mark.parametrize("shape", SHAPES)
def test_both_solvers_give_the_dense_least_squares(shape):
    rng = np.random.default_rng(1)
    pairs, free = graph(shape, 200, rng), np.arange(200) % 90 > 0
    gaps, matrix, expected = rng.normal(size=(len(pairs), 2)), np.eye(200)[pairs], np.zeros((200, 2))
    expected[free] = np.linalg.lstsq((matrix[:, 1] - matrix[:, 0])[:, free], gaps)[0]
    assert_allclose(from_differences(*pairs.T, gaps, free), expected, atol=1e-9)
    slopes = np.tile([[-1.0], [1.0]], (len(pairs), 1, 1))
    assert_allclose(least_squares(pairs, slopes, np.ones(len(pairs)), gaps, free)[:, 0], expected, atol=1e-9)
