"""Runs of different lengths, laid end to end in one array."""

from collections.abc import Iterable, Iterator
from typing import Any

import numpy as np

from driftmap.model.arrays import Bools, Floats, Ints

_FLOAT = np.dtype(np.float64)


def starts_of(counts: Ints | Bools) -> Ints:
    """Where each of some runs starts when they are laid end to end, and where the last one ends."""
    starts = np.zeros(len(counts) + 1, dtype=np.int64)
    np.cumsum(counts, out=starts[1:])
    return starts


def owners(starts: Ints) -> Ints:
    """The run that each position is in."""
    return np.repeat(np.arange(len(starts) - 1), np.diff(starts))


def spans(firsts: Ints, counts: Ints) -> Ints:
    """That many positions from each first one."""
    packed = starts_of(counts)
    return np.arange(packed[-1]) + np.repeat(firsts - packed[:-1], counts)


def runs(starts: Ints, chosen: Ints) -> Ints:
    """The positions in the chosen runs, one run after another."""
    return spans(starts[chosen], starts[chosen + 1] - starts[chosen])


def batches(keys: Ints) -> Iterator[Ints]:
    """The positions of each distinct key in turn."""
    if len(keys):
        order = np.argsort(keys, kind="stable")
        yield from np.split(order, np.flatnonzero(np.diff(keys[order])) + 1)


def found(ordered: Ints, wanted: Ints) -> Ints:
    """The position of each wanted value among the ascending ones, or -1."""
    if not len(ordered):
        return np.full(wanted.shape, -1)
    at = np.searchsorted(ordered, wanted)
    return np.where(ordered.take(at, mode="clip") == wanted, at, -1)


def ints(values: Iterable[int]) -> Ints:
    return np.fromiter(values, dtype=np.int64)


def joined(arrays: Iterable[Any]) -> Floats:
    """All their entries. For thousands of small arrays this is four times as quick as `np.concatenate`."""
    pieces = [(array if array.dtype is _FLOAT else array.astype(_FLOAT)).tobytes() for array in arrays]
    return np.frombuffer(bytearray().join(pieces))
