"""Every stream that a robot knows of: how much of each it holds, and how runs go in and come out.

A source (an owner in one life) has two streams: its records, in the robot's archive, and its list of links,
in memory, which must not wait behind them.
"""

from array import array
from collections.abc import Iterator, Sequence
from typing import Protocol

import numpy as np
from msgspec.structs import replace

from driftmap.exchange import varints
from driftmap.exchange.flooding import runs
from driftmap.exchange.flooding.runs import CELL_BYTES, MAX_CELLS, Packed, Piece, Run, cells_of
from driftmap.exchange.flooding.scans import LANES, NO_FEEDER, RECORD_LANE, ROUTE_LANE, Ints
from driftmap.exchange.routing.listing import Lists
from driftmap.exchange.storage.archive import MemoryArchive, Source
from driftmap.model.messages import Record
from driftmap.model.spans import Held, NetChange

MAX_EARLY_BYTES = 2_000_000
_EARLY_OVERHEAD_BYTES = 500
_TAG_BYTES = 3  # For a stream's number and a run's shape.


class Follower(Protocol):
    robot: int

    def feed(self, stream: "Stream", in_step_from: int) -> None: ...

    def note_sent(self, stream: "Stream", start: int) -> None: ...


class Stream:
    """One stream's state. Runs are applied in order, so records come out in the order published."""

    __slots__ = ("early", "followers", "lane", "latest", "number", "owner", "partial", "source")

    def __init__(self, source: Source, number: int, followers: list[Follower]) -> None:
        self.owner, self.number, self.lane = source[0], number, number % LANES
        self.source = source
        self.followers = followers  # The neighbours to send its growth unasked. A source's streams share it.
        self.partial: tuple[int, int, Record, bytearray] | None = None  # The piece that `have` cuts through.
        self.early: dict[int, Run] | None = None  # Runs that start beyond `have`, by start.
        self.latest: Packed | None = None  # Ready to be passed on.

    def numbers_of(self, run: Packed) -> bytes:
        return varints.write([self.number * runs.SHAPES + run.shape]) + run.numbers


class Streams:
    """The streams and their tables, by this robot's numbers: `LANES` times the source's, plus the lane."""

    def __init__(self, own: Source, archive: MemoryArchive, lists: Lists) -> None:
        self._own, self.archive, self._lists = own, archive, lists
        self.change = NetChange()
        self.paused = False
        self.is_only_life = True  # Of its robot, among the sources.
        self.all: list[Stream] = []
        self.have = array("q")  # Every cell below this is held, or is a hole.
        self.asked = array("q")  # Cells from here on have not been asked of anyone. Never below `have`.
        self.best = array("q")  # The most that a neighbour has offered, if that is more than `have`.
        self.ask_s = array("d")  # Until then, what is lacking is left to the feeder.
        # Whether its last growth is part of a backlog, which reaches far robots in pieces that look fresh.
        self.bulky = bytearray()
        self.unfed = bytearray()  # Whether no tree can be relied on to pass that growth on.
        self.tables = {id(table): table for table in (self.have, self.asked, self.best)}  # All grow together.
        self.sources: list[Source] = []
        self.names, self.name_ends = bytearray(), [0]  # Of the sources, one after another, as they are sent.
        self.numbers_by_name: dict[bytes, int] = {}
        self.feeders = array("q")  # By source: the neighbour that sends its growth unasked.
        self._source_numbers: dict[Source, int] = {}
        self._early_bytes = 0
        self.new_bytes = self.repeated_bytes = 0  # Of bodies received.
        self.version = 0  # Goes up whenever the archive of records changes.
        self.growths = 0  # And this whenever any stream grows.
        for source in (own, *archive.prefixes):
            self.number_of(source)

    @property
    def full(self) -> bool:
        """Whether no more records should be fetched for now."""
        return self.paused or self.archive.full

    def number_of(self, source: Source) -> int:
        """A source's number. The robot's own is 0."""
        if (number := self._source_numbers.get(source)) is None:
            number = self._source_numbers[source] = len(self.sources)
            self._add(source)
        return number

    def of(self, source: Source, lane: int) -> Stream:
        return self.all[self.number_of(source) * LANES + lane]

    def _add(self, source: Source) -> None:
        self.sources.append(source)
        self.is_only_life &= source == self._own or source[0] != self._own[0]
        self.names += (name := varints.write(source))
        self.name_ends.append(len(self.names))
        self.numbers_by_name[name] = len(self.sources) - 1
        self.feeders.append(NO_FEEDER)
        self.bulky.extend(bytes(LANES))
        self.unfed.extend(bytes(LANES))
        followers: list[Follower] = []
        for table in self.tables.values():
            table.extend([0] * LANES)
        for number in range(len(self.all), len(self.all) + LANES):
            self.all.append(stream := Stream(source, number, followers))
            self.ask_s.append(0.0)
            if stream.lane != ROUTE_LANE:
                self.have[number] = self.archive.prefixes.get(stream.source, 0)
            self.asked[number] = MAX_CELLS if source == self._own else self.have[number]  # Not its own.

    def lag_cells(self) -> int:
        """Of records that are on offer and not here."""
        return int(np.maximum(np.subtract(self.best, self.have), 0)[RECORD_LANE::LANES].sum())

    def recount_best(self, offers: Sequence[Ints]) -> None:
        np.max([self.have, *offers], axis=0, out=np.asarray(self.best))

    def append(self, stream: Stream, record: Record) -> None:
        """Add one of the robot's own records to its stream, unless it is a repeat or already superseded."""
        stop = self.have[stream.number] + cells_of(len(record.body))
        if self._put(stream, Held(record, stream.source[1], stop)):
            self.have[stream.number] = stop
            self._advance(stream, stop)

    def serve(self, stream: Stream, start: int, stop: int, room_bytes: int) -> Packed:
        run, have = stream.latest, self.have[stream.number]
        if (
            run
            and run.start == start
            and run.stop <= stop
            and len(run.numbers) + len(run.bodies) + _TAG_BYTES <= room_bytes
        ):
            return run
        run = runs.pack(self._pieces(stream, start), start, min(stop, have), have, room_bytes - _TAG_BYTES)
        if run.stop == have and stream.followers:
            stream.latest = run
        return run

    def take_in(self, stream: Stream, run: Run) -> bool:
        """Apply a run, or keep it until its turn. Returns whether `have` moved."""
        number = stream.number
        if run.stop <= self.have[number] or self.asked[number] == MAX_CELLS:
            self.repeated_bytes += len(run.bodies)
            return False
        if run.start > self.have[number]:
            self._keep(stream, run)
            return False
        stream.latest = run.packed() if stream.followers else None
        self._apply(stream, run)
        while stream.early and (start := min(stream.early)) <= self.have[number]:
            run = stream.early.pop(start)
            self._early_bytes -= len(run.bodies) + _EARLY_OVERHEAD_BYTES
            self._apply(stream, run)
        have = self.have[number]
        if self.asked[number] < have:
            self.asked[number] = have
        self._advance(stream, stream.partial[0] if stream.partial else have)
        return True

    def put(self, held: Held) -> bool:
        """Give the archive a record, and say whether it was kept."""
        change = self.archive.put(held)
        if change is None:
            return False
        self.change.extend(change)
        self.version += 1
        return True

    def _put(self, stream: Stream, held: Held) -> bool:
        return self._lists.put(held) if stream.lane == ROUTE_LANE else self.put(held)

    def _advance(self, stream: Stream, whole: int) -> None:
        self.growths += 1
        if stream.lane != ROUTE_LANE:
            self.archive.advance(stream.source, whole)
            self.version += 1

    def _keep(self, stream: Stream, run: Run) -> None:
        early = stream.early = stream.early or {}
        known = early.get(run.start)
        if known and known.stop >= run.stop:
            self.repeated_bytes += len(run.bodies)
        elif self._early_bytes < MAX_EARLY_BYTES:
            early[run.start] = run
            self._early_bytes += len(run.bodies) + (-len(known.bodies) if known else _EARLY_OVERHEAD_BYTES)
        else:
            self.asked[stream.number] = min(self.asked[stream.number], run.start)

    def _apply(self, stream: Stream, run: Run) -> None:
        have, stop = self.have[stream.number], run.stop
        if stop <= have:
            self.repeated_bytes += len(run.bodies)
            return
        known_bytes = min((have - run.start) * CELL_BYTES, len(run.bodies))
        self.repeated_bytes += known_bytes
        self.new_bytes += len(run.bodies) - known_bytes
        if stream.partial:
            self._continue(stream, run.bodies[known_bytes : run.lead])
        for cell, length, record in run.pieces:
            if cell < have:
                self._continue(stream, record.body[(have - cell) * CELL_BYTES :])
            elif len(record.body) == length:
                self._put(stream, Held(record, stream.source[1], cell + (-(-length // CELL_BYTES) or 1)))
            else:
                stream.partial = cell, length, record, bytearray(record.body)
        if stream.partial and stream.partial[0] + len(stream.partial[3]) // CELL_BYTES != stop:
            stream.partial = None  # The rest of it is a hole.
        self.have[stream.number] = stop

    def _continue(self, stream: Stream, data: bytes) -> None:
        """Add the bytes that lie beyond `have` to the partial record."""
        if stream.partial:
            cell, length, record, body = stream.partial
            body += data
            if len(body) >= length:
                stream.partial = None
                whole = replace(record, body=bytes(body[:length]))
                self._put(stream, Held(whole, stream.source[1], cell + cells_of(length)))

    def _pieces(self, stream: Stream, cell: int) -> Iterator[Piece]:
        for held in (self._lists if stream.lane == ROUTE_LANE else self.archive).read(stream.source, cell):
            if held.stop > self.have[stream.number]:
                break
            length = len(held.record.body)
            yield held.stop - cells_of(length), length, held.record
        if stream.partial:  # A large record is passed on as it arrives.
            cell, length, record, body = stream.partial
            yield cell, length, replace(record, body=body)
