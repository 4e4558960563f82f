"""A version of a sum is kept as arrays of whole numbers. Each begins with where each of its parts starts.

A body has two halves, which are read apart: see `headings` and `table_versions`. The kernel for each reads
several framed halves in a row or, given one empty frame, writes one.
"""

from collections.abc import Sequence

import numpy as np
from numpy.typing import ArrayLike

from driftmap.engines.clustered.wire.coder import (
    fill,
    stage,
)
from driftmap.model.arrays import Ints
from driftmap.system.compiling import compiled_with

MOST_BYTES = 160  # That a number can be coded in.
brief = compiled_with(nogil=False, boundscheck=True)  # Handing the GIL over would take longer.


def packed(parts: Sequence[ArrayLike]) -> Ints:
    flat = [np.asarray(part, np.int64).ravel() for part in parts]
    return np.concatenate([np.cumsum([len(flat) + 1, *map(len, flat)]), *flat])


@stage
def part_of(numbers: Ints, n: int, width: int) -> Ints:
    part = numbers[numbers[n] : numbers[n + 1]]
    return part.reshape(len(part) // width, width)


@stage
def repacked(parts: list[Ints]) -> Ints:
    size = len(parts) + 1
    for each in parts:
        size += each.size
    out, size = np.empty(size, np.int64), len(parts) + 1
    for n, each in enumerate(parts):
        out[n], size = size, size + each.size
        fill(out[out[n] : size], each.reshape(each.size))
    out[len(parts)] = size
    return out
