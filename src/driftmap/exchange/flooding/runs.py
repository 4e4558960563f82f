"""Records as ranges of cells.

What an owner publishes in one life is a stream, in which each record takes one cell for every 16 bytes of its
body. A position in a stream therefore measures bytes, any range can be asked of any neighbour, and a record
of any size can be cut to fit a datagram. A superseded record leaves a hole.

A run is everything that its sender holds in a range. Its shape goes with its stream's number: the count of
its heads, if there are few and it ends with the last of their records, or else 0. Its numbers are its start;
with a shape of 0, its cells, twice the count of its heads, and the length of any lead (the rest of a record
that began earlier), for which that count has one added; and the heads.

A head is a code for the topic and three flags, the body's length, and then only those of three numbers that
are not zero: how far its start, width and revision are from what the run's last record of that topic would
suggest. Before it may come a 0 and the cells skipped. A run refers to nothing outside itself, so it can be
passed on as it came.
"""

from collections.abc import Iterable
from typing import NamedTuple

import msgspec

from driftmap.exchange import varints
from driftmap.exchange.varints import fold, unfold
from driftmap.exchange.wire import Malformed
from driftmap.model.messages import TOPICS, Record

CELL_BYTES = 16
MAX_BODY_BYTES = 2**26
MAX_CELLS = 2**48
SHAPES = 8
SHORT_TOPIC = 16  # The codes of this topic and the next 15 take one byte.
_RUN_OVERHEAD_BYTES = 16  # The most that a run takes besides its heads and bodies, in any likely stream.
_LIMIT = 2**63
_NO_RECORD = Record(0, 0, -1, -1, 0, b"")


class Head(NamedTuple):
    """A record without its owner or body."""

    topic: int
    first: int
    last: int
    revision: int
    length: int


# Its first cell and its body's length. The record's own body may be cut short.
Piece = tuple[int, int, Record]


class Packed(msgspec.Struct, gc=False):
    """A run as it goes into a datagram."""

    start: int
    stop: int
    shape: int
    numbers: bytes
    bodies: bytes


class Run(msgspec.Struct, gc=False):
    """A run that has been read. Only its last piece may be cut short."""

    start: int
    stop: int
    shape: int
    numbers: list[int]
    bodies: bytes
    lead: int
    pieces: list[Piece]

    def packed(self) -> Packed:
        return Packed(self.start, self.stop, self.shape, varints.write(self.numbers), self.bodies)


def cells_of(length: int) -> int:
    return -(-length // CELL_BYTES) or 1


def head_of(record: Record) -> Head:
    return Head(record.topic, record.first, record.last, record.revision, len(record.body))


def is_sound(topic: int, first: int, last: int, revision: int, length: int) -> bool:
    return (
        0 <= topic < TOPICS
        and 0 <= first <= last < _LIMIT
        and 0 <= revision < _LIMIT
        and 0 <= length <= MAX_BODY_BYTES
    )


def pack(pieces: Iterable[Piece], start: int, stop: int, have: int, room_bytes: int) -> Packed:
    """As much of `start..stop` as fits, which may be nothing. A hole at the end is reported in full."""
    heads, bodies, lead, reached, whole = [], [], 0, start, -1
    latest: dict[int, Record] = {}  # By topic.
    room_bytes -= _RUN_OVERHEAD_BYTES
    for cell, length, record in pieces:
        if cell >= stop:
            reached = min(cell, have)
            break
        head = b""
        if cell >= start:
            head = _write_head(record, length, cell - reached, latest.get(record.topic, _NO_RECORD))
            latest[record.topic] = record
            room_bytes -= len(head)
        begin, whole = max(cell, start), cell + cells_of(length)
        end = min(whole, stop)
        part = record.body[(begin - cell) * CELL_BYTES : (end - cell) * CELL_BYTES]
        if len(part) > room_bytes:
            end = begin + room_bytes // CELL_BYTES
            if end <= begin:
                reached = begin
                break
            part = part[: (end - begin) * CELL_BYTES]
        if head:
            heads.append(head)
        else:
            lead = len(part)
        bodies.append(part)
        room_bytes -= len(part)
        reached = end
        if end < whole:
            break
    else:
        reached = have
    shape = len(heads) if reached == whole and not lead and len(heads) < SHAPES else 0
    counts = () if shape else (reached - start, *((2 * len(heads) + 1, lead) if lead else (2 * len(heads),)))
    return Packed(start, reached, shape, varints.write((start, *counts)) + b"".join(heads), b"".join(bodies))


def _write_head(record: Record, length: int, gap: int, before: Record) -> bytes:
    skipped, revised = record.first - before.last - 1, record.revision - before.revision
    widened = record.last - record.first - (before.last - before.first)
    fields = [(record.topic ^ SHORT_TOPIC) * 8 + 1, length]
    for bit, step in enumerate((fold(skipped), fold(widened), fold(revised))):
        if step:
            fields[0] += 1 << bit
            fields.append(step)
    return varints.write([0, gap, *fields] if gap else fields)


def unpack(owner: int, shape: int, numbers: list[int], place: int, bodies: bytes, offset: int) -> Run:
    """The run of that shape whose numbers begin at `place`, and whose bodies begin at `offset`."""
    try:
        return _unpack(owner, shape, numbers, place, bodies, offset)
    except IndexError:
        raise Malformed("a run is cut short") from None


def _unpack(owner: int, shape: int, numbers: list[int], place: int, bodies: bytes, offset: int) -> Run:
    start, count, at, lead, stop = numbers[place], shape, place + 1, 0, MAX_CELLS - 1
    if not shape:
        stop, (count, has_lead) = start + numbers[at], divmod(numbers[at + 1], 2)
        lead, at = numbers[at + 2] if has_lead else 0, at + 2 + has_lead
    end, cell = offset + lead, start - (-lead // CELL_BYTES)
    if cell > stop or stop >= MAX_CELLS:
        raise Malformed("a run is out of range")
    pieces = []
    latest: dict[int, Record] = {}
    for _ in range(count):
        if not numbers[at]:
            cell, at = cell + numbers[at + 1], at + 2
        code, length = numbers[at] - 1, numbers[at + 1]
        at += 2
        topic = code >> 3 ^ SHORT_TOPIC
        before = latest.get(topic, _NO_RECORD)
        first, width, revision = before.last + 1, before.last - before.first, before.revision
        if code & 1:
            first, at = first + unfold(numbers[at]), at + 1
        if code & 2:
            width, at = width + unfold(numbers[at]), at + 1
        if code & 4:
            revision, at = revision + unfold(numbers[at]), at + 1
        if cell >= stop or not is_sound(topic, first, first + width, revision, length):
            raise Malformed("a record lies outside its run, or its head is out of range")
        size = min(length, (stop - cell) * CELL_BYTES)
        latest[topic] = record = Record(
            owner, topic, first, first + width, revision, bodies[end : end + size]
        )
        pieces.append((cell, length, record))
        end += size
        cell += -(-length // CELL_BYTES) or 1
    if end > len(bodies) or (shape and cell > stop):
        raise Malformed("a run's bodies don't match its heads")
    return Run(start, cell if shape else stop, shape, numbers[place:at], bodies[offset:end], lead, pieces)
