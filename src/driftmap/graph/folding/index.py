"""Finds a knot's records by its pose or by its place.

A row of 16 bytes in memory points to the knot's card on the shelf, which has its pose and its records'
tickets. Rows are only ever scanned, for a whole batch at once: half a million take under a millisecond.
"""

from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from driftmap.graph.folding.shelf import Shelf, sizes_of
from driftmap.graph.tools.kernel import kernel
from driftmap.graph.tools.ragged import starts_of
from driftmap.model.arrays import Bools, Ints

# Where a knot is, if in no place. The factors of the first two kinds are in the graph. A tip is the end of a
# path with nothing else on it, which says nothing about the map.
OPEN, PINNED, TIP, GONE = -1, -2, -3, -4
_KEY_WORDS, _WORD_BYTES, _ROLE_BITS = 2, 8, 2
_SIEVE = 1 << 17
_MIXERS = np.array([0x9E3779B97F4A7C15, 0xC2B2AE3D27D4EB4F], dtype=np.uint64)


class Cards(NamedTuple):
    keys: Ints  # By knot: robot and pose.
    knots: Ints  # By entry, ascending.
    roles: Ints
    tickets: Ints

    def where(self, entries: Bools) -> "Cards":
        return Cards(self.keys, self.knots[entries], self.roles[entries], self.tickets[entries])

    @property
    def counts(self) -> Ints:
        return np.bincount(self.knots, minlength=len(self.keys))


class Index:
    def __init__(self, shelf: Shelf) -> None:
        self._shelf, self._count = shelf, 0
        self._prints, self.places = np.empty(0, np.int32), np.empty(0, np.int32)
        self._cards = np.empty(0, np.int64)

    def rows_of(self, keys: Ints) -> Ints:
        """The knots of those poses, and now and then another with the same fingerprint."""
        rows = _rows_with(self._prints[: self._count], _prints_of(keys))
        return rows[self.places[rows] != GONE]

    def rows_in(self, places: Ints) -> Ints:
        return _rows_with(self.places[: self._count], places)

    def read(self, rows: Ints) -> tuple[Ints, Cards]:
        """The rows in the order of their cards, and the cards."""
        rows = rows[np.argsort(self._cards[rows])]
        words = np.frombuffer(self._shelf.get(self._cards[rows]), dtype=np.int64)
        sizes = sizes_of(self._cards[rows]) // _WORD_BYTES
        heads = _heads(sizes)
        entries, knots = np.delete(words, heads.ravel()), np.repeat(np.arange(len(rows)), sizes - _KEY_WORDS)
        return rows, Cards(words[heads], knots, entries & (1 << _ROLE_BITS) - 1, entries >> _ROLE_BITS)

    def write(self, rows: Ints, cards: Cards, places: Ints) -> None:
        """A knot whose row is -1 gets a new one."""
        sizes = cards.counts + _KEY_WORDS
        words = np.empty(sizes.sum(), np.int64)
        words[_heads(sizes)] = cards.keys
        at = np.arange(len(cards.knots)) + _KEY_WORDS * (cards.knots + 1)
        words[at] = cards.tickets << _ROLE_BITS | cards.roles
        rows, new = rows.copy(), rows < 0
        rows[new] = self._more_rows(int(new.sum()))
        self._prints[rows], self.places[rows] = _prints_of(cards.keys), places
        self._cards[rows] = self._shelf.put(words.tobytes(), sizes * _WORD_BYTES)

    def _more_rows(self, count: int) -> Ints:
        self._count += count
        if self._count > len(self._cards):
            for column in self._prints, self.places, self._cards:
                column.resize(self._count + 8192, refcheck=False)  # In place: no view outlives a call.
        return np.arange(self._count - count, self._count)


def _heads(sizes: Ints) -> Ints:
    return starts_of(sizes)[:-1, None] + np.arange(_KEY_WORDS)


def _prints_of(keys: Ints) -> NDArray[np.int32]:
    return (keys.astype(np.uint64) @ _MIXERS >> np.uint64(33)).astype(np.int32)


def _rows_with(column: NDArray[np.int32], wanted: NDArray[np.integer]) -> Ints:
    return _scan(column, np.sort(wanted).astype(np.int32)) if len(wanted) else np.empty(0, np.int64)


@kernel
def _scan(column: NDArray[np.int32], wanted: NDArray[np.int32]) -> Ints:
    sieve, found, count = np.zeros(_SIEVE, np.bool_), np.empty(len(column), np.int64), 0
    for value in wanted:
        sieve[value & (_SIEVE - 1)] = True
    for row in range(len(column)):
        if sieve[column[row] & (_SIEVE - 1)]:
            low, high = 0, len(wanted) - 1
            while low < high:
                middle = (low + high) // 2
                low, high = (middle + 1, high) if wanted[middle] < column[row] else (low, middle)
            found[count] = row
            count += wanted[low] == column[row]
    return found[:count].copy()
