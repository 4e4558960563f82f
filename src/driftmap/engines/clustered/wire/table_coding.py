"""Codes a table in whole steps, as its surprise to a robot that has an earlier version, or none.

A row is its name, and then its `COARSENESS`, `NOMINAL`, `VECTOR`, `DIAGONAL` and its `FLAWS`. An entry is
two rows and what Λ has between them. A later version keeps every landmark and row.

Further passes through a tunnel say what the earlier ones said, in proportion, and along a tunnel each
landmark's rows look like the last one's. The guesses use only arithmetic that every machine rounds alike.
"""

from math import ldexp, sqrt

import numpy as np

from driftmap.engines.clustered.wire.coder import (
    Coder,
    Context,
    bounded,
    count,
    detail,
    extended,
    fill,
    flag,
    length_of,
    number,
    stage,
    writes,
)
from driftmap.engines.clustered.wire.tables import (
    NO_INFORMATION,
    compared,
    flaw_exponent,
    named_landmarks,
    nominal_exponent,
    vector_exponent,
)
from driftmap.gaussian.table import FLAW_COLUMNS, Row
from driftmap.model.arrays import Floats, Ints

COARSENESS, NOMINAL, VECTOR, DIAGONAL, FLAWS = range(5, 10)
ROW_WIDTH = FLAWS + FLAW_COLUMNS
_COUNT, _ID, _ROW, _FIELD, _SKIP, _TOUCHED = (
    Context[name] for name in ("COUNT", "ID", "ROW", "FIELD", "SKIP", "TOUCHED")
)
_COARSE, _NOMINAL, _DIAGONAL, _NEXT, _OLD_ENTRY, _NEW_ENTRY, _VECTOR = (
    Context[name] for name in ("COARSE", "NOMINAL", "DIAGONAL", "NEXT", "OLD_ENTRY", "NEW_ENTRY", "VECTOR")
)
_LENGTH, _ANGLE, _TORSION, _SEEN = map(int, Row)
_KINDS = 4
_STEPS, _USUAL, _SIGN, _LAST, _MISS, _TREND_WIDTH = range(6)  # What the last rows had.
_ARM_CORRELATION = 0.24  # Between an angle and the length of one of its arms, as a rule.
_SAME, _PULLED, _INFORMED = range(3)  # How much of a row has changed: nothing, η alone, or Λ too.


@stage
def code_table(
    coder: Coder, old_ids: Ints, old_rows: Ints, old_entries: Ints, ids: Ints, rows: Ints, entries: Ints
) -> tuple[Ints, Ints, Ints]:
    """Returns the later version. Landmarks' ids are a column."""
    # The count's sign says whether flaws follow, so that a table with none spends nothing on them.
    more, is_flawed = len(ids) - len(old_ids), writes(coder) and (_has_flaws(rows) or _has_flaws(old_rows))
    more = number(coder, _COUNT + (len(old_ids) > 0), 3, ~more if is_flawed else more)
    ids, places = _code_landmarks(coder, old_ids, ids, bounded(coder, max(more, ~more)))
    was, moved, is_fresh = _code_names(coder, old_rows, rows, places)
    if len(was) > len(old_rows):
        old_entries = old_entries.copy()
        for k in range(len(old_entries)):
            old_entries[k, 0], old_entries[k, 1] = moved[old_entries[k, 0]], moved[old_entries[k, 1]]
    if writes(coder):
        changes, rows = _changes(was, old_entries, rows, entries, is_fresh), rows.copy()
    else:
        changes, rows, entries = is_fresh.copy(), was.copy(), old_entries[:0]
    changed = _code_changes(coder, was, changes, is_fresh)
    gains = _code_diagonals(coder, was, rows, changes, changed)
    entries = _code_entries(coder, was, rows, old_entries, entries, changes, gains)
    _code_vector(coder, was, rows, old_entries, changes, changed, gains)
    for column in range(FLAW_COLUMNS * (more < 0)):
        _code_flaws(coder, was, rows, changes, changed, gains, column)
    return ids, rows, entries


@detail
def _has_flaws(rows: Ints) -> bool:
    found = 0
    for i in range(len(rows)):
        found |= rows[i, FLAWS] | rows[i, FLAWS + 1]
    return found != 0


@stage
def _code_flaws(
    coder: Coder, was: Ints, rows: Ints, changes: Ints, changed: Ints, gains: Floats, column: int
) -> None:
    """What each has gained goes with the root of the Λ gained or, in the later columns, with that Λ."""
    excess, has_any = 0.0, False  # The first is in bits.
    for i in changed:
        has_any |= rows[i, FLAWS + column] != 0 or was[i, FLAWS + column] != 0
    if not flag(coder, _TOUCHED, has_any):
        return
    for i in changed:
        if changes[i] == _INFORMED:
            shift = flaw_exponent(column, was[i, COARSENESS]) - flaw_exponent(column, rows[i, COARSENESS])
            guess = _whole(ldexp(float(was[i, FLAWS + column]), shift))
            usual = length_of(gains[i] + 1 if column else sqrt(gains[i] + 1))
            gained = number(coder, _VECTOR + 4, usual + round(excess) - 1, rows[i, FLAWS + column] - guess)
            rows[i, FLAWS + column] = guess + gained
            excess += (length_of(gained) + 1 - usual - excess) / 4


@detail
def _whole(value: float) -> int:
    return round(min(max(value, -(2.0**62)), 2.0**62))


@stage
def _code_landmarks(coder: Coder, old: Ints, new: Ints, more: int) -> tuple[Ints, Ints]:
    """And where each of the old ones has gone."""
    if not more:
        return old, np.arange(len(old))
    out, places, k, n = np.empty((len(old) + more, 1), np.int64), np.empty(len(old), np.int64), 0, 0
    last, size = old[-1, 0] if len(old) else 0, 7 if len(old) else 12
    for fresh in range(more):
        while writes(coder) and k < len(old) and old[k, 0] == new[n, 0]:
            out[n, 0], places[k], k, n = old[k, 0], n, k + 1, n + 1
        gap = number(coder, _ID + (fresh > 0), size, new[n, 0] - last - 1 if writes(coder) else 0)
        last, size = last + 1 + gap, min(length_of(gap), size + 3) if fresh or abs(gap) > 2**20 else 0
        while k < len(old) and old[k, 0] < last:
            out[n, 0], places[k], k, n = old[k, 0], n, k + 1, n + 1
        out[n, 0], n = last, n + 1
    for rest in range(k, len(old)):
        out[n + rest - k, 0], places[rest] = old[rest, 0], n + rest - k
    return out, places


@stage
def _code_names(coder: Coder, old: Ints, new: Ints, places: Ints) -> tuple[Ints, Ints, Ints]:
    """The later rows with the earlier numbers; where each of the old ones has gone; and which are new."""
    more, start = count(coder, _COUNT + 2 + (len(old) > 0), 3, len(new) - len(old)), 0
    while start < len(places) and places[start] == start:
        start += 1
    if start < len(places):
        old = old.copy()
        for k in range(len(old)):
            for j in range(1 + named_landmarks(old[k, 1])):
                old[k, j] = old[k, j] if j == 1 else places[old[k, j]]
    moved, is_fresh = np.arange(len(old)), np.zeros(len(old) + more, np.int64)
    if not more:
        return old, moved, is_fresh
    out, row, k, n = np.empty((len(is_fresh), ROW_WIDTH), np.int64), np.zeros((1, ROW_WIDTH), np.int64), 0, 0
    row[0, COARSENESS], before = NO_INFORMATION, _KINDS * start
    # By kind: the step to the next row, then b, c and d. A zigzag of tags has these.
    last = np.array([[1, 1, 0, 0], [3, -1, 1, 0], [2, 1, -1, 2], [0, 0, 0, 0]])
    for fresh in range(more + 1):
        while writes(coder) and k < len(old) and not compared(old, k, new, n, COARSENESS):
            _copy(old, k, out, n)
            moved[k], k, n = n, k + 1, n + 1
        if fresh < more:
            if writes(coder):
                for j in range(COARSENESS):
                    row[0, j] = new[n, j]
            before = _code_name(coder, row, before, last, fresh)
        while k < len(old) and (fresh == more or compared(old, k, row, 0, COARSENESS) < 0):
            _copy(old, k, out, n)
            moved[k], k, n = n, k + 1, n + 1
        if fresh < more:
            _copy(row, 0, out, n)
            is_fresh[n], n = _PULLED, n + 1
    return out, moved, is_fresh


@detail
def _copy(rows: Ints, i: int, out: Ints, n: int) -> None:
    for j in range(rows.shape[1]):
        out[n, j] = rows[i, j]


@detail
def _code_name(coder: Coder, row: Ints, before: int, last: Ints, number_of: int) -> int:
    """Its first landmark and its kind go as one number, which is returned."""
    usual = last[before % _KINDS, 0] if number_of else 0
    step = usual + number(coder, _ROW + min(number_of, 2), 2, _KINDS * row[0, 0] + row[0, 1] - before - usual)
    a, kind = divmod(before + step, _KINDS)
    row[0, 0], row[0, 1], surprised = a, kind, 0
    for j in range(1, 4):
        if kind == _SEEN or j < named_landmarks(kind):
            origin = last[kind, j] + (0 if kind == _SEEN else a)
            surprise = number(coder, _FIELD + max(surprised, int(step != usual)), 2, row[0, j + 1] - origin)
            row[0, j + 1], surprised = origin + surprise, 2 if surprise else surprised
            last[kind, j] += surprise if kind == _SEEN else 0
        else:
            row[0, j + 1] = 0
    if number_of > 1 and kind != before % _KINDS and 0 < step < _KINDS:
        last[before % _KINDS, 0] = step
    return before + step


@stage
def _changes(was: Ints, old: Ints, rows: Ints, new: Ints, is_fresh: Ints) -> Ints:
    changes, k, n = is_fresh.copy(), 0, 0
    for i in range(len(rows)):
        for column in range(COARSENESS, ROW_WIDTH):
            if rows[i, column] != was[i, column]:
                is_pull = column == VECTOR or rows[i, COARSENESS] == NO_INFORMATION
                changes[i] = max(changes[i], _PULLED if is_pull else _INFORMED)
    while k < len(old) or n < len(new):
        order = 1 if k == len(old) else -1 if n == len(new) else compared(old, k, new, n, 2)
        if order < 0:
            changes[old[k, 0]] = changes[old[k, 1]] = _INFORMED
        elif order or old[k, 2] != new[n, 2]:
            changes[new[n, 0]] = changes[new[n, 1]] = _INFORMED
        k, n = k + (order <= 0), n + (order >= 0)
    return changes


@stage
def _code_changes(coder: Coder, was: Ints, changes: Ints, is_fresh: Ints) -> Ints:
    """Returns the rows that have changed."""
    changed, n, i, change, run = np.empty(len(was), np.int64), 0, -1, _SAME, 0
    while i + 1 < len(was):
        step = 1
        if not is_fresh[i + 1]:
            while writes(coder) and i + step < len(was) and not changes[i + step]:
                step += 1
            variant, expected = (2 * change - (run < 4), 1) if n else (0, length_of(len(was)) - 1)
            step = number(coder, _SKIP + variant, expected, step if i + step < len(was) else 0)
            if step <= 0:
                break
        i, state = i + step, 2 if is_fresh[i + step] else int(was[i + step, COARSENESS] == NO_INFORMATION)
        before = change if step == 1 else _SAME
        change = _INFORMED if flag(coder, _TOUCHED + 3 * state + before, changes[i] == _INFORMED) else _PULLED
        changes[i], changed[n], n, run = change, i, n + 1, run + 1 if change == before else 1
    return changed[:n]


@stage
def _code_diagonals(coder: Coder, was: Ints, rows: Ints, changes: Ints, changed: Ints) -> Floats:
    """With coarseness and nominal values. Returns what each has gained, in its steps."""
    gains, trends = np.zeros(len(rows)), np.zeros((_KINDS + 1, _TREND_WIDTH))
    for kind in range(_KINDS):
        trends[kind, _USUAL], trends[kind, _STEPS] = 1000 + 1300 * (kind == _LENGTH), 4
    for i in changed:
        if changes[i] == _INFORMED and was[i, COARSENESS] == NO_INFORMATION:
            gains[i] = _code_new_row(coder, rows[i], trends[rows[i, 1]])
        elif changes[i] == _INFORMED:
            gains[i] = _code_known_row(coder, was[i], rows[i], trends[_KINDS])
            trends[rows[i, 1], _STEPS] = rows[i, COARSENESS]
        elif was[i, COARSENESS] == NO_INFORMATION and _LENGTH < rows[i, 1] < _SEEN:
            moved = number(coder, _NOMINAL, 1, rows[i, NOMINAL] - was[i, NOMINAL])
            rows[i, NOMINAL] = was[i, NOMINAL] + moved
    return gains


@detail
def _code_new_row(coder: Coder, row: Ints, trend: Floats) -> float:
    """By the last ones of its kind. Where tags zigzag, angles change sides."""
    turns, steps, usual = int(row[1] != _LENGTH), int(trend[_STEPS]), int(trend[_USUAL])
    step = number(coder, _COARSE + 2 + 2 * turns + (trend[_LAST] > 0), 1, row[COARSENESS] - steps)
    was_below = trend[_SIGN] < 0
    is_below = turns > 0 and was_below == flag(coder, _NOMINAL + 3, was_below == (row[NOMINAL] < 0))
    size = usual + number(coder, _NOMINAL + 4 + turns, 8 - turns, abs(row[NOMINAL]) - usual)
    row[COARSENESS], row[NOMINAL] = steps + step, -size if is_below else size
    guess = _whole(ldexp(trend[_LAST], -2 * step)) if abs(step) < 2 else 0
    expected = length_of(guess * (trend[_MISS] + 0.05)) if guess else 10
    variant = 4 + 2 * turns + (guess > 0)
    row[DIAGONAL] = guess + number(coder, _DIAGONAL + variant, expected, row[DIAGONAL] - guess)
    gain = abs(float(row[DIAGONAL]))
    trend[_MISS] += (min(abs(gain - guess) / (guess + 1), 1.0) - trend[_MISS]) / 2
    trend[_STEPS], trend[_LAST], trend[_SIGN] = steps + step, gain, row[NOMINAL]
    trend[_USUAL] += (size - usual) / 8
    return gain


@detail
def _code_known_row(coder: Coder, was: Ints, row: Ints, trend: Floats) -> float:
    """It likely gains the same share as the last one did."""
    step = number(coder, _COARSE + (trend[_STEPS] != 0), 1, row[COARSENESS] - was[COARSENESS])
    moved = number(coder, _NOMINAL + 1 + (step > 0), 1, row[NOMINAL] - was[NOMINAL])
    row[COARSENESS], row[NOMINAL] = was[COARSENESS] + step, was[NOMINAL] + moved
    old = ldexp(float(was[DIAGONAL]), -2 * step)
    more, is_steady = old * trend[_LAST], trend[_MISS] < 0.3 and not moved
    if moved or not trend[_USUAL]:
        variant, guess, expected = int(moved != 0), old, 9 if moved else 3
    elif is_steady:
        variant, guess, expected = 2, old + more, length_of(more * (trend[_MISS] + 0.1) + 1)
    else:
        variant, guess, expected = 3, old, length_of(more + 8)
    row[DIAGONAL] = _whole(guess) + number(
        coder, _DIAGONAL + variant, expected, row[DIAGONAL] - _whole(guess)
    )
    gain = abs(row[DIAGONAL] - old)
    missed = abs(gain - more) / (max(gain, more) + 1) if more > 8 else 1.0
    trend[_MISS] = (missed + trend[_MISS]) / 2 if missed < 0.4 else missed
    trend[_STEPS], trend[_LAST], trend[_USUAL] = step, min(gain / (old + 1), 4.0), 1
    return gain


@detail
def _code_new_entry(
    coder: Coder, rows: Ints, i: int, j: int, scale: float, trends: Floats, value: int
) -> int:
    """Its rows are likely as correlated as the last that were alike, and shared as many landmarks."""
    shared, turns, sign = 0, 0, 1
    for k in i, j:
        turns, sign = turns + (rows[k, 1] != _LENGTH), -sign if rows[k, NOMINAL] < 0 else sign
    for a in range(1 + named_landmarks(rows[i, 1])):
        for b in range(1 + named_landmarks(rows[j, 1])):
            shared += a != 1 and b != 1 and rows[i, a] == rows[j, b]
    sort = 3 * min(shared, 3) + turns
    mean, spread = trends[sort, 0], trends[sort, 1]
    guess = _whole(mean * scale) if abs(mean) > spread else 0
    expected = length_of(scale * (spread + abs(mean) * (guess == 0)))
    value = guess + number(coder, _NEW_ENTRY + 2 * sort + (guess != 0), expected, sign * value - guess)
    missed = value / (scale + 1) - mean
    trends[sort, 0], trends[sort, 1] = mean + missed / 6, spread + (abs(missed) - spread) / 4
    return sign * value


@stage
def _code_entries(
    coder: Coder, was: Ints, rows: Ints, old: Ints, new: Ints, changes: Ints, gains: Floats
) -> Ints:
    """For each row whose Λ has changed: those that it had with other such rows, and then its new ones."""
    informed = np.flatnonzero(changes == _INFORMED)
    if not len(informed):
        return old
    out, size, k = np.empty((len(old) + len(rows) + 4 * len(informed), 3), np.int64), 0, 0
    wanted, had, n = np.zeros(len(rows), np.int64), np.full(len(rows), -1), 0
    trends = np.zeros((12, 2))  # By sort of entry: the mean of its correlations, and their spread.
    trends[:, 1], trends[3, 0], trends[7, 0] = 0.05, 0.06, _ARM_CORRELATION
    for place in range(len(informed)):
        i = informed[place]
        if len(out) < size + len(old) - k + len(informed):
            out = extended(out, len(out))
        k, size = _copy_before(old, k, i, out, size)
        while n < len(new) and new[n, 0] < i:
            n += 1
        begun, given = size, n
        while n < len(new) and new[n, 0] == i:
            wanted[new[n, 1]], n = new[n, 2], n + 1
        while k < len(old) and old[k, 0] == i:
            j, value, k = old[k, 1], old[k, 2], k + 1
            if changes[j] == _INFORMED:
                value = _code_old_entry(coder, was, rows, gains, i, j, value, wanted[j])
            out[size, 0], out[size, 1], out[size, 2], size, had[j] = i, j, value, size + (value != 0), i
        at = place
        for found in range(len(informed) - place - 1):
            variant = 4 * (rows[i, 1] != _LENGTH) + min(found, 3)
            variant = variant if was[i, COARSENESS] == NO_INFORMATION else 8 + (found > 0)
            at = _code_next(coder, variant, informed, at, wanted, had, i)
            if at < 0:
                break
            j, slot = informed[at], size
            value = _code_new_entry(coder, rows, i, j, sqrt(gains[i] * gains[j]), trends, wanted[j])
            while slot > begun and out[slot - 1, 1] > j:
                _copy(out, slot - 1, out, slot)
                slot -= 1
            out[slot, 0], out[slot, 1], out[slot, 2], size = i, j, value, size + 1
        for each in range(given, n):
            wanted[new[each, 1]] = 0
    return out[: _copy_before(old, k, len(rows), out, size)[1]]


@stage
def _copy_before(entries: Ints, start: int, row: int, out: Ints, size: int) -> tuple[int, int]:
    """The entries up to that row's. Returns where both have got to."""
    stop = start
    while stop < len(entries) and entries[stop, 0] < row:
        stop += 1
    fill(out.reshape(out.size)[3 * size :], entries.reshape(entries.size)[3 * start : 3 * stop])
    return stop, size + stop - start


@detail
def _code_next(coder: Coder, variant: int, informed: Ints, at: int, wanted: Ints, had: Ints, i: int) -> int:
    """The place of the next row with which row i has a new entry, or -1."""
    step, passed = 0, 0
    for ahead in range(at + 1, len(informed) * writes(coder)):
        passed += had[informed[ahead]] != i
        if wanted[informed[ahead]] and had[informed[ahead]] != i:
            step = passed
            break
    left = number(coder, _NEXT + variant, 1, step) if at + 1 < len(informed) else 0
    for ahead in range(at + 1, len(informed) * (left > 0)):
        left -= had[informed[ahead]] != i
        if not left:
            return ahead
    return -1


@detail
def _code_old_entry(
    coder: Coder, was: Ints, rows: Ints, gains: Floats, i: int, j: int, old: int, new: int
) -> int:
    """What the rows have gained is likely as correlated as what they had."""
    scale = sqrt(gains[i] * gains[j])
    correlation = old / max(sqrt(abs(float(was[i, DIAGONAL]) * was[j, DIAGONAL])), 1.0)
    shift = was[i, COARSENESS] + was[j, COARSENESS] - rows[i, COARSENESS] - rows[j, COARSENESS]
    guess, sign = _whole(ldexp(float(old), shift) + correlation * scale), 1 if old > 0 else -1
    expected = length_of(scale * (abs(correlation) + 0.03)) - 1
    variant = 3 * (shift != 0) + (abs(correlation) > 0.08) + (abs(correlation) > 0.3)
    return guess + sign * number(coder, _OLD_ENTRY + variant, expected, sign * (new - guess))


@stage
def _code_vector(
    coder: Coder, was: Ints, rows: Ints, old: Ints, changes: Ints, changed: Ints, gains: Floats
) -> None:
    """Moving a nominal value by Δ takes Λ Δ off η. What is left is about the root of the Λ gained."""
    moves, pushes, has_moved = np.zeros(len(rows)), np.zeros(len(rows)), False
    for i in changed:
        if was[i, COARSENESS] != NO_INFORMATION and rows[i, NOMINAL] != was[i, NOMINAL]:
            exponent = nominal_exponent(rows[i, 1], 0) + was[i, COARSENESS]
            moves[i], has_moved = ldexp(float(rows[i, NOMINAL] - was[i, NOMINAL]), exponent), True
            pushes[i] = was[i, DIAGONAL] * moves[i]
    for k in range(len(old) * has_moved):
        pushes[old[k, 0]] += old[k, 2] * moves[old[k, 1]]
        pushes[old[k, 1]] += old[k, 2] * moves[old[k, 0]]
    pull, excess = (
        4.0,
        0.0,
    )  # In bits: the size of the last pulls, and by how much the rest beat their guesses.
    for i in changed:
        kind, coarseness, turns = rows[i, 1], rows[i, COARSENESS], int(rows[i, 1] != _LENGTH)
        exponent = vector_exponent(kind, coarseness)
        guess = ldexp(float(was[i, VECTOR]), vector_exponent(kind, was[i, COARSENESS]) - exponent)
        guess -= ldexp(pushes[i], was[i, COARSENESS] - exponent) if pushes[i] else 0.0
        if changes[i] == _PULLED:
            variant, expected = 2 * (coarseness == NO_INFORMATION), round(pull) + turns - exponent
        else:
            expected = length_of(sqrt(gains[i] + 1)) + coarseness - exponent + round(excess)
            variant = 4 + 2 * (was[i, COARSENESS] == NO_INFORMATION)
        surprise = number(coder, _VECTOR + variant + turns, expected - 1, rows[i, VECTOR] - _whole(guess))
        rows[i, VECTOR], missed = _whole(guess) + surprise, length_of(surprise) + 1 - expected
        if changes[i] == _PULLED:
            pull += missed / 2
        else:
            excess += missed / 8
