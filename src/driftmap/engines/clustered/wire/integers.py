"""Packs a list of signed integers into few bits.

Each is its bit length (as an Elias gamma code of the change from the one before), its sign, and its bits
below the leading one. Neighbours in a message are of similar size, so the length costs about three bits.
"""

import math

import numpy as np
from numpy.typing import ArrayLike, NDArray

from driftmap.engines.clustered.wire.tape import strict_helper
from driftmap.model.arrays import Floats, Ints
from driftmap.system.compiling import compiled

_MIRRORED = np.packbits(np.unpackbits(np.arange(256, dtype=np.uint8)), bitorder="little")
_LEADING_ZEROS = np.array([8 - byte.bit_length() for byte in range(256)])


@strict_helper
def _bit_length(value: int) -> int:
    length = 0
    while value >> length:
        length += 1
    return length


@strict_helper
def _put(out: NDArray[np.uint8], at: int, value: int, count: int) -> int:
    for bit in range(count - 1, -1, -1):
        out[at >> 3] |= ((value >> bit) & 1) << (at & 7)
        at += 1
    return at


@compiled
def pack(values: Ints) -> NDArray[np.uint8]:
    out, at, before = np.zeros(10 * len(values) + 1, dtype=np.uint8), 0, 0
    for value in values:
        length = _bit_length(abs(value))
        code = 2 * (length - before) if length > before else 2 * (before - length) + 1
        at = _put(out, at, code, 2 * _bit_length(code) - 1)
        if length:
            at = _put(out, _put(out, at, abs(value), length - 1), 1 if value < 0 else 0, 1)
        before = length
    return out[: (at + 7) // 8]


@strict_helper
def _get(bits: NDArray[np.uint8], at: int, count: int) -> int:
    """Up to 32 bits, from bytes whose first bit is the highest."""
    byte, window = at >> 3, np.int64(0)
    for i in range(5):
        window = window << 8 | bits[byte + i]
    return int(window >> (40 - (at & 7) - count) & ((1 << count) - 1))


@compiled
def unpack(data: NDArray[np.uint8]) -> Ints:
    bits, values = np.zeros(len(data) + 24, dtype=np.uint8), np.empty(8 * len(data), dtype=np.int64)
    for i in range(len(data)):
        bits[i] = _MIRRORED[data[i]]
    count = at = length = 0
    while at < 8 * len(data):
        ahead = _get(bits, at, 16)
        zeros = _LEADING_ZEROS[ahead >> 8]
        if zeros == 8:  # The padding.
            break
        code, at = ahead >> (15 - 2 * zeros), at + 2 * zeros + 1
        length = min(max(length + (-(code // 2) if code & 1 else code // 2), 0), 63)
        high = max(length - 32, 0)
        signed = _get(bits, at + high, length - high)  # The bits below the leading one, then the sign.
        size = 1 << length - 1 | (_get(bits, at, high) << 31 if high else 0) | signed >> 1 if length else 0
        values[count] = -size if signed & 1 else size
        count, at = count + 1, at + length
    return values[:count].copy()


class Writer:
    """Collects integers. A method that rounds returns what the reader will get."""

    def __init__(self) -> None:
        self._parts: list[Ints] = []

    def put(self, *values: int) -> None:
        self.array(values)

    def array(self, values: ArrayLike) -> None:
        self._parts.append(np.asarray(values, dtype=np.int64).ravel())

    def ids(self, values: ArrayLike) -> None:
        """A count, then differences."""
        flat = np.asarray(values, dtype=np.int64).ravel()
        self.put(len(flat), *flat[:1])
        self.array(flat[1:] - flat[:-1])

    def rounded(self, values: Floats, step: Floats | float) -> Floats:
        counts = np.rint(np.clip(values / step, -(2.0**62), 2.0**62))
        self.array(counts)
        return counts * step

    def extend(self, other: "Writer") -> None:
        self._parts += other._parts

    def to_bytes(self) -> bytes:
        return pack(np.concatenate(self._parts)).tobytes()


class Reader:
    """Gives back what a `Writer` took, in the same order."""

    def __init__(self, data: bytes) -> None:
        self._values, self._at = unpack(np.frombuffer(data, dtype=np.uint8)), 0

    def __bool__(self) -> bool:
        return self._at < len(self._values)

    def get(self, count: int) -> list[int]:
        return self.array(count).tolist()

    def one(self) -> int:
        self._at += 1
        return int(self._values[self._at - 1])

    def array(self, count: int) -> Ints:
        self._at += count
        return self._values[self._at - count : self._at]

    def ids(self) -> Ints:
        return self.array(self.one()).cumsum()

    def rounded(self, shape: tuple[int, ...], step: Floats | float) -> Floats:
        return self.array(math.prod(shape)).reshape(shape) * step
