"""Keeps count of which measurements the live records cover."""

from collections import defaultdict
from collections.abc import Iterable

import numpy as np

from driftmap.model.arrays import Ints
from driftmap.model.beliefs import Evidence


class _Tally:
    """One robot's covered seqs, as the places where the count of covering records changes."""

    def __init__(self) -> None:
        self.changes: dict[int, int] = {}
        self.rejected: list[Ints] = []
        self._ranges: Ints | None = None

    def count(self, covered: Ints, sign: int) -> None:
        _count(self.changes, covered, sign)
        self._ranges = None

    def ranges(self, less: list[Ints]) -> Ints:
        if less:
            changes = dict(self.changes)
            _count(changes, np.concatenate(less), -1)
            return _ranges(changes)
        if self._ranges is None:
            self._ranges = _ranges(self.changes)
        return self._ranges

    def all_rejected(self) -> Ints:
        if len(self.rejected) != 1:
            self.rejected = [np.sort(np.concatenate([np.empty(0, dtype=np.int64), *self.rejected]))]
        return self.rejected[0]


def _count(changes: dict[int, int], covered: Ints, sign: int) -> None:
    for first, last in covered.tolist():
        for place, change in ((first, sign), (last + 1, -sign)):
            if total := changes.pop(place, 0) + change:
                changes[place] = total


def _ranges(changes: dict[int, int]) -> Ints:
    table = np.array(sorted(changes.items()), dtype=np.int64).reshape(-1, 2)
    inside = np.concatenate([[False], table[:, 1].cumsum() > 0])
    return table[inside[1:] != inside[:-1], 0].reshape(-1, 2) - [0, 1]


class Coverage:
    """Its memory follows the gaps in the evidence and the rejections, not the number of records."""

    def __init__(self) -> None:
        self._tallies: defaultdict[int, _Tally] = defaultdict(_Tally)

    def add(self, owner: int, covered: Ints, rejected: Ints) -> None:
        tally = self._tallies[owner]
        tally.count(covered, 1)
        if len(rejected):
            tally.rejected.append(rejected.copy())
            if len(tally.rejected) > 16:
                tally.all_rejected()

    def remove(self, owner: int, covered: Ints, rejected: Ints) -> None:
        tally = self._tallies[owner]
        tally.count(covered, -1)
        if len(rejected):
            held = tally.all_rejected()
            tally.rejected = [np.delete(held, np.searchsorted(held, rejected))]

    def evidence(self, unused: Iterable[tuple[int, Ints]], judged_out: Iterable[tuple[int, int]]) -> Evidence:
        """Less the `unused` ranges, and with the seqs that were `judged_out` among the rejected."""
        less = defaultdict(list)
        for owner, covered in unused:
            less[owner].append(covered)
        included, rejected = {}, [np.array(list(judged_out), dtype=np.int64).reshape(-1, 2)]
        for owner, tally in sorted(self._tallies.items()):
            ranges, seqs = tally.ranges(less[owner]), tally.all_rejected()
            if less[owner]:
                seqs = seqs[np.searchsorted((ranges + np.array([0, 1])).ravel(), seqs, side="right") % 2 == 1]
            if len(ranges):
                included[owner] = ranges
                rejected.append(np.column_stack([np.full(len(seqs), owner), seqs]))
        pairs = np.concatenate(rejected)
        return Evidence(included, pairs[np.lexsort(pairs.T[::-1])] if len(rejected[0]) else pairs)
