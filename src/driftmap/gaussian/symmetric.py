"""A symmetric tensor as its distinct entries: those whose indices ascend, in the order of those indices."""

from functools import cache
from itertools import combinations_with_replacement

import numpy as np
from numpy.typing import NDArray

from driftmap.model.arrays import Floats


def packed(tensor: Floats) -> Floats:
    return tensor.take(_places(len(tensor), tensor.ndim)[0])


def unpacked(entries: Floats, size: int, order: int) -> Floats:
    return entries.take(_places(size, order)[1])


@cache
def _places(size: int, order: int) -> tuple[NDArray[np.int32], NDArray[np.int32]]:
    """Where the distinct entries are in the flat tensor, and which of them each entry is."""
    listed = np.array([*combinations_with_replacement(range(size), order)], np.int32).reshape(-1, order)
    which = np.zeros((size,) * order, dtype=np.int32)
    which[tuple(listed.T)] = np.arange(len(listed))
    flat = listed @ size ** np.arange(order)[::-1]
    return flat.astype(np.int32), which[tuple(np.sort(np.indices(which.shape), axis=0))]
