"""Checksums of a log from its start to any seq.

Up to release 0.4.2 they left out a survey's `supersedes`, as an extra field. Release 0.5.0 did so only as far
as it found digests in the notes. So a mark also agrees if it does without the log's first few of those.
"""

import zlib
from array import array
from collections.abc import Mapping, Sequence

import msgspec

from driftmap.engines.clustered.path.store import ReadLog
from driftmap.model.measurements import Measurement, Survey

NOTE, MARKS_NOTE = b"digests of the log", b"checksums at marks"
_BLOCK = 1024  # Measurements between the checksums that are noted, so that no start reads the whole log.
_SAMPLE = 8  # Measurements in a mark of release 0.3.
_MINUS_ZERO, _ZERO = map(msgspec.msgpack.encode, (-0.0, 0.0))


def digit_of(m: Measurement) -> int:
    """For a `Trail`."""
    return zlib.crc32(_said(m)) & 3


def _said(m: Measurement) -> bytes:
    return msgspec.msgpack.encode(_timeless(m)).replace(_MINUS_ZERO, _ZERO)


def _timeless(m: Measurement) -> Measurement:
    """Any other `model` of a survey is an extra field, and no release has counted those."""
    if type(m) is Survey and m.model != "pose":
        return msgspec.structs.replace(m, t=0.0, model=None)
    return msgspec.structs.replace(m, t=0.0)


class Checksums:
    def __init__(self, read_log: ReadLog, notes: Mapping[bytes, bytes]) -> None:
        self._read_log = read_log
        self._before = (
            msgspec.msgpack.decode(notes[NOTE], type=list[int]) if NOTE in notes else [0]
        )  # By block.
        self._noted = len(self._before)
        # By seq. The highest is worked out again, which would show another log beside these notes.
        self._known = dict[int, int](
            msgspec.msgpack.decode(notes[MARKS_NOTE])[:-1] if MARKS_NOTE in notes else ()
        )
        self._noted_known = len(self._known)
        self._superseding, self._searched = list[int](), -1  # The seqs of such surveys, up to that one.
        self._older: dict[int, list[int]] = {}  # By seq: the checksums without them.
        # For the last two blocks: the CRC and the size of their first measurements, for each count.
        self._recent: dict[int, array[int] | None] = {}

    def digits_of(self, batch: Sequence[Measurement]) -> bytes:
        """Of the log's next measurements, which it then need not read back."""
        digits, recent = bytearray(), self._recent
        for m in batch:
            said, (block, at) = _said(m), divmod(m.seq, _BLOCK)
            digits.append(zlib.crc32(said) & 3)
            if not at:
                self._recent = recent = {block - 1: recent.get(block - 1), block: array("I", [0, 0])}
            if (sums := recent.get(block)) and len(sums) == 2 * at + 2:
                sums.extend((zlib.crc32(said, sums[-2]), sums[-1] + len(said)))
        return bytes(digits)

    def extended(self, more: Sequence[Measurement]) -> "Checksums":
        """Of the log as it would be with these. It may be called from any thread."""
        start = more[0].seq

        def read(first: int, last: int) -> list[Measurement]:
            later = more[max(first - start, 0) : max(last + 1 - start, 0)]
            return [*self._read_log(first, min(last, start - 1)), *later]

        longer = Checksums(read, {})
        longer._before = self._before.copy()
        longer._superseding, longer._searched = self._superseding, self._searched
        return longer

    def at(self, seq: int) -> int:
        """Where it has agreed with a mark, it is that mark's: holders compare the two."""
        if seq in self._known:
            return self._known[seq]
        self._digest(block := seq // _BLOCK)
        return self._crc(block * _BLOCK, seq, self._before[block]) & 0xFFFF

    def has(self, seq: int, checksum: int, is_sampled: bool = False) -> bool:
        if is_sampled:
            return (
                zlib.crc32(self._encoded(max(seq + 1 - _SAMPLE, 0), seq, plain_until=seq)) & 0xFFFF
                == checksum
            )
        if seq not in self._known:
            self._known[seq] = self.at(seq)
        if self._known[seq] != checksum and checksum in self._older_at(seq):
            self._known[seq] = checksum
        return self._known[seq] == checksum

    def _older_at(self, seq: int) -> list[int]:
        if seq not in self._older:
            for first in range(self._searched + 1, seq + 1, _BLOCK):
                surveys = (
                    m for m in self._read_log(first, min(first + _BLOCK - 1, seq)) if isinstance(m, Survey)
                )
                self._superseding = self._superseding + [m.seq for m in surveys if m.supersedes is not None]
            self._searched = max(self._searched, seq)
            limits = [survey for survey in self._superseding if survey <= seq]
            self._older[seq] = [self._from_start(seq, limit) for limit in (-1, *limits) if limits]
        return self._older[seq]

    def _from_start(self, seq: int, plain_until: int) -> int:
        crc = 0
        for first in range(0, seq + 1, _BLOCK):
            crc = self._crc(first, min(first + _BLOCK - 1, seq), crc, plain_until)
        return crc & 0xFFFF

    def take_notes(self, last_seq: int) -> dict[bytes, bytes | None]:
        """It keeps up with a log that ends at that seq, a block at a time."""
        self._digest(min(len(self._before), last_seq // _BLOCK))
        is_new, self._noted = len(self._before) > self._noted, len(self._before)
        notes: dict[bytes, bytes | None] = {NOTE: msgspec.msgpack.encode(self._before)} if is_new else {}
        if len(self._known) > self._noted_known:
            self._noted_known = len(self._known)
            notes[MARKS_NOTE] = msgspec.msgpack.encode(sorted(self._known.items()))
        return notes

    def _digest(self, blocks: int) -> None:
        for block in range(len(self._before), blocks + 1):
            self._before.append(self._crc((block - 1) * _BLOCK, block * _BLOCK - 1, self._before[-1]))

    def _crc(self, first: int, last: int, before: int, plain_until: int = -1) -> int:
        """From the start of a block. A CRC is linear, so the list's header can be put in afterwards."""
        count, sums = last + 1 - first, self._recent.get(first // _BLOCK)
        if plain_until < 0 and sums and len(sums) > 2 * count:
            header, zeros = msgspec.msgpack.encode([None] * count)[:-count], bytes(sums[2 * count + 1])
            return sums[2 * count] ^ zlib.crc32(zeros) ^ zlib.crc32(header + zeros, before)
        return zlib.crc32(self._encoded(first, last, plain_until).replace(_MINUS_ZERO, _ZERO), before)

    def _encoded(self, first: int, last: int, plain_until: int) -> bytes:
        """It leaves out the times, which no sum depends on, and `supersedes` up to that seq."""
        some = [*map(_timeless, self._read_log(first, last))]
        for m in (m for m in some[: max(plain_until + 1 - first, 0)] if isinstance(m, Survey)):
            m.supersedes = None
        return msgspec.msgpack.encode(some)
