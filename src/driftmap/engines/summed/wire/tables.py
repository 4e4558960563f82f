"""Tables in whole numbers, so that they add exactly and in any order, and their columns on the wire.

Lengths are in metres and angles in eighths of a turn, so that a whole turn is a whole number of steps. In
those units Λ is an integer, and η and the nominal values are integers over `STEPS`. Moving a row's nominal
value by Δ adds Λ Δ to η, which is again a whole number.
"""

from typing import NamedTuple

import numpy as np

from driftmap.gaussian.table import Row, Table
from driftmap.model.arrays import Floats, Ints
from driftmap.system.compiling import compiled

STEPS = 64
TURN = 8 * STEPS
ANGLE_UNIT_RAD = np.pi / 4
QUARTER = TURN // 4  # A row with η alone needs its nominal value only to tell where an angle wraps.
NO_INFORMATION = 63  # The coarseness of such a row.
COLUMNS = 14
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


@compiled
def named_landmarks(kind: int) -> int:
    """How many of a row's a, b, c and d are landmarks."""
    return 1 if kind == _SEEN else kind + 2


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


def columns_of(table: WholeTable) -> list[Ints]:
    values, counts = _columns(*table)
    return [column[:count] for column, count in zip(values, counts.tolist(), strict=True)]


_FIRST, _GAPS, _KINDS, _OTHERS, _POSES, _COARSE, _LENGTHS, _ANGLES = range(8)
_VECTOR, _PULLS, _DIAGONAL, _RUNS, _NEAR, _FAR = range(8, COLUMNS)


@compiled
def _columns(
    landmarks: Ints, rows: Ints, nominal: Ints, vector: Ints, coarseness: Ints, pairs: Ints, information: Ints
) -> tuple[Ints, Ints]:
    out = np.empty((COLUMNS, 5 * len(rows) + 2 * len(pairs) + len(landmarks)), dtype=np.int64)
    counts = np.zeros(COLUMNS, dtype=np.int64)

    def put(column: int, value: int) -> None:
        out[column, counts[column]] = value
        counts[column] += 1

    for i in range(len(landmarks)):
        put(_GAPS if i else _FIRST, landmarks[i] - landmarks[i - 1] - 1 if i else landmarks[0])
    k = before = 0
    for i in range(len(rows)):
        a, kind, informed = rows[i, 0], rows[i, 1], coarseness[i] != NO_INFORMATION
        put(_KINDS, a - before)
        put(_KINDS, kind)
        before = a
        for j in range(2, 5 if kind == _SEEN else 1 + named_landmarks(kind)):
            put(_POSES if kind == _SEEN else _OTHERS, rows[i, j] - (0 if kind == _SEEN else a))
        put(_COARSE, coarseness[i] + 1 if informed else 0)
        if not informed:
            put(_PULLS, vector[i])
            if kind == _ANGLE or kind == _TORSION:  # noqa: SIM109
                put(_KINDS, nominal[i] // QUARTER)
            continue
        put(_LENGTHS if kind == _LENGTH else _ANGLES, nominal[i])
        put(_VECTOR, vector[i])
        put(_DIAGONAL, information[k] >> 2 * coarseness[i])
        stop = k + 1
        while stop < len(pairs) and pairs[stop, 0] == i:
            stop += 1
        # The row's entries go as runs of adjacent columns: how many runs, and each one's gap and length.
        runs_at, last = counts[_RUNS], i
        put(_RUNS, 0)
        for entry in range(k + 1, stop):
            j = pairs[entry, 1]
            if j > last + 1 or entry == k + 1:
                out[_RUNS, runs_at] += 1
                put(_RUNS, j - last - 1)
                put(_RUNS, -1)
            out[_RUNS, counts[_RUNS] - 1] += 1
            put(_NEAR if rows[j, 0] <= a + 1 else _FAR, information[entry] >> coarseness[i] + coarseness[j])
            last = j
        k = stop
    return out, counts


def table_in(values: Ints, starts: Ints, first_columns: Ints) -> WholeTable:
    """The sum of the tables whose columns begin at those numbers, among unpacked ones."""
    return WholeTable(*_added(*_read(values, starts, first_columns)))


def added(*tables: WholeTable) -> WholeTable:
    """It also puts a single table's rows and entries in order, and joins those that repeat."""
    landmarks, rows, nominal, vector, coarseness, pairs, information = zip(*tables, strict=True)
    places, numbers = (np.cumsum([0, *map(len, column[:-1])]) for column in (landmarks, rows))
    bases = np.repeat(places, list(map(len, rows)))
    moved = [some + number for some, number in zip(pairs, numbers, strict=True)]
    joined = map(np.concatenate, (landmarks, rows, nominal, vector, coarseness, moved, information))
    return WholeTable(*_added(bases, *joined))


@compiled
def _read(values: Ints, starts: Ints, firsts: Ints) -> tuple[Ints, Ints, Ints, Ints, Ints, Ints, Ints, Ints]:
    """The tables end to end. `bases` says where each row's own table's landmarks begin."""
    sizes = np.zeros(COLUMNS, dtype=np.int64)
    for first in firsts:
        sizes += np.diff(starts[first : first + COLUMNS + 1])
    count, entries = sizes[_COARSE], sizes[_DIAGONAL] + sizes[_NEAR] + sizes[_FAR]
    landmarks, rows = np.empty(sizes[_FIRST] + sizes[_GAPS], np.int64), np.zeros((count, 5), np.int64)
    bases, nominal = np.empty(count, np.int64), np.zeros(count, np.int64)
    vector, coarseness = np.empty(count, np.int64), np.empty(count, np.int64)
    pairs, information = np.empty((entries, 2), np.int64), np.empty(entries, np.int64)
    at, base, top, k = np.empty(COLUMNS, np.int64), 0, 0, 0

    def take(column: int) -> int:
        at[column] += 1
        return values[at[column] - 1]

    for first in firsts:
        at[:] = starts[first : first + COLUMNS]
        held, height, a = at[_KINDS] - at[_FIRST], at[_LENGTHS] - at[_COARSE], 0
        for i in range(base, base + held):
            landmarks[i] = landmarks[i - 1] + 1 + take(_GAPS) if i > base else take(_FIRST)
        for i in range(top, top + height):
            a += take(_KINDS)
            kind = take(_KINDS)
            bases[i], rows[i, 0], rows[i, 1] = base, a, kind
            for j in range(2, 5 if kind == _SEEN else 1 + named_landmarks(kind)):
                rows[i, j] = take(_POSES) if kind == _SEEN else a + take(_OTHERS)
            coarseness[i] = take(_COARSE) - 1
            if coarseness[i] >= 0:
                nominal[i], vector[i] = take(_LENGTHS if kind == _LENGTH else _ANGLES), take(_VECTOR)
                continue
            coarseness[i], vector[i] = NO_INFORMATION, take(_PULLS)
            if kind == _ANGLE or kind == _TORSION:  # noqa: SIM109
                nominal[i] = take(_KINDS) * QUARTER
        for i in range(top, top + height):
            if coarseness[i] == NO_INFORMATION:
                continue
            pairs[k, 0], pairs[k, 1], information[k] = i, i, take(_DIAGONAL) << 2 * coarseness[i]
            j, k = i, k + 1
            for _ in range(take(_RUNS)):
                j += take(_RUNS)
                for _ in range(take(_RUNS) + 1):
                    j += 1
                    entry = take(_NEAR if rows[j, 0] <= rows[i, 0] + 1 else _FAR)
                    pairs[k, 0], pairs[k, 1], information[k] = i, j, entry << coarseness[i] + coarseness[j]
                    k += 1
        base, top = base + held, top + height
    return bases, landmarks, rows, nominal, vector, coarseness, pairs, information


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
        if rows[i, 1] != _LENGTH:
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
