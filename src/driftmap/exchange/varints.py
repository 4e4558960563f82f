"""Non-negative integers as bytes: seven bits to a byte, the lowest first."""

from collections.abc import Iterable


def write(numbers: Iterable[int]) -> bytes:
    out = bytearray()
    for number in numbers:
        while number > 127:
            out.append(number & 127 | 128)
            number >>= 7
        out.append(number)
    return bytes(out)


def read(data: bytes) -> list[int]:
    """The numbers may be of any size. One that is cut short is left out."""
    numbers, value, shift = [], 0, 0
    for byte in data:
        if byte < 128:
            numbers.append(value | byte << shift)
            value = shift = 0
        else:
            value |= byte - 128 << shift
            shift += 7
    return numbers


def fold(signed: int) -> int:
    """0, -1, 1, -2 ... become 0, 1, 2, 3 ..."""
    return signed << 1 if signed >= 0 else ~(signed << 1)


def unfold(number: int) -> int:
    return ~(number >> 1) if number & 1 else number >> 1
