"""The second half of a body: both sides' tables, in whole steps. Each is its landmarks, rows and entries."""

from math import ldexp

import numpy as np

from driftmap.engines.clustered.wire.coder import (
    Coder,
    Context,
    begin,
    detail,
    flag,
    opened,
    stage,
    writes,
)
from driftmap.engines.clustered.wire.parts import MOST_BYTES, brief, packed, part_of, repacked
from driftmap.engines.clustered.wire.table_coding import (
    COARSENESS,
    DIAGONAL,
    FLAWS,
    NOMINAL,
    ROW_WIDTH,
    VECTOR,
    code_table,
)
from driftmap.engines.clustered.wire.tables import (
    NO_INFORMATION,
    compared,
    flaw_exponent,
    nominal_exponent,
    vector_exponent,
)
from driftmap.gaussian.table import FLAW_COLUMNS
from driftmap.model.arrays import Floats, Ints
from driftmap.system.compiling import compiled

TABLE_WIDTHS = (1, ROW_WIDTH, 3) * 2
NO_TABLES = packed([[]] * 6)
_SIDE = Context["SIDE"]
_MOST_EXPONENT = 256  # Far beyond what any measurement gives.
_POWERS = np.ldexp(1.0, np.arange(-_MOST_EXPONENT, _MOST_EXPONENT + 1))


@brief
def code_tables(mode: int, old: Ints, new: Ints, data: bytes) -> tuple[Coder, Ints]:
    """Returns the later ones. To read them, give `NO_TABLES` as the new."""
    parts = [part_of(old, n, TABLE_WIDTHS[n]) for n in range(len(TABLE_WIDTHS))]
    given = [part_of(new, n, TABLE_WIDTHS[n]) for n in range(len(TABLE_WIDTHS))]
    coder = opened(mode, len(data) + (MOST_BYTES * (len(old) + len(new)) if mode else 0))
    frame = 0
    while frame < len(data):
        frame = begin(coder, data, frame)
        for side in range(2):
            at = 3 * side
            if flag(coder, _SIDE + side, writes(coder) and _differs(parts, given, at)):
                parts[at], parts[at + 1], parts[at + 2] = code_table(
                    coder, parts[at], parts[at + 1], parts[at + 2], given[at], given[at + 1], given[at + 2]
                )
    return coder, repacked(parts)


@stage
def _differs(old: list[Ints], new: list[Ints], table: int) -> bool:
    for n in range(table, table + 3):
        if len(old[n]) != len(new[n]):
            return True
        for i in range(len(old[n])):
            if compared(old[n], i, new[n], i, TABLE_WIDTHS[n]):
                return True
    return False


@compiled
def counted(
    names: Ints,
    nominal: Floats,
    vector: Floats,
    coarseness: Ints,
    pairs: Ints,
    information: Floats,
    flaws: Floats,
) -> tuple[Ints, Ints]:
    """A table's rows and entries, in whole steps."""
    rows, entries, n = np.zeros((len(names), ROW_WIDTH), np.int64), np.empty((len(pairs), 3), np.int64), 0
    for i in range(len(names)):
        for j in range(COARSENESS):
            rows[i, j] = names[i, j]
        rows[i, COARSENESS] = coarseness[i]
        rows[i, NOMINAL] = round(ldexp(nominal[i], -nominal_exponent(names[i, 1], coarseness[i])))
        rows[i, VECTOR] = round(ldexp(vector[i], -vector_exponent(names[i, 1], coarseness[i])))
        for j in range(FLAW_COLUMNS * (coarseness[i] != NO_INFORMATION)):
            rows[i, FLAWS + j] = round(ldexp(flaws[i, j], -flaw_exponent(j, coarseness[i])))
    for k in range(len(pairs)):
        i, j = pairs[k, 0], pairs[k, 1]
        steps = round(ldexp(information[k], -coarseness[i] - coarseness[j]))
        if i == j:
            rows[i, DIAGONAL] = steps
        elif steps:
            entries[n, 0], entries[n, 1], entries[n, 2], n = i, j, steps, n + 1
    return rows, entries[:n]


@compiled
def uncounted(numbers: Ints, side: int) -> tuple[Ints, Ints, Floats, Floats, Ints, Ints, Floats, Floats]:
    """The fields of that side's `WholeTable`."""
    landmarks = numbers[numbers[3 * side] : numbers[3 * side + 1]].copy()
    rows, entries = part_of(numbers, 3 * side + 1, ROW_WIDTH), part_of(numbers, 3 * side + 2, 3)
    names, coarseness = np.empty((len(rows), COARSENESS), np.int64), np.empty(len(rows), np.int64)
    nominal, vector, size = np.empty(len(rows)), np.empty(len(rows)), len(entries)
    flaws = np.empty((len(rows), FLAW_COLUMNS))
    for i in range(len(rows)):
        for j in range(COARSENESS):
            names[i, j] = rows[i, j]
        coarseness[i], size = rows[i, COARSENESS], size + (rows[i, COARSENESS] != NO_INFORMATION)
        nominal[i] = _steps(rows[i, NOMINAL], nominal_exponent(rows[i, 1], coarseness[i]))
        vector[i] = _steps(rows[i, VECTOR], vector_exponent(rows[i, 1], coarseness[i]))
        for j in range(FLAW_COLUMNS):
            flaws[i, j] = _steps(rows[i, FLAWS + j], flaw_exponent(j, coarseness[i]))
    pairs, information, n, k = np.empty((size, 2), np.int64), np.empty(size), 0, 0
    for i in range(len(rows)):
        j, steps = i, rows[i, DIAGONAL]
        while coarseness[i] != NO_INFORMATION:
            pairs[n, 0], pairs[n, 1] = i, j
            information[n], n = _steps(steps, coarseness[i] + coarseness[j]), n + 1
            if k == len(entries) or entries[k, 0] != i:
                break
            j, steps, k = entries[k, 1], entries[k, 2], k + 1
    return landmarks, names, nominal, vector, coarseness, pairs[:n], information[:n], flaws


@detail
def _steps(count: int, exponent: int) -> float:
    """`ldexp`, without its call."""
    return float(count * _POWERS[min(max(exponent, -_MOST_EXPONENT), _MOST_EXPONENT) + _MOST_EXPONENT])
