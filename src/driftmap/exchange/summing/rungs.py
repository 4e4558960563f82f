"""The boundaries that a robot has of a sum, as varints: the newest, and then the steps down to the others.

An ask names them all, since the neighbour may have come by one long difference, and so lack any given one.
A step is doubled, and an odd number stands for half as many steps of one.
"""

from collections.abc import Sequence
from itertools import groupby, pairwise

from driftmap.exchange import varints

MOST_RUNGS = 128


def write(rungs: Sequence[int]) -> bytes:
    """The newest first."""
    numbers = list(rungs[:1])
    for step, alike in groupby(high - low for high, low in pairwise(rungs[:MOST_RUNGS])):
        count = len(list(alike))
        numbers += [2 * count + 1] if step == 1 else [2 * step] * count
    return varints.write(numbers)


def read(data: bytes) -> list[int]:
    numbers = varints.read(data)
    rungs = numbers[:1]
    for number in numbers[1:MOST_RUNGS]:
        last, size = rungs[-1], number >> 1
        rungs += range(last - 1, last - 1 - min(size, MOST_RUNGS), -1) if number & 1 else [last - size]
    return rungs[:MOST_RUNGS]
