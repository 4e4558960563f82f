"""Rows of robot, first and last, in order, in about two bytes each for the 24 of an array.

A row is the gap since the one before, as a varint whose first byte has two flags: whether the robot's step
follows, and whether the row's length does. Reading one takes a few nanoseconds, so nobody keeps the result.
"""

import numpy as np

from driftmap.engines.clustered.wire.coder import Bytes, detail
from driftmap.engines.clustered.wire.parts import brief
from driftmap.model.arrays import Ints

Listed = Ints | bytes  # Rows, plain or packed.
NO_ROWS: Ints = np.empty((0, 3), dtype=np.int64)
_NEW_ROBOT, _IS_LONG, _MORE = 32, 64, 128
_MOST_ROW_BYTES = 30


def pack(rows: Listed) -> bytes:
    if isinstance(rows, bytes):
        return rows
    return _written(np.ascontiguousarray(rows)).tobytes() if len(rows) else b""


def unpack(rows: Listed) -> Ints:
    if not isinstance(rows, bytes):
        return rows
    return _read(rows, NO_ROWS) if rows else NO_ROWS


def meeting(rows: Listed, wanted: Ints) -> Ints:
    """Those that overlap any of the wanted rows, which are in order too."""
    return _read(pack(rows), np.ascontiguousarray(wanted)) if len(rows) and len(wanted) else NO_ROWS


@detail
def _put(out: Bytes, at: int, value: int, flags: int, bits: int) -> int:
    if value < 0:
        raise ValueError("rows are out of order")
    while value >> bits:
        out[at] = flags | _MORE | value & (1 << bits) - 1
        at, value, flags, bits = at + 1, value >> bits, 0, 7
    out[at] = flags | value
    return at + 1


@detail
def _get(data: bytes, at: int, bits: int) -> tuple[int, int]:
    value = data[at] & (1 << bits) - 1
    while data[at] & _MORE:
        at += 1
        value, bits = value | (data[at] & _MORE - 1) << bits, bits + 7
    return value, at + 1


@brief
def _written(rows: Ints) -> Bytes:
    out, at, robot, before = np.empty(_MOST_ROW_BYTES * len(rows), np.uint8), 0, 0, 0
    for n in range(len(rows)):
        step, first, span = rows[n, 0] - robot, rows[n, 1], rows[n, 2] - rows[n, 1]
        flags = _NEW_ROBOT * (step != 0) + _IS_LONG * (span != 0)
        at = _put(out, at, first if step else first - before, flags, 5)
        for more in step, span:
            at = _put(out, at, more, 0, 7) if more else at
        robot, before = robot + step, first
    return out[:at]


@brief
def _read(data: bytes, wanted: Ints) -> Ints:
    """All of them, if none are wanted."""
    out, count, at, robot, first, k = np.empty((len(data), 3), np.int64), 0, 0, 0, 0, 0
    while at < len(data):
        flags, span = data[at], 0
        gap, at = _get(data, at, 5)
        if flags & _NEW_ROBOT:
            step, at = _get(data, at, 7)
            robot, first = robot + step, 0
        if flags & _IS_LONG:
            span, at = _get(data, at, 7)
        first += gap
        if len(wanted):
            while k < len(wanted) and (wanted[k, 0], wanted[k, 2]) < (robot, first):
                k += 1
            if k == len(wanted):
                break
            if (wanted[k, 0], wanted[k, 1]) > (robot, first + span):
                continue
        out[count, 0], out[count, 1], out[count, 2], count = robot, first, first + span, count + 1
    return out[:count].copy()
