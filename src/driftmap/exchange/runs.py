"""Records as ranges of cells.

What an owner publishes in one life is a stream, in which each record takes one cell for every 16 bytes of its
body. A position in a stream therefore measures bytes, any range can be asked of any neighbour, and a record
of any size can be cut to fit a datagram. A superseded record leaves a hole.

In a run, a record's head is its topic with five flags, and then only those of five numbers that are not zero:
the cells skipped before it, and how far its start, width, revision and length are from what the run's last
record of that topic would suggest.
"""

from collections.abc import Iterable, Iterator
from typing import NamedTuple

from driftmap.exchange.wire import Malformed, Run, encode
from driftmap.model.messages import Record

CELL_BYTES = 16
MAX_BODY_BYTES = 2**26
_RUN_OVERHEAD_BYTES = 23  # The most that a run takes besides its heads and bodies, in any likely stream.
_LIMIT = 2**63
_FLAGS = 5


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


_NO_HEAD = Head(0, -1, -1, 0, 0)


def cells_of(length: int) -> int:
    return -(-length // CELL_BYTES) or 1


def head_of(record: Record) -> Head:
    return Head(record.topic, record.first, record.last, record.revision, len(record.body))


def is_sound(head: Head) -> bool:
    topic, first, last, revision, length = head
    return (
        0 <= topic < 256
        and 0 <= first <= last < _LIMIT
        and 0 <= revision < _LIMIT
        and 0 <= length <= MAX_BODY_BYTES
    )


def pack(stream: int, pieces: Iterable[Piece], start: int, stop: int, have: int, room_bytes: int) -> Run:
    """As much of `start..stop` as fits, which may be nothing. A hole at the end is reported in full."""
    heads: list[int] = []
    bodies, lead, reached = [], 0, start
    latest: dict[int, Head] = {}  # By topic.
    room_bytes -= _RUN_OVERHEAD_BYTES
    for cell, head, body in pieces:
        if cell >= stop:
            reached = min(cell, have)
            break
        fields = []
        if cell >= start:
            fields = _write_head(head, cell - reached, latest.get(head.topic, _NO_HEAD))
            latest[head.topic] = head
            room_bytes -= len(encode(fields)) - 1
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


def _write_head(head: Head, gap: int, before: Head) -> list[int]:
    widened = head.last - head.first - (before.last - before.first)
    revised, grown = head.revision - before.revision, head.length - before.length
    fields = [head.topic << _FLAGS]
    for bit, step in enumerate((gap, head.first - before.last - 1, widened, revised, grown)):
        if step:
            fields[0] |= 1 << bit
            fields.append(step)
    return fields


def _read_head(code: int, fields: Iterator[int], before: Head) -> tuple[int, Head]:
    # A missing field puts the head out of range.
    steps = [next(fields, -_LIMIT) if code >> bit & 1 else 0 for bit in range(_FLAGS)]
    gap, skipped, widened, revised, grown = steps
    first = before.last + 1 + skipped
    last = first + before.last - before.first + widened
    return gap, Head(code >> _FLAGS, first, last, before.revision + revised, before.length + grown)


def unpack(run: Run) -> list[Piece]:
    """The records that begin in a run. Only the last may be cut short."""
    bodies, offset, stop = run.bodies, run.lead, run.start + run.cells
    cell = run.start + -(-offset // CELL_BYTES)
    pieces, fields = [], iter(run.heads)
    latest: dict[int, Head] = {}
    for code in fields:
        gap, head = _read_head(code, fields, latest.get(code >> _FLAGS, _NO_HEAD))
        latest[head.topic] = head
        cell += gap
        if gap < 0 or cell >= stop or not is_sound(head):
            raise Malformed("a record lies outside its run, or its head is out of range")
        size = min(head.length, (stop - cell) * CELL_BYTES)
        pieces.append((cell, head, bodies[offset : offset + size]))
        offset += size
        cell += cells_of(head.length)
    if offset != len(bodies) or run.lead > run.cells * CELL_BYTES:
        raise Malformed("a run's bodies don't match its heads")
    return pieces
