"""The archive's unit on disk: a few kilobytes of one source's records, in the order of their stream."""

import zlib
from collections.abc import Iterator, Sequence
from typing import NamedTuple

import msgspec

from driftmap.exchange.storage.archive import fingerprint
from driftmap.exchange.wire import encode
from driftmap.model.messages import Record
from driftmap.model.spans import Held

BLOCK_BYTES = 3800  # Within one of SQLite's pages.
_ENTRY_BYTES = 18  # Besides the body.
_GAP_CELLS = 512  # A wider gap may hold another block, and blocks that interleave are slower to read.

# Topic, first, width, revision, body, stop and live.
_decode = msgspec.msgpack.Decoder(list[tuple[int, int, int, int, bytes, int, bool]]).decode


class Label(NamedTuple):
    """What must be known of a block even if its data are damaged."""

    owner: int
    life: int
    first_stop: int
    last_stop: int
    digest: int
    data_crc: int


def cut(rows: Sequence[Held]) -> Iterator[Sequence[Held]]:
    """One source's records, as blocks."""
    start = size = 0
    for place, held in enumerate(rows):
        size += len(held.record.body) + _ENTRY_BYTES
        if place > start and (size > BLOCK_BYTES or held.stop - rows[place - 1].stop > _GAP_CELLS):
            yield rows[start:place]
            start, size = place, len(held.record.body) + _ENTRY_BYTES
    if rows:
        yield rows[start:]


def write(rows: Sequence[Held]) -> tuple[Label, bytes]:
    data = encode(
        [((r := h.record).topic, r.first, r.last - r.first, r.revision, r.body, h.stop, h.live) for h in rows]
    )
    digest = sum(fingerprint(held.stop) for held in rows)
    return Label(
        rows[0].record.owner, rows[0].life, rows[0].stop, rows[-1].stop, digest, zlib.crc32(data)
    ), data


def spans(rows: Sequence[Held]) -> dict[int, tuple[int, int]]:
    """By topic: the least `first` and the greatest `last`."""
    found: dict[int, tuple[int, int]] = {}
    for held in rows:
        record = held.record
        first, last = found.get(record.topic) or (record.first, record.last)
        found[record.topic] = min(first, record.first), max(last, record.last)
    return found


def read(label: Label, data: bytes) -> list[Held]:
    return [
        Held(Record(label.owner, topic, first, first + width, revision, body), label.life, stop, live)
        for topic, first, width, revision, body, stop, live in _decode(data)
    ]
