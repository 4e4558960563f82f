"""Measurements that say the same thing again, and so are one piece of evidence.

They are one robot's with equal ends, value and noise, whatever their times; equal surveys, whoever holds
them; and a closure that each of its two robots reports from its own end.
"""

import numpy as np

from driftmap.audit.tables import Kind, Table
from driftmap.geometry import GROUPS
from driftmap.geometry.group import times
from driftmap.model.arrays import Ints

# Two reports of one closure differ by rounding. Two measurements come this close once in a million times.
_ROUNDING_SIGMAS = 0.02
_MIXER = 0x2545F4914F6CDD1D


def originals(kind: Kind, table: Table) -> Ints:
    """For each row, the first row that says the same."""
    first = np.arange(len(table))
    if len(table) < 2:
        return first
    # Adding zero makes −0.0 the same as 0.0.
    rows = _shared((table.pose * _MIXER + table.target) * _MIXER + (table.value[:, 0] + 0.0).view(np.int64))
    if len(rows):
        some = table.where(rows)
        numbers = np.column_stack([some.value, some.root.reshape(len(some), -1)]) + 0.0
        ends = [some.target] if kind is Kind.SURVEY else [some.robot, some.pose, some.peer, some.target]
        content = np.column_stack([*ends, numbers.view(np.int64)])
        _, leaders, which = np.unique(content, axis=0, return_index=True, return_inverse=True)
        first[rows] = rows[leaders[which.ravel()]]
    if kind is not Kind.CLOSURE:
        return first
    distinct = np.flatnonzero(first == np.arange(len(table)))
    earlier, later = _told_from_both_ends(table.where(distinct))
    leader = np.arange(len(table))
    leader[distinct[later]] = distinct[earlier]
    return leader[first]


def once(kind: Kind, table: Table) -> Table:
    """The table without its repeats."""
    keep = originals(kind, table) == np.arange(len(table))
    return table if keep.all() else table.where(keep)


def _shared(keys: Ints) -> Ints:
    """The rows whose key is another's too."""
    ordered = np.sort(keys)
    return np.flatnonzero(np.isin(keys, ordered[1:][ordered[1:] == ordered[:-1]]))


def _told_from_both_ends(closures: Table) -> tuple[Ints, Ints]:
    """Pairs of rows, the earlier ones and the later, of which each is the other's inverse."""
    group = GROUPS[2 if closures.value.shape[1] == 3 else 3]
    ends = np.column_stack([closures.robot, closures.pose, closures.peer, closures.target])
    backwards = (ends[:, 0] > ends[:, 2]) | ((ends[:, 0] == ends[:, 2]) & (ends[:, 1] > ends[:, 3]))
    ends[backwards] = ends[backwards][:, [2, 3, 0, 1]]
    rows = _shared(((ends[:, 0] * _MIXER + ends[:, 1]) * _MIXER + ends[:, 2]) * _MIXER + ends[:, 3])
    value = np.where(backwards[rows, None], group.inverse(closures.value[rows]), closures.value[rows])
    order = np.lexsort([value[:, : group.dim].sum(axis=1), *ends[rows].T])
    rows, value = rows[order], value[order]
    a, b = rows[:-1], rows[1:]
    gaps = np.linalg.norm(times(closures.root[a], group.difference(value[:-1], value[1:])), axis=1)
    same = (ends[a] == ends[b]).all(axis=1) & (backwards[a] != backwards[b]) & (gaps < _ROUNDING_SIGMAS)
    return np.minimum(a, b)[same], np.maximum(a, b)[same]
