"""A difference between two versions of a sum, as its surprise to a robot that has the earlier one.

Further passes through a tunnel say what the earlier ones said, in proportion. So a row that the earlier
version has takes its nominal value, and its Λ and η go as what is left after that proportion. It uses only
arithmetic that every machine rounds alike.
"""

from collections.abc import Sequence

import numpy as np

from driftmap.engines.clustered.wire.sums import Share, Unpacked, encode
from driftmap.engines.clustered.wire.tables import NO_INFORMATION, TURN, named_landmarks, vector_coarseness
from driftmap.gaussian.table import Row
from driftmap.model.arrays import Ints
from driftmap.system.compiling import compiled

_LENGTH, _SEEN = int(Row.LENGTH), int(Row.SEEN)
_MOST_SHARE = 64.0  # Of an earlier entry, so that no guess overflows.


def relative(body: bytes, earlier: Sequence[bytes], shorten: bool) -> bytes:
    """Shortens a body, or else restores one. That adds to the earlier ones exactly as the first would."""
    later, before = Unpacked([body]), Unpacked(earlier)
    sides = [later.share(side) for side in (0, 1)]
    for side, (account, table) in enumerate(sides):
        if len(table.pairs):
            base = before.table(side)
            matches = _matches(table.landmarks, table.rows, table.coarseness, base.landmarks, base.rows)
            matches[np.append(base.coarseness, NO_INFORMATION)[matches] == NO_INFORMATION] = -1
            if shorten:
                _take_nominals(table.rows, table.nominal, table.vector, *table[5:], matches, base.nominal)
            sign = -1 if shorten else 1
            _guess(table.rows, *table[3:], matches, base.vector, *base[5:], sign)
            table.nominal[matches >= 0] += sign * base.nominal[matches[matches >= 0]]
        sides[side] = Share(account, table)
    return encode(later.head(), *sides)


@compiled
def _found(rows: Ints, wanted: Ints) -> int:
    """Where those numbers are among rows in lexical order, or -1."""
    low, high = 0, len(rows)
    while low < high:
        middle, column = (low + high) // 2, 0
        while column < len(wanted) and rows[middle, column] == wanted[column]:
            column += 1
        if column == len(wanted):
            return middle
        low, high = (middle + 1, high) if rows[middle, column] < wanted[column] else (low, middle)
    return -1


@compiled
def _matches(landmarks: Ints, rows: Ints, coarseness: Ints, base_landmarks: Ints, base_rows: Ints) -> Ints:
    """For each row with information, the same row of the base; or -1."""
    places, matches = np.searchsorted(base_landmarks, landmarks), np.full(len(rows), -1)
    for n in range(len(landmarks)):
        if places[n] == len(base_landmarks) or base_landmarks[places[n]] != landmarks[n]:
            places[n] = -1
    for i in np.flatnonzero(coarseness != NO_INFORMATION):
        row = rows[i].copy()
        for j in range(1 + named_landmarks(row[1])):
            row[j] = row[j] if j == 1 else places[row[j]]
        matches[i] = _found(base_rows, row)
    return matches


@compiled
def _take_nominals(
    rows: Ints, nominal: Ints, vector: Ints, pairs: Ints, information: Ints, matches: Ints, base: Ints
) -> None:
    moved = np.zeros(len(rows), np.int64)
    for i in np.flatnonzero(matches >= 0):
        moved[i], nominal[i] = nominal[i] - base[matches[i]], base[matches[i]]
        if _LENGTH < rows[i, 1] < _SEEN:
            moved[i] = (moved[i] + TURN // 2) % TURN - TURN // 2
    for k in range(len(pairs)):
        i, j = pairs[k, 0], pairs[k, 1]
        vector[i] += information[k] * moved[j]
        vector[j] += information[k] * moved[i] if i != j else 0


@compiled
def _guess(
    rows: Ints,
    vector: Ints,
    coarseness: Ints,
    pairs: Ints,
    information: Ints,
    matches: Ints,
    base_vector: Ints,
    base_pairs: Ints,
    base_information: Ints,
    sign: int,
) -> None:
    """Takes the guesses off the numbers, or puts them back. A diagonal goes by the last row's share."""
    earlier, shares, share = np.zeros(len(pairs)), np.zeros(len(rows)), 0.0
    for k in range(len(pairs)):
        at = _found(base_pairs, matches[pairs[k]])
        earlier[k] = base_information[at] if at >= 0 else 0.0
        i, shift = pairs[k, 0], 2 * coarseness[pairs[k, 0]]
        if i == pairs[k, 1] and earlier[k] > 0:
            given = information[k]
            information[k] += sign * (round(share * earlier[k] / 2.0**shift) << shift)
            share = shares[i] = min(max((given if sign < 0 else information[k]) / earlier[k], 0), _MOST_SHARE)
            shift = vector_coarseness(rows[i, 1], coarseness[i])
            vector[i] += sign * (round(share * base_vector[matches[i]] / 2.0**shift) << shift)
    for k in range(len(pairs)):
        i, j = pairs[k, 0], pairs[k, 1]
        shift = coarseness[i] + coarseness[j]
        information[k] += (
            sign * (i != j) * (round(min(shares[i], shares[j]) * earlier[k] / 2.0**shift) << shift)
        )
