"""Runs of different lengths, laid end to end in one array."""

from collections.abc import Iterable
from typing import Any

import numpy as np

from driftmap.model.arrays import Floats, Ints

_FLOAT = np.dtype(np.float64)


def starts_of(counts: Ints) -> Ints:
    """Where each of some runs starts when they are laid end to end, and where the last one ends."""
    starts = np.zeros(len(counts) + 1, dtype=np.int64)
    np.cumsum(counts, out=starts[1:])
    return starts


def widest(starts: Ints) -> int:
    """The length of the longest run."""
    return int((starts[1:] - starts[:-1]).max(initial=0))


def runs(starts: Ints, chosen: Ints) -> Ints:
    """The positions in the chosen runs, one run after another."""
    counts = starts[chosen + 1] - starts[chosen]
    packed = starts_of(counts)
    return np.arange(packed[-1]) + np.repeat(starts[chosen] - packed[:-1], counts)


def ints(values: Iterable[int]) -> Ints:
    return np.fromiter(values, dtype=np.int64)


def joined(arrays: list[Any]) -> Floats:
    """All their entries. For thousands of small arrays this is four times as quick as `np.concatenate`."""
    pieces = [array.tobytes() if array.dtype is _FLOAT else words(array) for array in arrays]
    return np.frombuffer(bytearray().join(pieces))


def words(array: Floats) -> bytes:
    return (array if array.dtype is _FLOAT else array.astype(_FLOAT)).tobytes()
