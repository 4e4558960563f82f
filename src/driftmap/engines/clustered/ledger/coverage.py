"""Keeps count of which measurements the live records cover."""

from collections.abc import Iterable
from itertools import pairwise

import numpy as np

from driftmap.model.arrays import Ints
from driftmap.model.beliefs import Evidence
from driftmap.model.ranges import within

_FEWEST_TO_SUM = 8192
_PART_ROWS = 8  # What an array costs besides its rows.


class _Tally:
    """Counts by owner and seq. Changes pile up, and are summed when they would outweigh the rest."""

    def __init__(self) -> None:
        self._table = np.empty((3, 0), np.int64)
        self._changes: list[Ints] = []
        self._piled = 0

    def count(self, owners: Ints | int, seqs: Ints, sign: int) -> None:
        if len(seqs):
            self._changes.append(_rows(owners, seqs, sign))
            self._piled += len(seqs) + _PART_ROWS
            if self._piled > max(self._table.shape[1], _FEWEST_TO_SUM):
                self.table()

    def table(self) -> Ints:
        """Owners, seqs and counts, in order, without the counts of zero."""
        if self._changes:
            self._table, self._changes, self._piled = _summed([self._table, *self._changes]), [], 0
        return self._table


def _rows(owners: Ints | int, seqs: Ints, sign: int) -> Ints:
    rows = np.empty((3, len(seqs)), np.int64)
    rows[0], rows[1], rows[2] = owners, seqs, sign
    return rows


def _summed(tables: list[Ints]) -> Ints:
    table = np.concatenate(tables, axis=1)
    if not table.size:
        return table
    owners, seqs, _ = table
    span = int(seqs.max()) + 1
    # One key is several times as quick, above all where the rows are nearly in order.
    fits = (int(owners.max()) + 1) * span < 2**63
    order = np.argsort(owners * span + seqs, kind="stable") if fits else np.lexsort((seqs, owners))
    owners, seqs, counts = table.take(order, axis=1)
    heads = np.flatnonzero(np.append(True, (owners[1:] != owners[:-1]) | (seqs[1:] != seqs[:-1])))
    counts = np.add.reduceat(counts, heads)
    heads = heads[counts != 0]
    return np.array([owners[heads], seqs[heads], counts[counts != 0]])


class Coverage:
    """Its memory follows the gaps in the evidence and the rejections, not the number of records."""

    def __init__(self) -> None:
        self._steps = _Tally()  # Where the count of covering records changes.
        self._rejected = _Tally()

    def cover(self, owners: Ints | int, ranges: Ints, sign: int) -> None:
        """Counts those ranges in, or with -1 out."""
        self._steps.count(owners, ranges[:, 0], sign)
        self._steps.count(owners, ranges[:, 1] + 1, -sign)

    def reject(self, owners: Ints | int, seqs: Ints, sign: int) -> None:
        self._rejected.count(owners, seqs, sign)

    def evidence(self, unused: Iterable[tuple[int, Ints]], judged_out: Iterable[tuple[int, int]]) -> Evidence:
        """Less the `unused` ranges, and with the seqs that were `judged_out` among the rejected."""
        less, short = [], set()
        for owner, ranges in unused:
            less += [_rows(owner, ranges[:, 0], -1), _rows(owner, ranges[:, 1] + 1, 1)]
            short.add(owner)
        included = _ranges(_summed([self._steps.table(), *less]) if less else self._steps.table())
        pairs = self._rejected.table()[:2].T
        kept = np.ones(len(pairs), bool)
        for owner in short:
            own = slice(
                np.searchsorted(pairs[:, 0], owner), np.searchsorted(pairs[:, 0], owner, side="right")
            )
            kept[own] = within(included.get(owner, np.empty((0, 2), np.int64)), pairs[own, 1])
        out = np.array(list(judged_out), dtype=np.int64).reshape(-1, 2)
        tables = [_rows(part[:, 0], part[:, 1], 1) for part in (pairs[kept], out)]
        return Evidence(included, np.ascontiguousarray(_summed(tables)[:2].T))


def _ranges(steps: Ints) -> dict[int, Ints]:
    """Each owner's steps add up to nothing, so one running sum serves all."""
    inside = np.append(False, steps[2].cumsum() > 0)
    owners, seqs, _ = steps[:, inside[1:] != inside[:-1]]
    ranges, (owners, starts) = seqs.reshape(-1, 2) - [0, 1], np.unique(owners[::2], return_index=True)
    bounds = pairwise([*starts.tolist(), len(ranges)])
    return {owner: ranges[start:end] for owner, (start, end) in zip(owners.tolist(), bounds, strict=True)}
