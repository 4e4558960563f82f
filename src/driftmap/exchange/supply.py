"""Telling one neighbour what this robot holds, and sending it what it asks for."""

from collections import deque
from collections.abc import Mapping

from driftmap.exchange.fetch import FRESH_CELLS, Ask
from driftmap.exchange.streams import Stream, Streams
from driftmap.exchange.wire import Frame, encode

MAX_QUEUED_ASKS = 1024
_REMEMBERED_ASKS = 256
UNASKED_CELLS = 256  # With more than this queued, the neighbour had better ask: it may have other links.
_REMEMBERED_OFFERS = 50
_LEAST_RUN_BYTES = 96  # Less room than this isn't worth a run's overhead.


class Supply:
    """`theirs` is what the neighbour has said that it holds: it is never told of anything less."""

    def __init__(self, streams: Streams, theirs: Mapping[Stream, int]) -> None:
        self._streams, self._theirs = streams, theirs
        self.news: dict[Stream, None] = dict.fromkeys(s for s in streams.all if s.have)
        self.unsent_names: list[tuple[int, int, int]] = []  # Those that were lost on the way.
        self._named: set[int] = set()
        self.queue: deque[Ask] = deque()
        self.followed: dict[Stream, int] = {}  # With the first cell that has not been queued.
        self.round = 0
        self.uptake = 0.5  # The share of recent offers that the neighbour has asked for.
        self._taken: dict[tuple[int, int], None] = {}

    def has_news(self) -> bool:
        while self.news:
            stream = next(iter(self.news))
            if stream.have > self._theirs.get(stream, 0):
                return True
            del self.news[stream]
        return bool(self.unsent_names)

    def take_asks(self, asks: list[int], round_: int) -> None:
        if round_ > self.round:
            self.round = round_
            self.news.update((stream, None) for stream, _, _ in self.queue)  # Some were never offered.
            self.queue.clear()
            self._taken.clear()
        if round_ < self.round:
            return
        streams = self._streams.all
        for number, start, cells in zip(asks[::3], asks[1::3], asks[2::3], strict=False):
            known = number < len(streams) and start < streams[number].have and cells
            # Asks come again when only their acknowledgement was lost.
            if known and (number, start) not in self._taken and len(self.queue) < MAX_QUEUED_ASKS:
                self._taken[number, start] = None
                if self.followed.get(streams[number], start + cells) < start + cells:
                    self.followed[streams[number]] = min(start + cells, streams[number].have)
                self.uptake = min(self.uptake + 1 / _REMEMBERED_OFFERS, 1.0)
                if len(self._taken) > _REMEMBERED_ASKS:
                    del self._taken[next(iter(self._taken))]
                self.queue.append((streams[number], start, min(start + cells, streams[number].have)))

    def take_follows(self, follows: list[int]) -> None:
        streams = self._streams.all
        for number, cell in zip(follows[::2], follows[1::2], strict=False):
            if number < len(streams) and 0 < cell <= streams[number].have:
                self.followed[streams[number]] = cell
            elif number < len(streams):
                self.followed.pop(streams[number], None)

    def feed(self, stream: Stream) -> bool:
        """Queue the growth of a followed stream, unless it or the queue is too long."""
        start = max(self.followed[stream], self._theirs.get(stream, 0))
        if start >= stream.have:
            return False
        if stream.have - start > FRESH_CELLS or sum(b - a for _, a, b in self.queue) > UNASKED_CELLS:
            return False
        self.followed[stream] = stream.have
        self.queue.append((stream, start, stream.have))
        return True

    def write_offers(self, frame: Frame, room_bytes: int) -> list[Stream]:
        """Put news into a frame, with the names that the neighbour lacks. Returns the streams offered."""
        offered, done, theirs, named = [], [], self._theirs, self._named
        while self.unsent_names and room_bytes >= (size := len(encode(self.unsent_names[-1]))):
            frame.names.append(self.unsent_names.pop())
            room_bytes -= size
        for stream in self.news:
            if stream.have > theirs.get(stream, 0):
                room_bytes -= 6 if stream.have < 65536 else 8
                if stream.number >> 1 not in named:
                    name = stream.number >> 1, *stream.source
                    room_bytes -= len(encode(name))
                    if room_bytes >= 0:
                        named.add(name[0])
                        frame.names.append(name)
                if room_bytes < 0:
                    break
                offered.append(stream)
            done.append(stream)
        for stream in done:
            del self.news[stream]
        self.uptake *= (1 - 1 / _REMEMBERED_OFFERS) ** min(len(offered), _REMEMBERED_OFFERS)
        before = 0
        for number, have in sorted([(stream.number, stream.have) for stream in offered]):
            frame.offers += number - before, have
            before = number
        return offered

    def write_runs(self, frame: Frame, room_bytes: int) -> list[Ask]:
        """Answer asks in a frame. Returns the ranges sent."""
        sent, queue = [], self.queue
        while queue and room_bytes >= _LEAST_RUN_BYTES:
            stream, start, stop = queue.popleft()
            while queue and queue[0][:2] == (stream, stop):
                stop = queue.popleft()[2]
            run = self._streams.serve(stream, start, stop, room_bytes)
            reached = start + run.cells
            if run.cells:
                frame.runs.append(run)
                sent.append((stream, start, min(reached, stop)))
                room_bytes -= len(encode(run))
            if reached < stop:
                queue.appendleft((stream, reached, stop))
                break
        return sent
