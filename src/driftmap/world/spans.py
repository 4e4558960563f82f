"""Runs of consecutive integers, expanded without a loop."""

import numpy as np

from driftmap.model.arrays import Ints


def expanded(starts: Ints, stops: Ints) -> tuple[Ints, Ints]:
    """Every `(i, j)` with `starts[i] <= j < stops[i]`, in order, as two columns."""
    counts = np.maximum(stops - starts, 0)
    rows = np.repeat(np.arange(len(counts)), counts)
    return rows, np.arange(len(rows)) + (starts - (np.cumsum(counts) - counts))[rows]
