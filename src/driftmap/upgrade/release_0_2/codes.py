"""The two codes for integers: Rice's for pieces, and Elias's for the rest. Bytes begin at the lowest bit."""

import numpy as np

from driftmap.model.arrays import Ints

_UNARY = 4  # Larger quotients cost their logarithm.


class Bits:
    """Raises `ValueError` if it is read beyond its end."""

    def __init__(self, body: bytes) -> None:
        self._ahead, self._left = int.from_bytes(body, "little"), 8 * len(body)

    def __bool__(self) -> bool:
        """Whether more is left than padding."""
        return bool(self._ahead)

    def plain(self, count: int) -> int:
        if count > self._left:
            raise ValueError("a record ends too soon")
        value, self._ahead = self._ahead & (1 << count) - 1, self._ahead >> count
        self._left -= count
        return value

    def highest_first(self, count: int) -> int:
        return int(f"{self.plain(count):0{count}b}"[::-1], 2)

    def unary(self) -> int:
        zeros = (self._ahead & -self._ahead).bit_length() - 1 if self._ahead else self._left
        self.plain(zeros + 1)
        return zeros

    def count(self, low_bits: int) -> int:
        if (quotient := self.unary()) >= _UNARY:
            extra = quotient - _UNARY + 1
            quotient = (self.plain(extra) | 1 << extra) + _UNARY - 2
        return quotient << low_bits | self.plain(low_bits)

    def signed(self, usual: int) -> int:
        folded = self.count(usual.bit_length())
        return folded >> 1 ^ -(folded & 1)

    def any_size(self) -> int:
        length = self.count(4)
        return self.plain(length - 1) | 1 << length - 1 if length else 0


class Integers:
    """Each is the change in its bit length, its bits below the leading one, and its sign."""

    def __init__(self, body: bytes) -> None:
        bits, length = Bits(body), 0
        self._values: list[int] = []
        while bits:
            zeros = bits.unary()
            code = 1 << zeros | bits.highest_first(zeros)
            length += -(code // 2) if code & 1 else code // 2
            size = 1 << length - 1 | bits.highest_first(length - 1) if length else 0
            self._values.append(-size if length and bits.plain(1) else size)
        self._values.reverse()

    def __bool__(self) -> bool:
        return bool(self._values)

    def one(self) -> int:
        return self._values.pop()

    def several(self, count: int) -> Ints:
        return np.array([self.one() for _ in range(count)], dtype=np.int64)

    def ids(self) -> Ints:
        return self.several(self.one()).cumsum()
