"""An adaptive binary range coder for signed 64-bit numbers, whose kernels both write and read.

Each call is given the value when writing, and returns it either way, so a format is described once. A number
goes as whether it is zero, how many bits longer or shorter it is than expected, its bits and its sign. Each
decision has a probability in each context. Bodies are too short to learn those, so they start from
`priors`, which are part of the stored format.
"""

from itertools import accumulate
from math import frexp
from typing import Any

import numpy as np
from numpy.typing import NDArray

from driftmap.engines.clustered.wire import priors
from driftmap.model.arrays import Ints
from driftmap.system.compiling import compiled, compiled_for, compiled_with

Bytes = NDArray[np.uint8]
Coder = Ints  # Its registers, which contexts it has used, their probabilities, and then its bytes.

# Each context, and how many variants it has.
VARIANTS = {
    "HEAD": 3,
    "NAME": 4,
    "SIDE": 4,
    "ROBOT": 6,
    "GAP": 3,
    "START": 5,
    "FILLS": 2,
    "REPEATS": 2,
    "SPAN": 3,
    "BESIDE": 8,
    "OFFSET": 12,
    "TICK": 4,
    "FIT": 3,
    "COUNT": 5,
    "ID": 2,
    "ROW": 3,
    "FIELD": 3,
    "SKIP": 5,
    "TOUCHED": 9,
    "COARSE": 6,
    "NOMINAL": 6,
    "DIAGONAL": 8,
    "NEXT": 10,
    "OLD_ENTRY": 6,
    "NEW_ENTRY": 24,
    "VECTOR": 8,
}
Context = dict(zip(VARIANTS, accumulate(VARIANTS.values(), initial=0), strict=False))  # Each one's first.
_ZERO, _SHORTER, _DOWN, _UP, _SECOND_BIT, _SIGN, SLOTS = 0, 8, 9, 17, 25, 28, 29  # A context's decisions.
DECISIONS = SLOTS * sum(VARIANTS.values())
READING, WRITING, COUNTING = range(3)
_MODE, _LOW, _RANGE, _AT, _END, _USED = range(6)
_CHANCES = _USED + DECISIONS // SLOTS
BYTES = _CHANCES + DECISIONS
_WIDTH, _CHANCE_BITS, _RATE, _MOST_RAW = 48, 16, 5, 24
_LONG = 254  # In place of a length: four bytes follow.
_PADDING = _WIDTH // 8  # A reader sees this far ahead, and takes what is past the end for zeros.
_NUMBER = "i8(i8[::1], i8, i8, i8)"  # Or a kernel is compiled again for each constant that it is given.
# None has fast maths, since every machine must make the same guesses. A body may not be what it seems, so a
# format's kernels check their bounds. Those that make no arrays count no references: that is slow.
_BARE: dict[str, Any] = {"_nrt": False, "error_model": "numpy"}
_inlined = compiled_with(forceinline=True, no_cpython_wrapper=True, **_BARE)
stage = compiled_with(boundscheck=True, no_cpython_wrapper=True, error_model="numpy")
detail = compiled_with(boundscheck=True, forceinline=True, no_cpython_wrapper=True, **_BARE)


PRIORS = np.frombuffer(bytes.fromhex("".join(priors.PRIORS.split()[2::3])), np.uint8).copy()


@compiled_for("void(i8[::1], i8[::1])", **_BARE)
def fill(out: Ints, values: Ints) -> None:
    """Several times as quick as assigning to a slice."""
    for i in range(min(len(out), len(values))):
        out[i] = values[i]


@stage
def extended(rows: Ints, more: int) -> Ints:
    """A copy, with so many more rows of -1."""
    out = np.empty((len(rows) + more, rows.shape[1]), np.int64)
    flat = out.reshape(out.size)
    fill(flat, rows.reshape(rows.size))
    for at in range(rows.size, out.size):
        flat[at] = -1
    return out


@stage
def opened(mode: int, most_bytes: int) -> Coder:
    """When `COUNTING`, its bytes are how often each decision was no and yes, and then raw bits by context."""
    tallies = 3 * DECISIONS * (mode == COUNTING)
    coder = np.empty(BYTES + tallies + most_bytes + _PADDING, np.int64)
    coder[_MODE] = mode
    for at in range(tallies):
        coder[BYTES + at] = 0
    return coder


def framed(data: bytes) -> bytes:
    """With its length before it."""
    return (bytes([len(data)]) if len(data) < _LONG else bytes([_LONG]) + len(data).to_bytes(4)) + data


def frame_at(data: bytes, at: int) -> tuple[int, int]:
    """Where its bytes start and stop."""
    if data[at] < _LONG:
        return at + 1, at + 1 + data[at]
    return at + 5, at + 5 + (data[at + 1] << 24 | data[at + 2] << 16 | data[at + 3] << 8 | data[at + 4])


_frame_at = _inlined(frame_at)


@detail
def begin(coder: Coder, data: bytes, frame: int) -> int:
    """To read the frame that starts there, or to write. Returns where the next one starts."""
    start, stop = _frame_at(data, frame)
    if stop > len(data):
        raise ValueError("coded numbers end early")
    coder[_LOW], coder[_RANGE], coder[_AT], coder[_END] = 0, 1 << _WIDTH, BYTES, len(coder)
    for at in range(_USED, _CHANCES):
        coder[at] = 0
    if coder[_MODE] == READING:
        coder[_RANGE], coder[_END] = 1, BYTES + stop - start + _PADDING
        for at in range(stop - start + _PADDING):
            coder[BYTES + at] = data[start + at] if start + at < stop else 0
        for _ in range(_PADDING):
            _shift(coder)
    return stop


@compiled
def written(coder: Coder) -> Bytes:
    """It ends on the roundest number that will do."""
    low, size = coder[_LOW], 1 << _WIDTH
    while (low + size - 1) & -size >= low + coder[_RANGE]:
        size >>= 8
    coder[_LOW] = (low + size - 1) & -size
    _carry(coder)
    while coder[_LOW]:
        _shift(coder)
    return coder[BYTES : coder[_AT]].astype(np.uint8)


@_inlined
def writes(coder: Coder) -> bool:
    return bool(coder[_MODE] != READING)


@_inlined
def _carry(coder: Coder) -> None:
    at, carry = coder[_AT], coder[_LOW] >> _WIDTH
    coder[_LOW] &= (1 << _WIDTH) - 1
    while carry:
        at -= 1
        carry, coder[at] = (coder[at] + 1) >> 8, (coder[at] + 1) & 255


@_inlined
def _shift(coder: Coder) -> None:
    low, at = coder[_LOW], coder[_AT]
    if at == coder[_END]:
        raise ValueError("coded numbers end early")
    if coder[_MODE] == READING:
        coder[_LOW] = low << 8 | coder[at]
    else:
        coder[at], coder[_LOW] = low >> _WIDTH - 8, low << 8 & (1 << _WIDTH) - 1
    coder[_RANGE], coder[_AT] = coder[_RANGE] << 8, at + 1


@_inlined
def _narrow(coder: Coder, start: int, size: int) -> None:
    coder[_RANGE] = size
    if coder[_MODE] == READING:
        coder[_LOW] -= start
    else:
        coder[_LOW] += start
        _carry(coder)
    while coder[_RANGE] < 1 << _WIDTH - 8:
        _shift(coder)


@_inlined
def _first_slot(coder: Coder, context: int) -> int:
    """A short body uses few contexts, so each is filled when it is first used."""
    if not coder[_USED + context]:
        coder[_USED + context] = 1
        for slot in range(context * SLOTS, (context + 1) * SLOTS):
            coder[_CHANCES + slot] = 2 * np.int64(PRIORS[slot]) + 1 << _CHANCE_BITS - 9
    return context * SLOTS


@_inlined
def _decide(coder: Coder, slot: int, yes: bool) -> bool:
    if coder[_MODE] == COUNTING:
        coder[BYTES + 2 * slot + yes] += 1
        return yes
    chance = coder[_CHANCES + slot]
    split = (coder[_RANGE] >> _CHANCE_BITS) * chance
    if coder[_MODE] == READING:
        yes = coder[_LOW] >= split
    coder[_CHANCES + slot] += -(chance >> _RATE) if yes else ((1 << _CHANCE_BITS) - chance) >> _RATE
    _narrow(coder, split if yes else 0, coder[_RANGE] - split if yes else split)
    return yes


@_inlined
def _raw(coder: Coder, context: int, count: int, value: int) -> int:
    """The lowest `count` bits, each as likely 0 as 1."""
    if coder[_MODE] == COUNTING:
        coder[BYTES + 2 * DECISIONS + context] += count
        return value & ~(-1 << count)
    out = 0
    while count > 0:
        taken = min(count, _MOST_RAW)
        count, size, most = count - taken, coder[_RANGE] >> taken, (1 << taken) - 1
        part = value >> count & most if coder[_MODE] == WRITING else coder[_LOW] // size
        if part > most:
            raise ValueError("these are not coded numbers")
        _narrow(coder, part * size, size)
        out = out << taken | part
    return out


@compiled_for("b1(i8[::1], i8, b1)", **_BARE)
def flag(coder: Coder, context: int, value: bool) -> bool:
    return _decide(coder, _first_slot(coder, context), value)


@compiled_for("i8(f8)", **_BARE)
def length_of(size: float) -> int:
    """About how many bits a number of that size has."""
    return frexp(size)[1]


@compiled_for(_NUMBER, **_BARE)
def number(coder: Coder, context: int, expected: int, value: int) -> int:
    """`expected` is a guess at how many bits it has."""
    first, length = _first_slot(coder, context), min(max(expected, 1), 63)
    if _decide(coder, first + _ZERO + min(max(expected + 1, 0), 7), value == 0):
        return 0
    size, wanted = abs(value), 0  # That of the least number is itself, which has 64 bits.
    while writes(coder) and wanted < 64 and size >> wanted:
        wanted += 1
    if length > 1 and _decide(coder, first + _SHORTER, wanted < length):
        length, steps, side = length - 1, 0, 0
        while length > 1 and not _decide(coder, first + _DOWN + min(steps, 7), wanted == length):
            length, steps = length - 1, steps + 1
    else:
        steps = 0
        while length < 64 and not _decide(coder, first + _UP + min(steps, 7), wanted == length):
            length, steps = length + 1, steps + 1
        side = 1 + (steps > 0)
    if length > 1:
        top = 2 + _decide(coder, first + _SECOND_BIT + side, size >> length - 2 & 1 > 0)
        size = top << length - 2 | _raw(coder, context, length - 2, size)
    else:
        size = 1
    return -size if _decide(coder, first + _SIGN, value < 0) else size


@_inlined
def bounded(coder: Coder, value: int) -> int:
    if not 0 <= value <= 256 * (coder[_END] - BYTES):
        raise ValueError("these are not coded numbers")
    return value


@compiled_for(_NUMBER, **_BARE)
def count(coder: Coder, context: int, expected: int, value: int) -> int:
    """Of things that are yet to be coded, so that room can be made for them."""
    return bounded(coder, number(coder, context, expected, value))
