import numpy as np
from hypothesis import given
from hypothesis import strategies as st

from driftmap.model.ranges import ranges_of, size_of


@given(st.lists(st.integers(0, 40)))
def test_ranges_hold_exactly_the_numbers_and_never_touch(seqs):
    ranges = ranges_of(seqs)
    assert {seq for first, last in ranges.tolist() for seq in range(first, last + 1)} == set(seqs)
    assert size_of(ranges) == len(set(seqs))
    assert np.all(ranges[1:, 0] > ranges[:-1, 1] + 1)
