"""Records as ranges of cells.

What an owner publishes in one life is a stream, in which each record takes one cell for every 16 bytes of its
body. A position in a stream therefore measures bytes, any range can be asked of any neighbour, and a record
of any size can be cut to fit a datagram. A superseded record leaves a hole.

In a run, a record's head is a set of flags, the step from the last record's `last` to its `first`, and then
only those of its gap, topic, width, revision and length that differ from the last record's.
"""

from collections.abc import Iterable, Iterator
from typing import NamedTuple

from driftmap.exchange.wire import Malformed, Run, encode
from driftmap.model.messages import Record

CELL_BYTES = 16
MAX_BODY_BYTES = 2**26
_RUN_OVERHEAD_BYTES = 23  # The most that a run takes besides its heads and bodies, in any likely stream.
_LIMIT = 2**63


class Head(NamedTuple):
    """A record without its owner or body."""

    topic: int
    first: int
    last: int
    revision: int
    length: int


Piece = tuple[
    int, Head, bytes
]  # The cell at which a record starts, its head, and its body or the start of it.


def cells_of(length: int) -> int:
    return -(-length // CELL_BYTES) or 1


def head_of(record: Record) -> Head:
    return Head(record.topic, record.first, record.last, record.revision, len(record.body))


def is_sound(head: Head) -> bool:
    topic, first, last, revision, length = head
    return (
        0 <= topic < _LIMIT
        and 0 <= first <= last < _LIMIT
        and -_LIMIT <= revision < _LIMIT
        and 0 <= length <= MAX_BODY_BYTES
    )


def pack(stream: int, pieces: Iterable[Piece], start: int, stop: int, have: int, room_bytes: int) -> Run:
    """As much of `start..stop` as fits, which may be nothing. A hole at the end is reported in full."""
    heads: list[int] = []
    bodies, lead, reached, last_before = [], 0, start, -1
    before = (0, 0, 0, 0, 0)
    room_bytes -= _RUN_OVERHEAD_BYTES
    for cell, head, body in pieces:
        if cell >= stop:
            reached = min(cell, have)
            break
        fields = []
        if cell >= start:
            now = (cell - reached, head.topic, head.last - head.first, head.revision, head.length)
            fields = [0, head.first - last_before - 1]
            for bit in range(5):
                if now[bit] != before[bit]:
                    fields[0] |= 1 << bit
                    fields.append(now[bit])
            room_bytes -= len(encode(fields)) - 1
            before, last_before = now, head.last
        begin = max(cell, start)
        end = min(cell + cells_of(head.length), stop)
        part = body[(begin - cell) * CELL_BYTES : (end - cell) * CELL_BYTES]
        if len(part) > room_bytes:
            end = begin + room_bytes // CELL_BYTES
            if end <= begin:
                reached = begin
                break
            part = part[: (end - begin) * CELL_BYTES]
        if not fields:
            lead = len(part)
        heads += fields
        bodies.append(part)
        room_bytes -= len(part)
        reached = end
        if end < cell + cells_of(head.length):
            break
    else:
        reached = have
    return Run(stream, start, reached - start, heads, b"".join(bodies), lead)


def unpack(run: Run) -> list[Piece]:
    """The records that begin in a run. Only the last may be cut short."""
    try:
        return list(_pieces(run))
    except IndexError:
        raise Malformed("a record's head is cut short") from None


def _pieces(run: Run) -> Iterator[Piece]:
    heads, bodies, offset, stop = run.heads, run.bodies, run.lead, run.start + run.cells
    cell = run.start + -(-offset // CELL_BYTES)
    values, place, last = [0] * 5, 0, -1
    while place < len(heads):
        flags, first = heads[place], last + 1 + heads[place + 1]
        place += 2
        for bit in range(5):
            if flags >> bit & 1:
                values[bit] = heads[place]
                place += 1
        gap, topic, width, revision, length = values
        last = first + width
        head = Head(topic, first, last, revision, length)
        cell += gap
        if gap < 0 or cell >= stop or not is_sound(head):
            raise Malformed("a record lies outside its run, or its head is out of range")
        size = min(length, (stop - cell) * CELL_BYTES)
        yield cell, head, bodies[offset : offset + size]
        offset += size
        cell += cells_of(length)
    if offset != len(bodies) or run.lead > run.cells * CELL_BYTES:
        raise Malformed("a run's bodies don't match its heads")
