"""Sets of `seq` numbers as sorted, inclusive ranges."""

from collections.abc import Sequence

import numpy as np

from driftmap.model.arrays import Bools, Ints


def ranges_of(seqs: Ints | Sequence[int]) -> Ints:
    """The (n, 2) ranges that hold exactly these numbers."""
    column = np.asarray(seqs, dtype=np.int64)
    return merged(np.column_stack([column, column]))


def merged(ranges: Ints) -> Ints:
    """The same set as the fewest ranges, in order."""
    if not len(ranges):
        return np.empty((0, 2), dtype=np.int64)
    ordered = ranges[np.argsort(ranges[:, 0], kind="stable")]
    reach = np.maximum.accumulate(ordered[:, 1])
    gaps = ordered[1:, 0] > reach[:-1] + 1
    return np.column_stack([ordered[np.append(True, gaps), 0], reach[np.append(gaps, True)]])


def within(ranges: Ints, seqs: Ints) -> Bools:
    """Which of `seqs` lie in the merged `ranges`."""
    return np.searchsorted(ranges[:, 0], seqs, side="right") > np.searchsorted(ranges[:, 1], seqs)


def size_of(ranges: Ints) -> int:
    """How many numbers the ranges hold, counting an overlap twice."""
    return int((ranges[:, 1] - ranges[:, 0] + 1).sum())


def without(ranges: Ints, others: Ints) -> Ints:
    """What the merged `ranges` hold and the merged `others` don't."""
    bounds = np.unique(np.concatenate([ranges[:, 0], ranges[:, 1] + 1, others[:, 0], others[:, 1] + 1]))
    kept = np.flatnonzero(within(ranges, bounds[:-1]) & ~within(others, bounds[:-1]))
    return np.column_stack([bounds[kept], bounds[kept + 1] - 1])


def numbers_in(ranges: Ints) -> Ints:
    lengths = ranges[:, 1] - ranges[:, 0] + 1
    return np.arange(lengths.sum()) + np.repeat(ranges[:, 0] - np.cumsum(lengths) + lengths, lengths)
