"""Which rigid bodies hold each landmark that several tables have, and which bodies are thereby one."""

from collections.abc import Sequence

import numpy as np

from driftmap.gaussian.kernel import inlined, kernel
from driftmap.model.arrays import Ints

# An entry is one body's hold on one landmark, and is in that landmark's list. A body is named by its first
# entry, which also has its parent among those that it is one with, and a count for `_add`.
_NEXT, _TABLE, _BODY, _PARENT, _COUNT, _WIDTH = range(6)


class Holders:
    def __init__(self, named: Sequence[Ints]) -> None:
        """For tables with those landmarks, none of whose bodies has been added."""
        ids = np.sort(np.concatenate([np.empty(0, dtype=np.int64), *named]))
        self._shared = ids[1:][ids[1:] == ids[:-1]]
        self._first, self._size = np.full(len(self._shared), -1), 0
        self._entries = np.empty((2 * len(self._shared), _WIDTH), dtype=np.int64)

    def add(self, table: int, tags: Ints, enough: int) -> None:
        """A body, which is one with any other that has enough of its landmarks."""
        if self._size + len(tags) > len(self._entries):
            self._entries = np.resize(self._entries, (2 * (self._size + len(tags)), _WIDTH))
        self._size = _add(self._shared, self._first, self._entries, self._size, table, tags, enough)

    def are_one_body(self, tags: Ints) -> bool:
        """Whether one body has a holder of each landmark."""
        return _are_one_body(self._shared, self._first, self._entries, tags)

    def tables_with(self, tags: Ints) -> set[int]:
        """Those that hold any of them."""
        found, at = set(), self._first[np.isin(self._shared, tags)]
        while len(at := at[at >= 0]):
            found.update(self._entries[at, _TABLE].tolist())
            at = self._entries[at, _NEXT]
        return found


@inlined
def _place(shared: Ints, tag: int) -> int:
    low, high = 0, len(shared)
    while low < high:
        middle = (low + high) >> 1
        low, high = (middle + 1, high) if shared[middle] < tag else (low, middle)
    return low if low < len(shared) and shared[low] == tag else -1


@inlined
def _root(entries: Ints, entry: int) -> int:
    body = entries[entry, _BODY]
    while entries[body, _PARENT] != body:
        entries[body, _PARENT] = entries[entries[body, _PARENT], _PARENT]
        body = entries[body, _PARENT]
    return int(body)


@kernel
def _add(shared: Ints, first: Ints, entries: Ints, size: int, table: int, tags: Ints, enough: int) -> int:
    own = size
    for tag in tags:
        place = _place(shared, tag)
        if place >= 0:
            entries[size, _NEXT], entries[size, _TABLE], entries[size, _BODY] = first[place], table, own
            entries[size, _PARENT], entries[size, _COUNT] = own, 0
            first[place], size = size, size + 1
    for step in 1, -1:  # The second round leaves the counts at 0 again.
        for entry in range(own, size):
            other = entries[entry, _NEXT]
            while other >= 0:
                entries[entries[other, _BODY], _COUNT] += step
                if entries[entries[other, _BODY], _COUNT] == enough:
                    entries[_root(entries, own), _PARENT] = _root(entries, other)
                other = entries[other, _NEXT]
    return size


@kernel
def _are_one_body(shared: Ints, first: Ints, entries: Ints, tags: Ints) -> bool:
    lists = np.empty(len(tags), np.int64)
    for n, tag in enumerate(tags):
        place = _place(shared, tag)
        if place < 0:
            return False
        lists[n] = first[place]
    tried = lists[0] if len(tags) else -1
    while tried >= 0:
        root, held = _root(entries, tried), 0
        for n in range(len(lists)):
            entry = lists[n]
            while entry >= 0 and _root(entries, entry) != root:
                entry = entries[entry, _NEXT]
            held += entry >= 0
        if held == len(tags):
            return True
        tried = entries[tried, _NEXT]
    return not len(tags)
