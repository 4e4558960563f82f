import numpy as np
import pytest
from hypothesis import given
from hypothesis import strategies as st

from driftmap.engines.clustered.wire.bits import dense, pack, sparse, unpack

numbers = st.one_of(st.integers(-(2**63), 2**63 - 1), st.integers(-5, 5), st.just(0))


@given(st.lists(st.lists(numbers, max_size=20), max_size=12))
def test_columns_come_back_as_they_were(columns):
    assert [column.tolist() for column in unpack(pack(*columns))] == columns


def test_a_column_costs_little_more_than_its_entropy():
    values = np.rint(np.random.default_rng(1).normal(0, 100, 4000))
    entropy_bits = np.log2(100 * np.sqrt(2 * np.pi * np.e))
    assert 8 * len(pack(values)) / len(values) < entropy_bits + 0.5


def test_bytes_that_are_cut_short_are_refused():
    with pytest.raises(ValueError, match="end early"):
        unpack(pack(range(1000))[:100])


@pytest.mark.parametrize("share", [0.0, 0.1, 0.3, 0.9])
def test_a_sparse_column_comes_back_whole(share):
    rng = np.random.default_rng(0)
    column = rng.integers(-3, 4, 400) * (rng.random(400) < share)
    (read,) = unpack(body := pack(sparse(column)))
    assert dense(read, 400).tolist() == column.tolist()
    assert len(body) <= len(pack(column))
