"""Getting from one neighbour what it offers and this robot lacks.

Each range of a stream is asked of one neighbour at a time, and each neighbour is asked for little more than
its link can have in flight. So a record arrives once, and the links share the work in proportion to speed.

Offer, ask and answer are three trips, which is slow between robots that work in ticks. So such a robot also
*follows* a stream from the neighbour that last supplied it, and for a while ignores the others' offers of it.
That is only a short cut: whatever fails to come is still on offer, and is asked for.
"""

import math
import random
from itertools import accumulate, islice

from driftmap.exchange.runs import CELL_BYTES
from driftmap.exchange.streams import ROUTE_LANE, Following, Stream, Streams
from driftmap.exchange.wire import Malformed, Run

ASK_CELLS = 70  # About one datagram.
FRESH_CELLS = 128  # A stream that lags by no more than this goes before any backlog.
AHEAD_CELLS = 4096  # How far beyond the first missing cell of a stream to ask.
MAX_ASKS = 48  # In one datagram.
FEEDER_GRACE_S = 2.0  # How far a feeder may lag behind another neighbour's offer.
MAX_SOURCES = 2**17
_PAIR_BYTES = 14  # At most, for a stream's number and a cell.

Ask = tuple[Stream, int, int]  # Start and stop.


class Fetch:
    """What one neighbour holds, and what has been asked of it."""

    def __init__(self, streams: Streams, chance: random.Random) -> None:
        self._streams, self._chance = streams, chance
        self.offered: dict[Stream, int] = {}
        self.unsent: list[Ask] = []
        self.round = 0
        self.following = Following()
        self.deferred: dict[Stream, tuple[float, int]] = {}  # Left to feeders: until when, and the cells.
        self.progress_s = math.inf  # When an answer last came, or the wait for one began.
        self._named: dict[int, Stream] = {}  # By the neighbour's numbers.
        self._unnamed: dict[int, int] = {}  # Offers that overtook their source's name.
        self._numbers: dict[Stream, int] = {}
        self._queues: tuple[list[Stream], ...] = ([], [], [])  # Routes, fresh records, backlog.
        self.queued: set[Stream] = set()
        self._pending: dict[Stream, list[tuple[int, int]]] = {}
        self._pending_cells = 0
        self._density = 1.0  # The share of recently received cells that were not holes.

    def awaited(self) -> set[Stream]:
        """The streams of which the neighbour may hold more than this robot."""
        return self.queued | self._pending.keys() | self.deferred.keys()

    def take_names(self, names: list[tuple[int, int, int]]) -> None:
        for number, owner, life in names:
            if number >= MAX_SOURCES:
                raise Malformed("too many sources")
            for lane in (0, 1):
                stream = self._named[2 * number + lane] = self._streams.of((owner, life), lane)
                self._numbers[stream] = 2 * number + lane
                self._take_offer(stream, self._unnamed.pop(2 * number + lane, 0))

    def take_offers(self, offers: list[int]) -> None:
        for number, cells in zip(accumulate(offers[::2]), offers[1::2], strict=False):
            if stream := self._named.get(number):
                self._take_offer(stream, cells)
            elif number < 2 * MAX_SOURCES:
                self._unnamed[number] = max(cells, self._unnamed.get(number, 0))

    def take_run(self, run: Run, now_s: float) -> Stream | None:
        """Strike a run off what is awaited, and return its stream, unless there is no room for the run."""
        stream = self._named.get(run.stream)
        if stream is None:
            raise Malformed("a run of an unnamed stream")
        start, stop = run.start, run.start + run.cells
        ranges = self._pending.get(stream)
        if ranges and any(a < stop and start < b for a, b in ranges):
            self._strike(stream, run)
            self.progress_s = now_s if self._pending else math.inf
            return stream
        full = self._streams.archives[stream.lane].full
        if full or stream.feeder is not self.following:
            self.following.drop(stream)
        self.offered[stream] = max(stop, self.offered.get(stream, 0))
        if full or start > stream.have:
            self.want(stream)
        return None if full else stream

    def _strike(self, stream: Stream, run: Run) -> None:
        ranges, start, stop = self._pending.pop(stream), run.start, run.start + run.cells
        parts = [part for a, b in ranges for part in ((a, min(b, start)), (max(a, stop), b))]
        if left := [(a, b) for a, b in parts if a < b]:
            self._pending[stream] = left
        cells = _cost(stream, ranges) - _cost(stream, left)
        self._pending_cells -= cells
        if stream.lane != ROUTE_LANE and cells:
            density = min((len(run.bodies) + len(run.heads)) / (cells * CELL_BYTES), 1.0)
            self._density += (max(density, 0.05) - self._density) * min(cells / (4 * ASK_CELLS), 1.0)

    def want(self, stream: Stream) -> None:
        """Note that the neighbour may have something of this stream to ask for."""
        if stream not in self.queued and not self._streams.is_own(stream):
            self.queued.add(stream)
            lag = self.offered[stream] - stream.have
            self._queues[0 if stream.lane == ROUTE_LANE else 1 if lag <= FRESH_CELLS else 2].append(stream)

    def stop_deferring(self, until_s: float) -> None:
        """Want again what feeders were to have sent by then."""
        while self.deferred:
            stream, (due_s, cells) = next(iter(self.deferred.items()))
            if due_s > until_s and cells > stream.have:
                break
            del self.deferred[stream]
            if cells > max(stream.have, stream.asked) and stream.feeder:
                stream.feeder.drop(stream)
            if self.offered[stream] > stream.have:
                self.want(stream)

    @property
    def deferred_s(self) -> float:
        return next(iter(self.deferred.values()))[0] if self.deferred else math.inf

    def plan(self, window_bytes: float, now_s: float, napping: bool) -> None:
        """Add to `unsent` until the window is full."""
        window_cells = window_bytes / CELL_BYTES / self._density
        if self._pending_cells > window_cells - ASK_CELLS / 2:
            return
        for queue in self._queues:
            while queue and self._pending_cells < window_cells and len(self.unsent) < MAX_ASKS:
                # At random, so that robots behind one bottleneck fetch different things and can then swap.
                place = int(self._chance.random() * len(queue))
                stream = queue[place]
                if span := None if napping and self._defer(stream, now_s) else self._claim(stream):
                    if napping and span[1] == self.offered[stream] and span[1] - stream.have <= FRESH_CELLS:
                        self.following.follow(stream, span[1])
                    self._pending.setdefault(stream, []).append(span)
                    self._pending_cells += _cost(stream, [span])
                    self.unsent.append((stream, *span))
                    self.progress_s = min(self.progress_s, now_s)
                if not span or (span[1] >= self.offered[stream] and not stream.abandoned):
                    queue[place] = queue[-1]
                    queue.pop()
                    self.queued.remove(stream)

    def write(self) -> tuple[list[Ask], list[int]]:
        """The next unsent asks, and their wire form."""
        asks, self.unsent = self.unsent[:MAX_ASKS], self.unsent[MAX_ASKS:]
        return asks, [n for stream, start, stop in asks for n in (self._numbers[stream], start, stop - start)]

    def write_follows(self, room_bytes: int) -> list[int]:
        unsent = self.following.unsent
        streams = list(islice(unsent, max(room_bytes, 0) // (4 * _PAIR_BYTES)))
        return [n for stream in streams for n in (self._numbers[stream], unsent.pop(stream))]

    def abandon(self) -> list[Stream]:
        """Stop waiting for this neighbour. Returns the streams that someone else should be asked for."""
        pending, self._pending = self._pending, {}
        for stream, ranges in pending.items():
            stream.abandoned += ranges
        self.round += bool(pending)
        self.unsent, self._pending_cells, self.progress_s = [], 0, math.inf
        return list(pending)

    def _take_offer(self, stream: Stream, cells: int) -> None:
        if cells > self.offered.get(stream, 0):
            self.offered[stream] = cells
            if cells > stream.have:
                self.want(stream)

    def _defer(self, stream: Stream, now_s: float) -> bool:
        """Whether to leave a stream to its feeder for now."""
        offered = self.offered[stream]
        if stream.feeder in (None, self.following) or stream.abandoned or offered - stream.have > FRESH_CELLS:
            return False
        if offered > stream.have:
            self.deferred.setdefault(stream, (now_s + FEEDER_GRACE_S, offered))
        return True

    def _claim(self, stream: Stream) -> tuple[int, int] | None:
        """Take the first range of a stream that this neighbour has and nobody is being asked for."""
        offered = self.offered[stream]
        most = offered if stream.lane == ROUTE_LANE else int(ASK_CELLS / self._density)
        if stream.abandoned:
            stream.abandoned = sorted(
                (max(a, stream.have), b) for a, b in stream.abandoned if b > stream.have
            )
            if stream.abandoned and stream.abandoned[0][0] < offered:
                start, end = stream.abandoned.pop(0)
                stop = min(end, offered, start + most)
                if stop < end:
                    stream.abandoned.append((stop, end))
                return start, stop
        start = max(stream.asked, stream.have)
        if start >= offered or (start - stream.have) * self._density > AHEAD_CELLS:
            return None
        stream.asked = offered if offered - start < 1.5 * most else start + most
        return start, stream.asked


def _cost(stream: Stream, ranges: list[tuple[int, int]]) -> int:
    """In cells. Only the last list of neighbours is live, however long its stream."""
    return 3 * len(ranges) if stream.lane == ROUTE_LANE else sum(stop - start for start, stop in ranges)
