"""When each measurement was stored. A shift has a third of a million batches, so old ones are deflated."""

import zlib
from array import array
from bisect import bisect_left

import numpy as np

from driftmap.engines.clustered.wire.contents import TICKS_PER_S

_BLOCK_BATCHES = 1024


class Times:
    def __init__(self) -> None:
        self._blocks: list[bytes] = []
        self._block_ends: list[int] = []
        self._ends, self._ticks = array("q"), array("q")

    def add(self, last_seq: int, taken_s: float) -> None:
        if len(self._ends) == _BLOCK_BATCHES:
            self._blocks.append(zlib.compress(np.diff([self._ends, self._ticks], prepend=0).tobytes(), 1))
            self._block_ends.append(self._ends[-1])
            self._ends, self._ticks = array("q"), array("q")
        self._ends.append(last_seq)
        self._ticks.append(int(taken_s * TICKS_PER_S))

    def taken_s(self, seq: int) -> float:
        """As finely as a record states it."""
        block = bisect_left(self._block_ends, seq)
        if block == len(self._blocks):
            return self._ticks[bisect_left(self._ends, seq)] / TICKS_PER_S
        gaps = np.frombuffer(zlib.decompress(self._blocks[block]), dtype=np.int64)
        ends, ticks = gaps.reshape(2, -1).cumsum(axis=1)
        return int(ticks[ends.searchsorted(seq)]) / TICKS_PER_S
