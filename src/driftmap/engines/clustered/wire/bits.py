"""Packs columns of signed 64-bit integers into few bits.

A column states its length, whether it has signs, and an order k. A number of at most k bits is a 1 and those
k bits. A longer one is a 0 for each further bit, a 1, and its bits below the leading one. The writer takes
the k that makes the column shortest, so a column should hold numbers of one size.
"""

from collections.abc import Iterable, Sequence
from itertools import pairwise

import numpy as np
from numpy.typing import ArrayLike, NDArray

from driftmap.model.arrays import Ints
from driftmap.system.compiling import compiled

Bytes = NDArray[np.uint8]
_ONE = np.uint64(1)
_ORDER_OF_ORDERS = 2
_MOST_ZEROS = 2**24  # A column of zeros takes no bits, so its length can't be checked against the bytes.


def pack(*columns: ArrayLike) -> bytes:
    flat = [np.asarray(column, dtype=np.int64).ravel() for column in columns]
    starts = np.cumsum([0, *map(len, flat)])
    return pack_flat(np.concatenate([starts[:0], *flat]), starts).tobytes()


def unpack(data: bytes) -> list[Ints]:
    values, starts = unpack_many([data])
    return [values[start:stop] for start, stop in pairwise(starts.tolist())]


def unpack_many(bodies: Sequence[bytes]) -> tuple[Ints, Ints]:
    """The columns of all the bodies, end to end, and where each column starts."""
    ends = np.array([len(body) for body in bodies], dtype=np.int64)
    return _unpack(np.frombuffer(b"".join(bodies), dtype=np.uint8), ends)


def sparse(column: Ints) -> Ints:
    """If most are zero: for each of the others, the count of zeros before it and then itself."""
    places = np.flatnonzero(column)
    if 3 * len(places) >= len(column):
        return column
    zeros, values = np.diff(places, prepend=-1) - 1, column[places]
    return np.column_stack([(zeros >> 1) ^ -(zeros & 1), values - (values > 0)]).ravel()  # No sign is wasted.


def dense(column: Ints, length: int) -> Ints:
    """Undoes `sparse`."""
    if len(column) == length:
        return column
    (zeros, values), out = column.reshape(-1, 2).T, np.zeros(length, dtype=np.int64)
    out[np.cumsum(((zeros << 1) ^ (zeros >> 63)) + 1) - 1] = values + (values >= 0)
    return out


def pack_fields(fields: Iterable[tuple[Iterable[int], int]]) -> bytes:
    """Numbers whose count and order the reader knows. A negative order is for signed ones."""
    numbers = [(number, order) for some, order in fields for number in some]
    out, at = np.zeros(17 * len(numbers), dtype=np.uint8), 0
    for number, order in numbers:
        at = _put(out, at, np.uint64(_folded(number, order < 0)), abs(order))
    return out[: (at + 7) >> 3].tobytes()


class Fields:
    """Reads those."""

    def __init__(self, data: bytes) -> None:
        self._data, self._at = np.frombuffer(data, dtype=np.uint8), 0

    def take(self, count: int, order: int) -> tuple[int, ...]:
        numbers = []
        for _ in range(count):
            number, self._at = _get(self._data, self._at, abs(order))
            folded = int(number)
            numbers.append((folded >> 1) ^ -(folded & 1) if order < 0 else folded - (folded >> 63 << 64))
        return (*numbers,)


@compiled
def _length(number: np.uint64) -> int:
    length = 0
    for shift in (32, 16, 8, 4, 2, 1):
        if number >> np.uint64(shift):
            number >>= np.uint64(shift)
            length += shift
    return length + int(number)


@compiled
def _put(out: Bytes, at: int, number: np.uint64, order: int) -> int:
    length = _length(number)
    at += max(length - order, 0)
    out[at >> 3] |= 1 << (at & 7)
    at += 1
    for bit in range(order if length <= order else length - 1):
        out[at >> 3] |= int((number >> np.uint64(bit)) & _ONE) << (at & 7)
        at += 1
    return at


@compiled
def _folded(value: int, signed: bool) -> np.uint64:
    return np.uint64((value << 1) ^ (value >> 63)) if signed else np.uint64(value)


@compiled
def pack_flat(values: Ints, starts: Ints) -> Bytes:
    """`pack`, for columns that lie end to end."""
    out = np.zeros(17 * len(values) + 12 * len(starts), dtype=np.uint8)
    at, lengths = _put(out, 0, np.uint64(len(starts) - 1), 3), np.zeros(65, dtype=np.int64)
    for column in range(len(starts) - 1):
        numbers = values[starts[column] : starts[column + 1]]
        at = _put(out, at, np.uint64(len(numbers)), 0)
        if not len(numbers):
            continue
        signed, lengths[:], longest = numbers.min() < 0, 0, 0
        for value in numbers:
            length = _length(_folded(value, signed))
            lengths[length], longest = lengths[length] + 1, max(longest, length)
        order, fewest = -1, 2**62  # An order of -1 says that all are zero.
        for k in range(longest + 1 if longest else 0):
            bits = 0
            for length in range(longest + 1):
                bits += lengths[length] * (k + 1 if length <= k else 2 * length - k)
            if bits < fewest:
                order, fewest = k, bits
        at = _put(out, at, np.uint64(2 * (order + 1) + signed), _ORDER_OF_ORDERS + 1)
        for value in numbers[: len(numbers) if longest else 0]:
            at = _put(out, at, _folded(value, signed), order)
    return out[: (at + 7) >> 3]


@compiled
def _get(data: Bytes, at: int, order: int) -> tuple[np.uint64, int]:
    zeros, end = 0, 8 * len(data)
    while at < end and not (data[at >> 3] >> (at & 7)) & 1:
        zeros, at = zeros + 1, at + 1
    at, count = at + 1, order + max(zeros - 1, 0)
    if at + count > end or order + zeros > 64:
        raise ValueError("packed numbers end early")
    number, done = _ONE << np.uint64(count) if zeros else np.uint64(0), 0
    while done < count:
        taken = min(8 - (at & 7), count - done)
        number |= np.uint64((data[at >> 3] >> (at & 7)) & ((1 << taken) - 1)) << np.uint64(done)
        at, done = at + taken, done + taken
    return number, at


@compiled
def _unpack(joined: Bytes, sizes: Ints) -> tuple[Ints, Ints]:
    values, starts, filled, offset = np.empty(2 * len(joined) + 64, dtype=np.int64), [0], 0, 0
    for size in sizes:
        data, offset = joined[offset : offset + size], offset + size
        columns, at = _get(data, 0, 3)
        for _ in range(np.int64(columns)):
            length, at = _get(data, at, 0)
            count, order, signed = int(np.int64(length)), -1, 0
            if count:
                mode, at = _get(data, at, _ORDER_OF_ORDERS + 1)
                order, signed = int(np.int64(mode)) // 2 - 1, int(np.int64(mode)) % 2
            if not 0 <= count <= (8 * size if order >= 0 else _MOST_ZEROS):
                raise ValueError("packed numbers end early")
            if filled + count > len(values):
                values = np.concatenate((values, np.empty(len(values) + count, dtype=np.int64)))
            values[filled : filled + count] = 0
            for i in range(count if order >= 0 else 0):
                number, at = _get(data, at, order)
                half = np.int64(number >> _ONE)
                values[filled + i] = (~half if number & _ONE else half) if signed else np.int64(number)
            filled += count
            starts.append(filled)
    return values[:filled], np.array(starts)
