"""Every stream that a robot knows of: how much of each it holds, and how runs go in and come out.

A source (an owner in one life) has two streams. Lane 0 is the engine's records, in the robot's archive.
Lane 1 is the owner's list of neighbours, in memory, apart so that it never waits behind a backlog.

All of an owner's neighbours want the same next cells of a stream, so it leaves at the rate of one link. A
large burst is therefore cut into *stripes*, which go under further lives, for neighbours to fetch and swap.
"""

from collections.abc import Iterator, Sequence

from driftmap.exchange import runs
from driftmap.exchange.archive import MemoryArchive, Source
from driftmap.exchange.runs import CELL_BYTES, Head, Piece, cells_of
from driftmap.exchange.spans import Held, NetChange
from driftmap.exchange.wire import LIVES, Run
from driftmap.model.messages import Record

RECORD_LANE, ROUTE_LANE = 0, 1
MAX_EARLY_RUNS = 512
MAX_STRIPES = 16
LEAST_STRIPE_BYTES = 12_000  # A second of a link. Every stream costs a name in every session, for ever.


class Stream:
    """One stream's state. Runs are applied in order, so records come out in the order published."""

    __slots__ = ("abandoned", "asked", "early", "feeder", "have", "lane", "number", "partial", "source")

    def __init__(self, source: Source, number: int, have: int) -> None:
        self.source, self.number, self.lane = source, number, number & 1
        self.have = have  # Every cell below this is held, or is a hole.
        self.partial: tuple[int, Head, bytearray] | None = None  # The record that `have` cuts through.
        self.early: dict[int, tuple[Run, list[Piece]]] = {}  # Runs that start beyond `have`, by start.
        self.asked = have  # Cells from here on have not been asked of anyone.
        self.abandoned: list[tuple[int, int]] = []  # Ranges below `asked` that must be asked for again.
        self.feeder: Following | None = None  # The neighbour that sends its growth unasked.


class Following:
    """The streams that one neighbour sends as they grow. Each stream has at most one such feeder."""

    def __init__(self) -> None:
        self.unsent: dict[Stream, int] = {}  # To tell the neighbour: the cell to send from, or 0 to stop.
        self._streams: set[Stream] = set()

    def follow(self, stream: Stream, cell: int) -> None:
        if stream.feeder:
            stream.feeder.drop(stream)
        stream.feeder, self.unsent[stream] = self, cell
        self._streams.add(stream)

    def drop(self, stream: Stream) -> None:
        if stream.feeder is self:
            stream.feeder = None
            self._streams.remove(stream)
        self.unsent[stream] = 0

    def forget(self) -> None:
        """The neighbour has gone quiet. If it sends a stream again, it is told to stop then."""
        for stream in self._streams:
            stream.feeder = None
        self._streams, self.unsent = set(), {}


class Streams:
    """The streams, by this robot's numbers for them: twice the source's number, plus the lane."""

    def __init__(self, own: Source, archive: MemoryArchive) -> None:
        self._own = own
        self.archives = (archive, MemoryArchive())
        self.changes = (NetChange(), NetChange())
        self.all: list[Stream] = []
        self._first_number: dict[Source, int] = {}
        self.new_bytes = self.repeated_bytes = 0  # Of bodies received.
        self.version = 0  # Goes up whenever the archive of records changes.
        for source in (own, *archive.prefixes):
            self.of(source, RECORD_LANE)

    def of(self, source: Source, lane: int) -> Stream:
        if source not in self._first_number:
            self._first_number[source] = number = len(self.all)
            have = self.archives[RECORD_LANE].prefixes.get(source, 0)
            self.all += [Stream(source, number, have), Stream(source, number + 1, 0)]
        return self.all[self._first_number[source] + lane]

    def is_own(self, stream: Stream) -> bool:
        """Whether it is of this life, and so grows only here."""
        return stream.source[0] == self._own[0] and stream.source[1] % LIVES == self._own[1]

    def append_striped(self, records: Sequence[Record], links: int) -> set[Stream]:
        """Add the robot's own records, and return their streams. Neighbouring records stay together."""
        total = sum(cells_of(len(record.body)) for record in records)
        stripes = min(total * CELL_BYTES // LEAST_STRIPE_BYTES, 4 * links, MAX_STRIPES) if links > 1 else 1
        streams, before = set(), 0
        for record in records:
            streams.add(self.append(record, RECORD_LANE, before * stripes // total))
            before += cells_of(len(record.body))
        return streams

    def append(self, record: Record, lane: int, stripe: int = 0) -> Stream:
        """Add one of the robot's own records to its stream, unless it is a repeat or already superseded."""
        source = self._own[0], self._own[1] + stripe * LIVES
        stream, archive = self.of(source, lane), self.archives[lane]
        stop = stream.have + cells_of(len(record.body))
        if change := archive.put(Held(record, source[1], stop)):
            self.changes[lane].extend(change)
            stream.have = stream.asked = stop
            archive.advance(source, stop)
            self.version += lane == RECORD_LANE
        return stream

    def serve(self, stream: Stream, start: int, stop: int, room_bytes: int) -> Run:
        pieces = self._pieces(stream, start)
        return runs.pack(stream.number, pieces, start, min(stop, stream.have), stream.have, room_bytes)

    def take_in(self, stream: Stream, run: Run) -> bool:
        """Apply a run, or keep it until its turn. Returns whether `have` moved."""
        pieces = runs.unpack(run)
        if run.start + run.cells <= stream.have or self.is_own(stream):
            self.repeated_bytes += len(run.bodies)
            return False
        if run.start > stream.have:
            self._keep(stream, run, pieces)
            return False
        self._apply(stream, run, pieces)
        while stream.early and (start := min(stream.early)) <= stream.have:
            self._apply(stream, *stream.early.pop(start))
        whole = stream.partial[0] if stream.partial else stream.have
        self.archives[stream.lane].advance(stream.source, whole)
        self.version += stream.lane == RECORD_LANE
        return True

    def put(self, stream: Stream, cell: int, head: Head, body: bytes) -> None:
        owner, life = stream.source
        held = Held(Record(owner, *head[:4], body), life, cell + cells_of(head.length))
        if change := self.archives[stream.lane].put(held):
            self.changes[stream.lane].extend(change)
            self.version += stream.lane == RECORD_LANE

    def _keep(self, stream: Stream, run: Run, pieces: list[Piece]) -> None:
        known = stream.early.get(run.start)
        if known and known[0].cells >= run.cells:
            self.repeated_bytes += len(run.bodies)
        elif len(stream.early) < MAX_EARLY_RUNS:
            stream.early[run.start] = run, pieces
        else:
            stream.abandoned.append((run.start, run.start + run.cells))

    def _apply(self, stream: Stream, run: Run, pieces: list[Piece]) -> None:
        have, stop = stream.have, run.start + run.cells
        if stop <= have:
            self.repeated_bytes += len(run.bodies)
            return
        self.new_bytes += len(run.bodies)
        self._continue(stream, run.start, run.bodies[: run.lead])
        for cell, head, body in pieces:
            if cell < have:
                self._continue(stream, cell, body)
            elif len(body) == head.length:
                self.put(stream, cell, head, body)
            else:
                stream.partial = cell, head, bytearray(body)
        if stream.partial and stream.partial[0] + len(stream.partial[2]) // CELL_BYTES != stop:
            stream.partial = None  # The rest of it is a hole.
        stream.have = stop

    def _continue(self, stream: Stream, cell: int, data: bytes) -> None:
        """Add the bytes that lie beyond `have` to the partial record, given bytes from `cell` on."""
        if stream.partial:
            start, head, body = stream.partial
            body += data[(stream.have - cell) * CELL_BYTES :]
            if len(body) >= head.length:
                stream.partial = None
                self.put(stream, start, head, bytes(body[: head.length]))

    def _pieces(self, stream: Stream, cell: int) -> Iterator[Piece]:
        for held in self.archives[stream.lane].read(stream.source, cell):
            if held.stop > stream.have:
                break
            yield held.stop - cells_of(len(held.record.body)), runs.head_of(held.record), held.record.body
        if stream.partial:
            yield stream.partial  # type: ignore[misc]  # A large record is passed on as it arrives.
