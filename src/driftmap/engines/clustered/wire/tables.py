"""Tables in whole numbers, so that they add exactly and in any order.

Lengths are in metres and angles in eighths of a turn, so that a whole turn is a whole number of steps. In
those units Λ is an integer, and η and the nominal values are integers over `STEPS`. Moving a row's nominal
value by Δ adds Λ Δ to η, which is again a whole number.
"""

from typing import NamedTuple

import numpy as np

from driftmap.gaussian.table import Row, Table
from driftmap.model.arrays import Bools, Floats, Ints
from driftmap.system.compiling import compiled

STEPS = 64
TURN = 8 * STEPS
ANGLE_UNIT_RAD = np.pi / 4
QUARTER = TURN // 4  # A row with η alone needs its nominal value only to tell where an angle wraps.
NO_INFORMATION = 63  # The coarseness of such a row.
_LENGTH, _ANGLE, _TORSION, _SEEN = map(int, Row)


class WholeTable(NamedTuple):
    """Like a `Table`, but a row is (a, kind, b, c, d) and names landmarks by their places in `landmarks`."""

    landmarks: Ints  # Ascending.
    rows: Ints  # In lexical order, which keeps the rows of neighbours together.
    nominal: Ints
    vector: Ints
    coarseness: Ints  # Λ[i, j] is a multiple of 2 ** (coarseness[i] + coarseness[j]).
    pairs: Ints  # Each row with information has its diagonal entry, though that be 0.
    information: Ints

    @classmethod
    def empty(cls) -> "WholeTable":
        none = np.empty(0, dtype=np.int64)
        return cls(none, none.reshape(0, 5), none, none, none, none.reshape(0, 2), none)

    def as_table(self) -> Table:
        return Table(*_in_si_units(*self))


def is_angle(kinds: Ints) -> Bools:
    return (kinds == _ANGLE) | (kinds == _TORSION)


@compiled
def named_landmarks(kind: int) -> int:
    """How many of a row's a, b, c and d are landmarks."""
    return 1 if kind == _SEEN else kind + 2


@compiled
def vector_coarseness(kind: int, coarseness: int) -> int:
    """A row's η is a multiple of 2 to this power. A pin's has a long lever."""
    return 1 if kind == _SEEN else min(coarseness, 3)


@compiled
def _in_si_units(
    landmarks: Ints, rows: Ints, nominal: Ints, vector: Ints, _: Ints, pairs: Ints, information: Ints
) -> tuple[Ints, Floats, Floats, Ints, Floats]:
    named, units = rows.copy(), np.ones(len(rows))
    for i in range(len(rows)):
        kind = rows[i, 1]
        named[i, 0], named[i, 1] = kind, rows[i, 0]
        for j in range(1, 1 + named_landmarks(kind)):
            named[i, j] = landmarks[named[i, j]]
        if kind == _ANGLE or kind == _TORSION:  # noqa: SIM109
            units[i] = ANGLE_UNIT_RAD
    entries = np.empty(len(pairs))
    for k in range(len(pairs)):
        entries[k] = information[k] / (units[pairs[k, 0]] * units[pairs[k, 1]])
    return named, nominal * units / STEPS, vector / (units * STEPS), pairs, entries


def added(*tables: WholeTable) -> WholeTable:
    """It also puts a single table's rows and entries in order, and joins those that repeat."""
    landmarks, rows, nominal, vector, coarseness, pairs, information = zip(*tables, strict=True)
    places, numbers = (np.cumsum([0, *map(len, column[:-1])]) for column in (landmarks, rows))
    bases = np.repeat(places, list(map(len, rows)))
    moved = [some + number for some, number in zip(pairs, numbers, strict=True)]
    joined = map(np.concatenate, (landmarks, rows, nominal, vector, coarseness, moved, information))
    return summed(bases, *joined)


def summed(*joined: Ints) -> WholeTable:
    """The sum of tables that lie end to end. The first array says where each row's own landmarks begin."""
    return WholeTable(*_added(*joined))


@compiled
def _added(
    bases: Ints,
    named: Ints,
    rows: Ints,
    nominal: Ints,
    vector: Ints,
    coarseness: Ints,
    pairs: Ints,
    information: Ints,
) -> tuple[Ints, Ints, Ints, Ints, Ints, Ints, Ints]:
    """A row keeps the nominal value that it first had with information, so any grouping gives the same."""
    landmarks = np.unique(named)
    place, rows = np.searchsorted(landmarks, named), rows.copy()
    for i in range(len(rows)):
        for j in range(1 + named_landmarks(rows[i, 1])):
            if j != 1:
                rows[i, j] = place[bases[i] + rows[i, j]]
    order = lexical_order(rows)
    new, kept, count = np.empty(len(rows), np.int64), np.empty(len(rows), np.int64), 0
    for n, i in enumerate(order):
        if not n or _compared(rows, order[n - 1], i):
            kept[count], count = i, count + 1
        elif coarseness[kept[count - 1]] == NO_INFORMATION and coarseness[i] != NO_INFORMATION:
            kept[count - 1] = i
        new[i] = count - 1
    kept = kept[:count]
    total, finest, moved = np.zeros(count, np.int64), coarseness[kept], np.empty(len(rows), np.int64)
    for i in range(len(rows)):
        total[new[i]] += vector[i]
        finest[new[i]], moved[i] = min(finest[new[i]], coarseness[i]), nominal[i] - nominal[kept[new[i]]]
        if _LENGTH < rows[i, 1] < _SEEN:
            moved[i] = (moved[i] + TURN // 2) % TURN - TURN // 2
    keys = np.empty((len(pairs), 2), np.int64)
    for k in range(len(pairs)):
        i, j = pairs[k, 0], pairs[k, 1]
        keys[k, 0], keys[k, 1] = min(new[i], new[j]), max(new[i], new[j])
        total[new[i]] += information[k] * moved[j]
        total[new[j]] += information[k] * moved[i] if i != j else 0
    order, entries, count = lexical_order(keys), np.zeros(len(pairs), np.int64), 0
    firsts = np.empty(len(pairs), np.int64)
    for n, k in enumerate(order):
        if not n or _compared(keys, order[n - 1], k):
            firsts[count], count = k, count + 1
        entries[count - 1] += information[k]
    return landmarks, rows[kept], nominal[kept], total, finest, keys[firsts[:count]], entries[:count]


@compiled
def _compared(rows: Ints, i: int, j: int) -> int:
    for column in range(rows.shape[1]):
        if rows[i, column] != rows[j, column]:
            return 1 if rows[i, column] > rows[j, column] else -1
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
        while at > starts[rows[i, 0]] and _compared(rows, order[at - 1], i) > 0:
            order[at], at = order[at - 1], at - 1
        order[at] = i
    return order
