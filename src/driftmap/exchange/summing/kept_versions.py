"""The boundaries that a robot has of a sum, as varints: the newest, and then the steps down to the others.

An ask names them all, since the neighbour may have come by one long difference, and so lack any given one.
A step is doubled, and an odd number stands for half as many steps of one.
"""

from collections.abc import Sequence
from itertools import groupby, pairwise

from driftmap.exchange import varints

MOST_KEPT_VERSIONS = 128


def write(kept_versions: Sequence[int]) -> bytes:
    """The newest first."""
    numbers = list(kept_versions[:1])
    for step, alike in groupby(high - low for high, low in pairwise(kept_versions[:MOST_KEPT_VERSIONS])):
        count = len(list(alike))
        numbers += [2 * count + 1] if step == 1 else [2 * step] * count
    return varints.write(numbers)


def read(data: bytes) -> list[int]:
    numbers = varints.read(data)
    kept_versions = numbers[:1]
    for number in numbers[1:MOST_KEPT_VERSIONS]:
        last, size = kept_versions[-1], number >> 1
        kept_versions += (
            range(last - 1, last - 1 - min(size, MOST_KEPT_VERSIONS), -1) if number & 1 else [last - size]
        )
    return kept_versions[:MOST_KEPT_VERSIONS]
