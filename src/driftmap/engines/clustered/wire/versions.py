"""A version of a sum as one array of whole numbers, and the coding of one version against another.

The array begins with where each of its parts starts. First come those that the next body is coded against:
the head, the absorbed sums, the recent ranges, and each side's landmarks, rows and entries. They follow the
size of the place. Accounts follow the length of the shift, so the last parts are only what each side's has
*gained*. A body has the same order, and a reader that needs no account stops early.
"""

from math import ldexp

import numpy as np

from driftmap.engines.clustered.wire import account_coding as accounts
from driftmap.engines.clustered.wire.account_coding import (
    COPIES,
    FIT,
    RANGES,
    TICKS,
    code_beside,
    code_ranges,
    united,
)
from driftmap.engines.clustered.wire.coder import (
    Coder,
    Context,
    count,
    fill,
    flag,
    number,
    stage,
    writes,
)
from driftmap.engines.clustered.wire.table_coding import (
    COARSENESS,
    DIAGONAL,
    NOMINAL,
    ROW_WIDTH,
    VECTOR,
    code_table,
)
from driftmap.engines.clustered.wire.tables import NO_INFORMATION, compared, nominal_exponent, vector_exponent
from driftmap.model.arrays import Floats, Ints
from driftmap.system.compiling import compiled

HEAD, ABSORBED, _RECENT, TABLES = range(4)
ACCOUNT_PARTS = FIT + 1
TABLE_PARTS = 3
GAINS = TABLES + 2 * TABLE_PARTS
WIDTHS = (4, 1, 3, *(1, ROW_WIDTH, 3) * 2, *(3, 3, 3, 3, 3, 2) * 2)  # The head ends with the newest tick.
_PARTS = len(WIDTHS)
NO_GAINS, OWN_GAINS, ALL_GAINS = range(3)  # What a reader keeps: the body's, or also those before.
_HEAD, _NAME, _SIDE = (Context[name] for name in ("HEAD", "NAME", "SIDE"))


def packed(parts: list[Ints]) -> Ints:
    return np.concatenate([np.cumsum([_PARTS + 1, *map(len, parts)]), *parts])


NOTHING = packed([np.array(part, np.int64) for part in ([2, -1, 0, 0], *[[]] * 8, *(*[[]] * 5, [0, 0]) * 2)])


@stage
def _part(numbers: Ints, n: int) -> Ints:
    return numbers[numbers[n] : numbers[n + 1]].reshape(-1, WIDTHS[n])


@compiled
def code(coder: Coder, old: Ints, new: Ints, keep: int) -> Ints:
    """Returns the later version. To read it, give `NOTHING` as the new one."""
    parts, given = [_part(old, n) for n in range(_PARTS)], [_part(new, n) for n in range(_PARTS)]
    parts[HEAD], parts[ABSORBED] = _code_head(coder, parts[HEAD], parts[ABSORBED], given)
    recent = parts[_RECENT]
    newer, older = accounts.parted(recent, given[GAINS + RANGES])
    gained = code_ranges(coder, recent, newer, False)
    parts[_RECENT] = accounts.recent_of(united(recent, gained, False))
    for side, at in enumerate(range(TABLES, GAINS, TABLE_PARTS)):
        if flag(coder, _SIDE + side, writes(coder) and _differs(parts, given, at)):
            parts[at], parts[at + 1], parts[at + 2] = code_table(
                coder, parts[at], parts[at + 1], parts[at + 2], given[at], given[at + 1], given[at + 2]
            )
    if keep != NO_GAINS:
        gained = united(gained, code_ranges(coder, recent[:0], older, True), False)
        _code_gains(coder, parts, given, gained, keep == ALL_GAINS)
    size = _PARTS + 1
    for each in parts:
        size += each.size
    out, size = np.empty(size, np.int64), _PARTS + 1
    for n, each in enumerate(parts):
        out[n], size = size, size + each.size
        fill(out[out[n] : size], each.reshape(each.size))
    out[_PARTS] = size
    return out


@stage
def _differs(old: list[Ints], new: list[Ints], table: int) -> bool:
    for n in range(table, table + TABLE_PARTS):
        if len(old[n]) != len(new[n]):
            return True
        for i in range(len(old[n])):
            if compared(old[n], i, new[n], i, WIDTHS[n]):
                return True
    return False


@stage
def _code_head(coder: Coder, old: Ints, absorbed: Ints, given: list[Ints]) -> tuple[Ints, Ints]:
    head, new, names = old.copy(), given[HEAD], given[ABSORBED]
    ticks = given[GAINS + TICKS], given[GAINS + ACCOUNT_PARTS + TICKS]
    head[0, 3] = accounts.code_newest(coder, old[0, 3], *ticks)
    is_handed_on = new[0, 1] != old[0, 1] or new[0, 2] != old[0, 2]
    if not flag(coder, _HEAD, is_handed_on or new[0, 0] != old[0, 0] or len(names) > len(absorbed)):
        return head, absorbed
    head[0, 0] = 3 if flag(coder, _HEAD + 1, new[0, 0] == 3) else 2
    if flag(coder, _HEAD + 2, is_handed_on):
        head[0, 1] = number(coder, _NAME, 8, new[0, 1])
        head[0, 2] = number(coder, _NAME + 1, 31, new[0, 2])
    out = np.empty((len(absorbed) + count(coder, _NAME + 2, 1, len(names) - len(absorbed)), 1), np.int64)
    for n in range(len(out)):
        name = names[n, 0] if writes(coder) else 0
        out[n, 0] = absorbed[n, 0] if n < len(absorbed) else number(coder, _NAME + 3, 47, name)
    return head, out


@stage
def _code_gains(coder: Coder, parts: list[Ints], given: list[Ints], inner: Ints, adds: bool) -> None:
    """`inner` are the ranges that the inner side has gained."""
    for side, at in enumerate(range(GAINS, _PARTS, ACCOUNT_PARTS)):
        gains, fit = [inner[:0]] * FIT, np.zeros((1, 2), np.int64)
        if flag(coder, _SIDE + 2 + side, len(given[at + RANGES]) > 0):
            gains[RANGES] = inner
            for n in range(1 - side, TICKS):
                gains[n] = code_beside(coder, n, given[at + n], inner[:0] if n == COPIES else gains[RANGES])
            gains[TICKS] = accounts.code_ticks(coder, given[at + TICKS], gains[RANGES], parts[HEAD][0, 3])
            fit = accounts.code_fit(coder, given[at + FIT], gains[RANGES])
        for n in range(FIT):
            parts[at + n] = united(parts[at + n], gains[n], n == TICKS) if adds else gains[n]
        parts[at + FIT] = parts[at + FIT] + fit if adds else fit


@compiled
def joined(starts: Ints, numbers: Ints) -> tuple[Ints, Ints]:
    """Adds gains that lie end to end, each with a row of where its parts start. The first may be long."""
    out, ends = np.empty(len(numbers), np.int64), np.zeros(starts.shape[1], np.int64)
    for n in range(len(ends) - 1):
        at, kind, total = len(numbers), n % ACCOUNT_PARTS, np.empty((0, 3), np.int64)
        fit = np.zeros(2, np.int64)
        for each in range(len(starts) - 1, -1, -1):
            at -= starts[each, -1]
            part = numbers[at + starts[each, n] : at + starts[each, n + 1]]
            if kind == FIT:
                fit[0], fit[1] = fit[0] + part[0], fit[1] + part[1]
            elif len(part):
                total = united(part.reshape(-1, 3), total, kind == TICKS)
        part = fit if kind == FIT else total.reshape(total.size)
        fill(out[ends[n] :], part)
        ends[n + 1] = ends[n] + len(part)
    return ends, out[: ends[-1]].copy()


@compiled
def lacking(ranges: Ints, some: Ints) -> Ints:
    """What is left of the ranges without some that lie inside them."""
    out, count, k = np.empty((len(ranges) + len(some), 3), np.int64), 0, 0
    for n in range(len(ranges)):
        robot, first, last = ranges[n, 0], ranges[n, 1], ranges[n, 2]
        while k < len(some) and some[k, 0] == robot and some[k, 1] <= last:
            if first < some[k, 1]:
                out[count, 0], out[count, 1], out[count, 2], count = robot, first, some[k, 1] - 1, count + 1
            first, k = some[k, 2] + 1, k + 1
        if first <= last:
            out[count, 0], out[count, 1], out[count, 2], count = robot, first, last, count + 1
    return out[:count]


@compiled
def counted(
    names: Ints, nominal: Floats, vector: Floats, coarseness: Ints, pairs: Ints, information: Floats
) -> tuple[Ints, Ints]:
    """A table's rows and entries, in whole steps."""
    rows, entries, n = np.zeros((len(names), ROW_WIDTH), np.int64), np.empty((len(pairs), 3), np.int64), 0
    for i in range(len(names)):
        for j in range(COARSENESS):
            rows[i, j] = names[i, j]
        rows[i, COARSENESS] = coarseness[i]
        rows[i, NOMINAL] = round(ldexp(nominal[i], -nominal_exponent(names[i, 1], coarseness[i])))
        rows[i, VECTOR] = round(ldexp(vector[i], -vector_exponent(names[i, 1], coarseness[i])))
    for k in range(len(pairs)):
        i, j = pairs[k, 0], pairs[k, 1]
        steps = round(ldexp(information[k], -coarseness[i] - coarseness[j]))
        if i == j:
            rows[i, DIAGONAL] = steps
        elif steps:
            entries[n, 0], entries[n, 1], entries[n, 2], n = i, j, steps, n + 1
    return rows, entries[:n]


@compiled
def uncounted(rows: Ints, entries: Ints) -> tuple[Ints, Floats, Floats, Ints, Ints, Floats]:
    nominal, vector, coarseness = np.empty(len(rows)), np.empty(len(rows)), rows[:, COARSENESS].copy()
    size, n, k = len(entries) + (coarseness != NO_INFORMATION).sum(), 0, 0
    pairs, information = np.empty((size, 2), np.int64), np.empty(size)
    for i in range(len(rows)):
        nominal[i] = ldexp(float(rows[i, NOMINAL]), nominal_exponent(rows[i, 1], coarseness[i]))
        vector[i] = ldexp(float(rows[i, VECTOR]), vector_exponent(rows[i, 1], coarseness[i]))
        j, steps = i, rows[i, DIAGONAL]
        while coarseness[i] != NO_INFORMATION:
            pairs[n, 0], pairs[n, 1] = i, j
            information[n], n = ldexp(float(steps), coarseness[i] + coarseness[j]), n + 1
            if k == len(entries) or entries[k, 0] != i:
                break
            j, steps, k = entries[k, 1], entries[k, 2], k + 1
    return rows[:, :COARSENESS].copy(), nominal, vector, coarseness, pairs[:n], information[:n]
