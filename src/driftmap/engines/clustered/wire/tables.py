"""Tables whose numbers are whole steps of powers of two, so that they can be sent, and how tables add.

Lengths are in metres and angles in radians. Moving a row's nominal value by Δ takes Λ Δ off η.
"""

from typing import NamedTuple

import numpy as np

from driftmap.gaussian.table import FLAW_COLUMNS, Row, Table
from driftmap.model.arrays import Bools, Floats, Ints
from driftmap.system.compiling import compiled, compiled_for

NO_INFORMATION = 2**10  # The coarseness of a row with η alone.
_LENGTH, _ANGLE, _TORSION, _SEEN = map(int, Row)


class WholeTable(NamedTuple):
    """Like a `Table`, but a row is (a, kind, b, c, d) and names landmarks by their places in `landmarks`."""

    landmarks: Ints  # Ascending.
    rows: Ints  # In lexical order, which keeps the rows of neighbours together.
    nominal: Floats
    vector: Floats
    coarseness: Ints  # Λ[i, j] is a multiple of 2 ** (coarseness[i] + coarseness[j]).
    pairs: Ints  # Each row with information has its diagonal entry.
    information: Floats
    flaws: Floats  # Only rows with information have any.

    @classmethod
    def empty(cls) -> "WholeTable":
        none, nothing = np.empty(0, dtype=np.int64), np.empty(0)
        return cls(
            none,
            none.reshape(0, 5),
            nothing,
            nothing,
            none,
            none.reshape(0, 2),
            nothing,
            np.empty((0, FLAW_COLUMNS)),
        )

    def times(self, factor: float) -> "WholeTable":
        return self._replace(
            vector=factor * self.vector, information=factor * self.information, flaws=factor * self.flaws
        )

    def as_table(self) -> Table:
        return Table(
            _named(self.landmarks, self.rows),
            self.nominal,
            self.vector,
            self.pairs,
            self.information,
            self.flaws,
        )


def is_angle(kinds: Ints) -> Bools:
    return (kinds == _ANGLE) | (kinds == _TORSION)


@compiled_for("i8(i8)", _nrt=False)
def named_landmarks(kind: int) -> int:
    """How many of a row's a, b, c and d are landmarks."""
    return 1 if kind == _SEEN else kind + 2


@compiled_for("i8(i8, i8)", _nrt=False)
def nominal_exponent(kind: int, coarseness: int) -> int:
    """Of its steps: about one pass's sigma. A row with η alone needs only to tell where an angle wraps."""
    return 1 if coarseness == NO_INFORMATION else -8 if kind == _LENGTH else -9


@compiled_for("i8(i8, i8)", _nrt=False)
def vector_exponent(kind: int, coarseness: int) -> int:
    """Of the steps of a row's η. A pin's has a long lever, and an error in a length has none."""
    if coarseness == NO_INFORMATION:
        return -5 if kind == _SEEN else -2
    return coarseness - (4 if kind == _LENGTH else 5)


@compiled_for("i8(i8, i8)", _nrt=False)
def flaw_exponent(column: int, coarseness: int) -> int:
    """Of the steps of a row's flaws: at most an eighth of η's sigma, and of its variance."""
    return 2 * coarseness + 5 if column else coarseness + 1


@compiled
def _named(landmarks: Ints, rows: Ints) -> Ints:
    named = rows.copy()
    for i in range(len(rows)):
        named[i, 0], named[i, 1] = rows[i, 1], rows[i, 0]
        for j in range(1, 1 + named_landmarks(rows[i, 1])):
            named[i, j] = landmarks[named[i, j]]
    return named


def added(*tables: WholeTable) -> WholeTable:
    """It also puts a single table's rows and entries in order, and joins those that repeat."""
    landmarks, rows, nominal, vector, coarseness, pairs, information, flaws = zip(*tables, strict=True)
    places, numbers = (np.cumsum([0, *map(len, column[:-1])]) for column in (landmarks, rows))
    bases = np.repeat(places, list(map(len, rows)))
    moved = [some + number for some, number in zip(pairs, numbers, strict=True)]
    joined = map(np.concatenate, (landmarks, rows, nominal, vector, coarseness, moved, information, flaws))
    return WholeTable(*_added(bases, *joined))


@compiled
def _added(
    bases: Ints,
    named: Ints,
    rows: Ints,
    nominal: Floats,
    vector: Floats,
    coarseness: Ints,
    pairs: Ints,
    information: Floats,
    flaws: Floats,
) -> tuple[Ints, Ints, Floats, Floats, Ints, Ints, Floats, Floats]:
    """A row keeps its first nominal value, unless a later table knows it far better."""
    landmarks = np.unique(named)
    place, rows, strength = np.searchsorted(landmarks, named), rows.copy(), np.zeros(len(rows))
    for i in range(len(rows)):
        for j in range(1 + named_landmarks(rows[i, 1])):
            if j != 1:
                rows[i, j] = place[bases[i] + rows[i, j]]
    for k in range(len(pairs)):
        strength[pairs[k, 0]] += information[k] if pairs[k, 0] == pairs[k, 1] else 0.0
    order = lexical_order(rows)
    new, kept, count = np.empty(len(rows), np.int64), np.empty(len(rows), np.int64), 0
    for n, i in enumerate(order):
        if not n or compared(rows, order[n - 1], rows, i, 5):
            kept[count], count = i, count + 1
        elif strength[i] > 4 * strength[kept[count - 1]]:
            kept[count - 1] = i
        new[i] = count - 1
    kept = kept[:count]
    total, finest, moved = np.zeros(count), coarseness[kept], np.empty(len(rows))
    all_flaws = np.zeros((count, FLAW_COLUMNS))
    for i in range(len(rows)):
        total[new[i]] += vector[i]
        for j in range(FLAW_COLUMNS):
            all_flaws[new[i], j] += flaws[i, j]
        finest[new[i]], moved[i] = min(finest[new[i]], coarseness[i]), nominal[i] - nominal[kept[new[i]]]
        if _LENGTH < rows[i, 1] < _SEEN:
            moved[i] -= 2 * np.pi * np.rint(moved[i] / (2 * np.pi))
    keys = np.empty((len(pairs), 2), np.int64)
    for k in range(len(pairs)):
        i, j = pairs[k, 0], pairs[k, 1]
        keys[k, 0], keys[k, 1] = min(new[i], new[j]), max(new[i], new[j])
        total[new[i]] += information[k] * moved[j]
        total[new[j]] += information[k] * moved[i] if i != j else 0.0
    order, entries, count = lexical_order(keys), np.zeros(len(pairs)), 0
    firsts = np.empty(len(pairs), np.int64)
    for n, k in enumerate(order):
        if not n or compared(keys, order[n - 1], keys, k, 2):
            firsts[count], count = k, count + 1
        entries[count - 1] += information[k]
    return (
        landmarks,
        rows[kept],
        nominal[kept],
        total,
        finest,
        keys[firsts[:count]],
        entries[:count],
        all_flaws,
    )


@compiled_for("i8(i8[:, ::1], i8, i8[:, ::1], i8, i8)", _nrt=False)
def compared(rows: Ints, i: int, others: Ints, j: int, columns: int) -> int:
    for column in range(columns):
        if rows[i, column] != others[j, column]:
            return 1 if rows[i, column] > others[j, column] else -1
    return 0


@compiled
def lexical_order(rows: Ints) -> Ints:
    """A stable order of rows whose first numbers are small, and are shared by few."""
    order = np.empty(len(rows), np.int64)
    if not len(rows):
        return order
    ends = np.zeros(rows[:, 0].max() + 2, np.int64)
    for i in range(len(rows)):
        ends[rows[i, 0] + 1] += 1
    ends = np.cumsum(ends)
    starts = ends.copy()
    for i in range(len(rows)):
        at = ends[rows[i, 0]]
        ends[rows[i, 0]] += 1
        while at > starts[rows[i, 0]] and compared(rows, order[at - 1], rows, i, rows.shape[1]) > 0:
            order[at], at = order[at - 1], at - 1
        order[at] = i
    return order
