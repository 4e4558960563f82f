"""A table as columns of small numbers.

Along a tunnel each landmark's rows look like the last one's, so a row's name and coarseness go as their
difference from the last row of its sort: its kind, with or without information. Its entries of Λ go as runs
of adjacent rows with information.
"""

import numpy as np

from driftmap.engines.clustered.wire import tables
from driftmap.engines.clustered.wire.tables import (
    NO_INFORMATION,
    QUARTER,
    WholeTable,
    named_landmarks,
    vector_coarseness,
)
from driftmap.gaussian.table import Row
from driftmap.model.arrays import Ints
from driftmap.system.compiling import compiled

COLUMNS = 13
FIRST_ID, ID_GAPS, _NAMES, _RUNS, _COARSE, _LENGTHS, _ANGLES, _VECTOR = range(8)
_PULLS, _DIAGONAL, _SPANS, _NEAR, _FAR = range(8, COLUMNS)
_LENGTH, _ANGLE, _TORSION, _SEEN = map(int, Row)
_SORTS = 8


def columns_of(table: WholeTable) -> list[Ints]:
    values, counts = _columns(*table)
    return [column[:count] for column, count in zip(values, counts.tolist(), strict=True)]


def table_in(values: Ints, starts: Ints, first_columns: Ints) -> WholeTable:
    """The sum of the tables whose columns begin at those numbers, among unpacked ones."""
    return tables.summed(*_read(values, starts, first_columns))


@compiled
def _expected() -> Ints:
    """By sort: the step to the next row, then b, c and d, and the coarseness. A zigzag of tags has these."""
    last = np.zeros((_SORTS, 5), dtype=np.int64)
    for sort in range(_SORTS):
        kind = sort // 2
        last[sort, 0], last[sort, 4] = (2, 6, 4, 0)[kind], 3
        last[sort, 1], last[sort, 2], last[sort, 3] = (1, -1, 1, 0)[kind], (0, 1, -1, 0)[kind], 2
    return last


@compiled
def _fields(kind: int) -> int:
    """How many of b, c and d a row has."""
    return 3 if kind == _SEEN else named_landmarks(kind) - 1


@compiled
def _columns(
    landmarks: Ints, rows: Ints, nominal: Ints, vector: Ints, coarseness: Ints, pairs: Ints, information: Ints
) -> tuple[Ints, Ints]:
    out = np.empty((COLUMNS, 6 * len(rows) + len(pairs) + len(landmarks)), dtype=np.int64)
    counts, last = np.zeros(COLUMNS, dtype=np.int64), _expected()

    def put(column: int, value: int) -> None:
        out[column, counts[column]] = value
        counts[column] += 1

    for i in range(len(landmarks)):
        put(ID_GAPS if i else FIRST_ID, landmarks[i] - landmarks[i - 1] - 1 if i else landmarks[0])
    place, k, before = np.cumsum(coarseness != NO_INFORMATION), 0, 0
    for i in range(len(rows)):
        a, kind, informed = rows[i, 0], rows[i, 1], coarseness[i] != NO_INFORMATION
        sort = 2 * kind + (0 if informed else 1)
        step = _SORTS * a + sort - before
        put(_NAMES, step - last[before % _SORTS, 0] if i else step)
        last[before % _SORTS, 0], before = step if i else last[0, 0], before + step
        for j in range(1, 1 + _fields(kind)):
            field = rows[i, j + 1] - (0 if kind == _SEEN else a)
            put(_NAMES, field - last[sort, j])
            last[sort, j] = field
        put(_VECTOR if informed else _PULLS, vector[i] >> vector_coarseness(kind, coarseness[i]))
        if not informed:
            if _LENGTH < kind < _SEEN:
                put(_SPANS, nominal[i] // QUARTER % 4)
            continue
        put(_COARSE, coarseness[i] - last[sort, 4])
        last[sort, 4] = coarseness[i]
        put(_LENGTHS if kind == _LENGTH else _ANGLES, nominal[i])
        put(_DIAGONAL, information[k] >> 2 * coarseness[i])
        # The first run starts beside the diagonal, and may be empty. Each says how far off the next one is.
        end, k = place[i], k + 1
        put(_SPANS, 0)
        while k < len(pairs) and pairs[k, 0] == i:
            j = pairs[k, 1]
            if place[j] > end + 1:
                put(_RUNS, place[j] - end - 1)
                put(_SPANS, 0)
            out[_SPANS, counts[_SPANS] - 1] += 1
            put(_NEAR if rows[j, 0] <= a + 1 else _FAR, information[k] >> coarseness[i] + coarseness[j])
            end, k = place[j], k + 1
        put(_RUNS, 0)
    return out, counts


@compiled
def _read(values: Ints, starts: Ints, firsts: Ints) -> tuple[Ints, Ints, Ints, Ints, Ints, Ints, Ints, Ints]:
    """The tables end to end. `bases` says where each row's own table's landmarks begin."""
    sizes = np.zeros(COLUMNS, dtype=np.int64)
    for first in firsts:
        sizes += np.diff(starts[first : first + COLUMNS + 1])
    count, entries = sizes[_VECTOR] + sizes[_PULLS], sizes[_DIAGONAL] + sizes[_NEAR] + sizes[_FAR]
    landmarks, rows = np.empty(sizes[FIRST_ID] + sizes[ID_GAPS], np.int64), np.zeros((count, 5), np.int64)
    bases, nominal = np.empty(count, np.int64), np.zeros(count, np.int64)
    vector, coarseness = np.empty(count, np.int64), np.full(count, NO_INFORMATION)
    pairs, information = np.empty((entries, 2), np.int64), np.empty(entries, np.int64)
    at, base, top, k = np.empty(COLUMNS, np.int64), 0, 0, 0

    def take(column: int) -> int:
        at[column] += 1
        return values[at[column] - 1]

    for first in firsts:
        at[:] = starts[first : first + COLUMNS]
        held = at[_NAMES] - at[FIRST_ID]
        height, before, last = at[_DIAGONAL] - at[_VECTOR], 0, _expected()
        for i in range(base, base + held):
            landmarks[i] = landmarks[i - 1] + 1 + take(ID_GAPS) if i > base else take(FIRST_ID)
        for i in range(top, top + height):
            step = take(_NAMES) + (last[before % _SORTS, 0] if i > top else 0)
            last[before % _SORTS, 0], before = step if i > top else last[0, 0], before + step
            a, sort = before // _SORTS, before % _SORTS
            bases[i], rows[i, 0], rows[i, 1] = base, a, sort // 2
            for j in range(1, 1 + _fields(sort // 2)):
                last[sort, j] += take(_NAMES)
                rows[i, j + 1] = last[sort, j] + (0 if sort // 2 == _SEEN else a)
            if not sort % 2:
                last[sort, 4] += take(_COARSE)
                coarseness[i] = last[sort, 4]
        for i in range(top, top + height):
            kind, informed = rows[i, 1], coarseness[i] != NO_INFORMATION
            vector[i] = take(_VECTOR if informed else _PULLS) << vector_coarseness(kind, coarseness[i])
            if not informed:
                nominal[i] = take(_SPANS) * QUARTER if _LENGTH < kind < _SEEN else 0
                continue
            nominal[i] = take(_LENGTHS if kind == _LENGTH else _ANGLES)
            pairs[k, 0], pairs[k, 1], information[k] = i, i, take(_DIAGONAL) << 2 * coarseness[i]
            j, k, skipped = i, k + 1, 0
            while True:
                for n in range(skipped + take(_SPANS)):
                    j += 1
                    while coarseness[j] == NO_INFORMATION:
                        j += 1
                    if n >= skipped:
                        entry = take(_NEAR if rows[j, 0] <= rows[i, 0] + 1 else _FAR)
                        information[k] = entry << coarseness[i] + coarseness[j]
                        pairs[k, 0], pairs[k, 1], k = i, j, k + 1
                skipped = take(_RUNS)
                if not skipped:
                    break
        base, top = base + held, top + height
    return bases, landmarks, rows, nominal, vector, coarseness, pairs, information
