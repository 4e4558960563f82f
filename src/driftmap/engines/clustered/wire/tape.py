"""Rice codes on a tape of bits, for kernels.

Each `code` function writes its value or reads it, as the tape says, and returns it either way. A format is so
written once, and its writer works with the very numbers that its reader will have.
"""

from collections.abc import Sequence
from typing import Any

import numpy as np
from numba.cpython.unsafe.numbers import leading_zeros, trailing_zeros
from numba.extending import register_jitable

from driftmap.model.arrays import Ints
from driftmap.system.compiling import F, compiled

# A tape is these three, then its bits in words of 32.
AT, STOP, WRITING = 0, 1, 2
START = 3 * 32
_PLAIN = 4  # Quotients below this are unary. Larger ones cost their logarithm, so a bad guess is no disaster.


_OPTIONS: dict[str, Any] = {"error_model": "numpy", "_nrt": False}


def strict(function: F) -> F:
    """A kernel whose arithmetic is not reordered or fused, and so gives the same bits on every machine."""
    return compiled(function, **_OPTIONS)


def strict_helper(function: F) -> F:
    """One that only other kernels call. Unlike `njit`, this doesn't compile it anew for each constant."""
    return register_jitable(no_cpython_wrapper=True, no_cfunc_wrapper=True, **_OPTIONS)(function)


def strict_inlined(function: F) -> F:
    return register_jitable(no_cpython_wrapper=True, no_cfunc_wrapper=True, forceinline=True, **_OPTIONS)(
        function
    )


def blank(numbers: int) -> Ints:
    """A tape with room for writing that many."""
    tape = np.zeros(5 + 5 * numbers, dtype=np.int64)
    tape[:3] = START, 32 * (len(tape) - 2), True
    return tape


def holding(bodies: Sequence[bytes]) -> tuple[Ints, Ints]:
    """A tape for reading those, and in two rows the bits at which each starts and stops."""
    data = b"".join([bytes(START // 8), *bodies, bytes(12)])
    ends = 8 * np.array([START // 8, *map(len, bodies)]).cumsum()
    return np.frombuffer(data, "<u4", count=len(data) // 4).astype(np.int64), np.array([ends[:-1], ends[1:]])


def to_bytes(tape: Ints) -> bytes:
    return tape.astype("<u4").tobytes()[START // 8 : (tape[AT] + 7) // 8]


@strict_inlined
def bit_length(value: int) -> int:
    return 64 - leading_zeros(value)  # type: ignore[call-arg]


@strict_inlined
def _ahead(tape: Ints) -> int:
    """At least the next 32 bits. Past its stop a tape repeats itself, so a reader checks `AT` at the end."""
    word = np.uint64(min(tape[AT], tape[STOP]) >> 5)
    return (tape[word] | tape[word + np.uint64(1)] << 32) >> (tape[AT] & 31)


@strict_helper
def code_bits(tape: Ints, value: int, count: int) -> int:
    """The lowest `count` bits, at most 63."""
    result = done = 0
    while done < count:
        some = min(count - done, 31)
        part = (value >> done if tape[WRITING] else _ahead(tape)) & ((1 << some) - 1)
        if tape[WRITING]:
            word, shifted = tape[AT] >> 5, part << (tape[AT] & 31)
            tape[word] |= shifted & 0xFFFFFFFF
            tape[word + 1] |= shifted >> 32
        tape[AT] += some
        result, done = result | part << done, done + some
    return result


@strict_helper
def _code_slowly(tape: Ints, value: int, low_bits: int) -> int:
    quotient, zeros = value >> low_bits, 0
    wanted = quotient if quotient < _PLAIN else _PLAIN - 2 + bit_length(quotient - _PLAIN + 2)
    while zeros < _PLAIN + 62 and not code_bits(tape, 1 if zeros == wanted else 0, 1):
        zeros += 1
    extra = max(zeros - _PLAIN + 1, 0)
    beyond = code_bits(tape, quotient - _PLAIN + 2, extra) | 1 << extra
    return (beyond + _PLAIN - 2 if extra else zeros) << low_bits | code_bits(tape, value, low_bits)


@strict_inlined
def _code_quickly(tape: Ints, value: int, low_bits: int) -> int:
    ahead = _ahead(tape)
    zeros: int = trailing_zeros(ahead | 1 << _PLAIN)  # type: ignore[call-arg]
    if zeros == _PLAIN or low_bits >= 32 - _PLAIN:  # A writer always comes here, as its tape is blank ahead.
        return _code_slowly(tape, value, low_bits)
    tape[AT] += zeros + 1 + low_bits
    return zeros << low_bits | (ahead >> zeros + 1) & ((1 << low_bits) - 1)


@strict_helper
def code_count(tape: Ints, value: int, low_bits: int) -> int:
    """A number that is not negative, and is expected to be about 2^low_bits."""
    return _code_quickly(tape, value, low_bits)


@strict_inlined
def code_often(tape: Ints, value: int, usual: int) -> int:
    """`code_signed` for an inner loop. Each use lengthens the first run's compiling."""
    folded = _code_quickly(tape, value << 1 ^ value >> 63, bit_length(usual))
    return folded >> 1 ^ -(folded & 1)


@strict_helper
def code_signed(tape: Ints, value: int, usual: int) -> int:
    """A number within ±2^62, whose size is expected to be about `usual`."""
    return code_often(tape, value, usual)


@strict_inlined
def rounded(value: float) -> int:
    return int(np.rint(min(max(value, -(2.0**60)), 2.0**60)))


@strict_helper
def code_any(tape: Ints, value: int) -> int:
    """A number that is not negative, of any size."""
    length = code_count(tape, bit_length(value), 4)
    return code_bits(tape, value, length - 1) | 1 << length - 1 if length else 0
