"""Picks items from two arrays as if the second followed the first."""

from typing import NamedTuple

import numpy as np

from driftmap.graph import ragged
from driftmap.graph.kernel import bare
from driftmap.model.arrays import Floats, Ints


class Splice(NamedTuple):
    source: Ints  # Where each item comes from. The second array's positions count on from the first's.

    def items(self, first: np.ndarray, second: np.ndarray) -> np.ndarray:
        return np.concatenate([first, second]).take(self.source, axis=0)

    def within(self, first_starts: Ints, second_starts: Ints) -> "Splice":
        """Where each item is a run: the splice of their members."""
        starts = np.concatenate([first_starts[:-1], first_starts[-1] + second_starts])
        return Splice(ragged.runs(starts, self.source))

    def runs(self, first_starts: Ints, first: Floats, second_starts: Ints, second: Floats) -> Floats:
        """As `within` and then `items`, with no temporary arrays of that size."""
        out = np.empty(self.items(np.diff(first_starts), np.diff(second_starts)).sum())
        _copy_runs(self.source, first_starts, first, second_starts, second, out)
        return out


@bare
def _copy_runs(
    source: Ints, first_starts: Ints, first: Floats, second_starts: Ints, second: Floats, out: Floats
) -> None:
    split, filled = len(first_starts) - 1, 0
    for at in source:
        if at < split:
            run = first[first_starts[at] : first_starts[at + 1]]
        else:
            run = second[second_starts[at - split] : second_starts[at - split + 1]]
        room = out[filled:]
        for i in range(len(run)):
            room[i] = run[i]
        filled += len(run)
