"""Picks items from two arrays as if the second followed the first."""

from typing import Any, NamedTuple

import numpy as np

from driftmap.graph.tools import ragged
from driftmap.graph.tools.kernel import bare
from driftmap.model.arrays import Bools, Floats, Ints


class Splice(NamedTuple):
    source: Ints  # Where each item comes from. The second array's positions count on from the first's.

    @classmethod
    def merging(cls, kept: Bools, before: Ints) -> "Splice":
        """The first's items that are kept, with each of the second's before that position of the first."""
        firsts = np.flatnonzero(kept)
        return cls(np.insert(firsts, np.searchsorted(firsts, before), len(kept) + np.arange(len(before))))

    def destinations(self, count: int) -> Ints:
        """Where each of that many items goes, or -1."""
        found = np.full(count, -1)
        found[self.source] = np.arange(len(self.source))
        return found

    def listed(self, first: list[Any], second: list[Any]) -> list[Any]:
        """By slices, since each item that Python touches is a miss of the cache."""
        source, split, merged = self.source, len(first), []
        breaks = np.flatnonzero((np.diff(source, prepend=-2) != 1) | (source == split))
        for start, count in zip(
            source[breaks].tolist(), np.diff(breaks, append=len(source)).tolist(), strict=True
        ):
            merged += (
                first[start : start + count]
                if start < split
                else second[start - split : start - split + count]
            )
        return merged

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


def overwrite(target: Floats, starts: Ints, chosen: Ints, source: Floats) -> None:
    """target[ragged.runs(starts, chosen)] = source, without so large an index."""
    if len(source) != (starts[chosen + 1] - starts[chosen]).sum():
        raise ValueError("the new numbers don't match the runs that they are for")
    _overwrite(target, starts, np.ascontiguousarray(chosen), np.ascontiguousarray(source))


@bare
def _overwrite(target: Floats, starts: Ints, chosen: Ints, source: Floats) -> None:
    done = 0
    for at in chosen:
        run, rest = target[starts[at] : starts[at + 1]], source[done:]
        for i in range(len(run)):
            run[i] = rest[i]
        done += len(run)
