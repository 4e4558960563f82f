"""The scratch file. A ticket says where a blob is and how long, so the shelf keeps no index."""

from collections.abc import Sequence
from itertools import pairwise, starmap
from typing import BinaryIO

import msgspec
import numpy as np

from driftmap.graph.tools.ragged import ints, starts_of
from driftmap.model.arrays import Ints
from driftmap.model.messages import Record
from driftmap.system.files import Scratch

SIZE_BITS = 20
_TAIL_BYTES = 1 << 18  # The newest blobs are written this many at a time.
_GAP_BYTES = 1 << 13  # Reading through a shorter gap is quicker than another read.
_SPAN_BITS = 18  # No read is much longer than this.

_encode = msgspec.msgpack.Encoder().encode
_decode = msgspec.msgpack.Decoder(list[tuple[int, int, int, int, int, bytes]]).decode


class Shelf:
    """Append-only. What a full disk refuses stays in memory."""

    def __init__(self, file: BinaryIO) -> None:
        self._file = Scratch(file)
        self._written, self._tail = 0, bytearray()

    def put(self, data: bytes, sizes: Ints) -> Ints:
        """Stores blobs that are laid end to end. Tickets ascend."""
        offsets = self._written + len(self._tail) + starts_of(sizes)[:-1]
        self._tail += data
        if len(self._tail) >= _TAIL_BYTES and self._file.try_write(self._written, self._tail):
            self._written, self._tail = self._written + len(self._tail), bytearray()
        return offsets << SIZE_BITS | sizes

    def get(self, tickets: Ints) -> bytes:
        """The blobs of ascending tickets, end to end."""
        starts = tickets >> SIZE_BITS
        ends = starts + sizes_of(tickets)
        spans = np.where(starts < self._written, starts >> _SPAN_BITS, -1)
        breaks = np.flatnonzero((starts[1:] - ends[:-1] > _GAP_BYTES) | (spans[1:] != spans[:-1])) + 1
        blobs, lows, highs = [], starts.tolist(), ends.tolist()
        for a, b in pairwise([0, *breaks.tolist(), len(tickets)] if len(tickets) else []):
            base = lows[a]
            data = self._read(base, highs[b - 1])
            blobs += [data[lows[i] - base : highs[i] - base] for i in range(a, b)]
        return b"".join(blobs)

    def put_records(self, records: Sequence[Record]) -> Ints:
        blobs = list(map(_encode, map(msgspec.structs.astuple, records)))
        return self.put(b"".join(blobs), ints(map(len, blobs)))

    def get_records(self, tickets: Ints) -> list[Record]:
        array_head = b"\xdd" + len(tickets).to_bytes(4)
        return list(starmap(Record, _decode(array_head + self.get(tickets))))

    def _read(self, start: int, end: int) -> bytes:
        if start >= self._written:
            return bytes(self._tail[start - self._written : end - self._written])
        return self._file.read(start, end - start)


def sizes_of(tickets: Ints) -> Ints:
    return tickets & ((1 << SIZE_BITS) - 1)
