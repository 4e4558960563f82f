"""When each measurement was stored. A shift has a third of a million batches, so old ones are packed."""

from bisect import bisect_left, bisect_right
from collections.abc import Sequence

import numpy as np

from driftmap.engines.clustered.wire import bits
from driftmap.engines.clustered.wire.rounding import TICKS_PER_S, gaps

_PAGE_BATCHES = 256


class Times:
    def __init__(self, pages: Sequence[bytes] = ()) -> None:
        self._pages = list(pages[:-1])
        self._page_ends = [int(bits.unpack(page)[0].sum()) for page in self._pages]
        self._ends: list[int] = []  # Of the open page: each batch's last seq, and its time.
        self._ticks: list[int] = []
        if pages:
            self._ends, self._ticks = (column.cumsum().tolist() for column in bits.unpack(pages[-1]))

    @property
    def last_seq(self) -> int:
        return self._ends[-1] if self._ends else -1

    def add(self, last_seq: int, taken_s: float) -> None:
        ticks = int(taken_s * TICKS_PER_S)
        if self._ticks and self._ticks[-1] == ticks:
            self._ends[-1] = last_seq
            return
        if len(self._ends) == _PAGE_BATCHES:
            self._pages.append(self._open_page())
            self._page_ends.append(self._ends[-1])
            self._ends, self._ticks = [], []
        self._ends.append(last_seq)
        self._ticks.append(ticks)

    def taken_s(self, seq: int) -> float:
        """As finely as a record states it."""
        page = bisect_left(self._page_ends, seq)
        if page == len(self._pages):
            return self._ticks[bisect_left(self._ends, seq)] / TICKS_PER_S
        ends, ticks = map(np.cumsum, bits.unpack(self._pages[page]))
        return int(ticks[ends.searchsorted(seq)]) / TICKS_PER_S

    def first_seq_within(self, age_s: float) -> int:
        """The first that was stored no longer than that before the newest, as far as the open page goes."""
        at = bisect_right(self._ticks, self._ticks[-1] - age_s * TICKS_PER_S)
        return self._ends[max(at - 1, 0)] + 1

    def pages(self, first: int) -> list[bytes]:
        """From that one on. The last is still open."""
        return [*self._pages[first:], self._open_page()]

    def _open_page(self) -> bytes:
        return bits.pack(gaps(self._ends), gaps(self._ticks))
