"""A sum's rejections and copies are held packed, and every question about them has the plain answer."""

import tracemalloc

import numpy as np
from hypothesis import given
from hypothesis import strategies as st

from driftmap.engines.clustered.sums.coverage import highest_without
from driftmap.engines.clustered.sums.holdings import Holdings
from driftmap.engines.clustered.wire.packed_rows import meeting, pack, unpack
from driftmap.engines.clustered.wire.sums import Account, Head, Share, encode, merged_rows
from driftmap.model.messages import SumNews


def rows_of(spans):
    return merged_rows(
        np.array([(x, at, at + more) for x, at, more in spans], np.int64).reshape(-1, 3), False
    )


def rows(robots, firsts):
    return st.lists(st.tuples(robots, firsts, st.sampled_from([0, 0, 1, 200]))).map(rows_of)


def seqs_in(some):
    return {(robot, seq) for robot, first, last in some.tolist() for seq in range(first, last + 1)}


CROWDED = rows(st.integers(0, 2), st.integers(0, 600))


@given(CROWDED | rows(st.integers(0, 2**63 - 1), st.integers(0, 2**63 - 300)))
def test_rows_come_back(some):
    assert np.array_equal(unpack(pack(some)), some)


@given(CROWDED, CROWDED)
def test_just_the_rows_that_overlap_are_found(some, wanted):
    overlapping = [row.tolist() for row in some if seqs_in(row[None]) & seqs_in(wanted)]
    assert meeting(pack(some), wanted).tolist() == overlapping


@given(CROWDED, CROWDED, CROWDED, CROWDED)
def test_the_highest_seq_in_use_is_found_behind_any_rejections(ranges, one, other, plain):
    left = seqs_in(ranges) - seqs_in(one) - seqs_in(other) - seqs_in(plain)
    found = highest_without(ranges, [pack(one), plain, pack(other)])
    assert dict(found[:, ::2].tolist()) == dict(sorted(left))


def test_a_rejection_is_held_in_a_few_bytes():
    def held(count):
        ranges = rows_of((robot, 0, 400 * count) for robot in range(40))
        rejected = rows_of((robot, 400 * n, 0) for robot in range(40) for n in range(count))
        account = Account(ranges, rejected, *Account.empty()[2:])
        body = encode(Head(2, (0, 1)), Share.empty()._replace(account=account))
        tracemalloc.start()
        try:
            (holdings := Holdings(0)).add([SumNews(1, 1, (body,), whole=True)])
            for robot in range(40):
                assert holdings.uses(robot, np.array([399, 400])).tolist() == [True, False]
            return tracemalloc.get_traced_memory()[0]
        finally:
            tracemalloc.stop()

    held(2)  # Loads the kernels.
    assert held(1000) < 5 * 40 * 1000
