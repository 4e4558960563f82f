"""Getting from one neighbour what it holds and this robot lacks.

Fresh records come unasked, from their owner's feeder (see `feeders`). That is only a short cut. Every
neighbour also offers all that it holds, and what is large, has no feeder or fails to come is asked for.

Each range of a stream is asked of one neighbour at a time, and each neighbour is asked for little more than
its link can have in flight. So a record arrives once, and the links share the work in proportion to speed.
"""

import math
import re
from array import array

from driftmap.exchange import varints
from driftmap.exchange.flooding import scans
from driftmap.exchange.flooding.runs import CELL_BYTES, Run
from driftmap.exchange.flooding.scans import BACKLOG, LANES, LISTS, RANKS, ROUTE_LANE, Ints
from driftmap.exchange.flooding.streams import Stream, Streams
from driftmap.exchange.wire import LIVES, Malformed

ASK_CELLS = 70  # About one datagram.
AHEAD_CELLS = 4096  # How far beyond the first missing cell of a stream to ask.
MAX_ASKS = 48  # In one datagram.
MAX_SOURCES = 2**17
_RETRY_S = 0.2  # After finding something that can't be asked for yet.
_NUMBER = re.compile(rb"[\x80-\xff]*[\x00-\x7f]")  # A varint.
_NAME = re.compile(_NUMBER.pattern * 2)

Ask = tuple[Stream, int, int, bool]  # Start, stop, and whether it is backlog.


class Unnamed(Exception):
    """A datagram has overtaken the name of a source that it speaks of."""


class Fetch:
    """What one neighbour holds, and what has been asked of it."""

    def __init__(self, robot: int, streams: Streams, theirs: Ints, turn: float) -> None:
        self._robot, self._streams, self._theirs = robot, streams, theirs
        self.unsent: list[Ask] = []
        self.round = 0
        self.wanted_s = math.inf  # When there may next be something to ask for.
        self.hungry = False  # An answer has made room for more.
        self.progress_s = math.inf  # When an answer last came, or the wait for one began.
        self.sources = array("q")  # By the neighbour's number for a source, this robot's, or -1.
        self._their_numbers: dict[int, int] = {}  # The reverse.
        # Where among the streams to ask next. Robots behind one bottleneck differ in it, and so can swap.
        self._turn = turn
        self._wanted = array("q", [0] * MAX_ASKS)
        self._pending: dict[Stream, list[tuple[int, int]]] = {}
        self._pending_cells = 0
        self._density = 1.0  # The share of recently received cells that were not holes.

    def take_names(self, names: bytes) -> None:
        number = _NUMBER.match(names)
        first = varints.read(number[0])[0] if number else 0
        each = _NAME.findall(names, number.end()) if number else []
        if first + len(each) > MAX_SOURCES:
            raise Malformed("there are too many names")
        self.sources.extend([-1] * (first + len(each) - len(self.sources)))
        for theirs, name in enumerate(each, first):
            if (ours := self._streams.numbers_by_name.get(name)) is None:
                owner, life = varints.read(name)
                if owner >= 2**63 or life >= LIVES:
                    raise Malformed("a name is out of range")
                ours = self._streams.number_of((owner, life))
            self.sources[theirs], self._their_numbers[ours] = ours, theirs

    def stream_named(self, their_number: int) -> Stream:
        source, lane = divmod(their_number, LANES)
        if source >= len(self.sources) or self.sources[source] < 0:
            raise Unnamed
        return self._streams.all[self.sources[source] * LANES + lane]

    def take_offers(self, offers: bytes, now_s: float, grace_s: float) -> None:
        s = self._streams
        first_s = scans.read_offers(
            offers,
            self.sources,
            self._theirs,
            s.have,
            s.best,
            s.bulky,
            s.ask_s,
            s.feeders,
            self._robot,
            now_s,
            grace_s,
        )
        if math.isnan(first_s):
            raise Unnamed
        if first_s < self.wanted_s:
            self.wanted_s = first_s

    def was_asked(self, stream: Stream, run: Run, now_s: float) -> bool:
        """Strike a run off what is awaited, if it was."""
        ranges = self._pending.get(stream)
        if not ranges or not any(a < run.stop and run.start < b for a, b in ranges):
            return False
        del self._pending[stream]
        parts = [part for a, b in ranges for part in ((a, min(b, run.start)), (max(a, run.stop), b))]
        if left := [(a, b) for a, b in parts if a < b]:
            self._pending[stream] = left
        cells = _cost(stream, ranges) - _cost(stream, left)
        self._pending_cells -= cells
        if stream.lane != ROUTE_LANE and cells:
            density = min((len(run.bodies) + len(run.numbers)) / (cells * CELL_BYTES), 1.0)
            self._density += (max(density, 0.05) - self._density) * min(cells / (4 * ASK_CELLS), 1.0)
        self.progress_s, self.hungry = now_s if self._pending else math.inf, self.wanted_s < math.inf
        return True

    def note_gap(self, stream: Stream, stop: int, ask_s: float) -> None:
        """A run could not be applied. What was lost before it should come again."""
        streams, number = self._streams, stream.number
        if streams.best[number] <= streams.have[number]:
            streams.ask_s[number] = ask_s
        streams.best[number] = max(streams.best[number], stop)
        self.wanted_s = min(self.wanted_s, ask_s)

    def plan(self, window_bytes: float, queue_s: float, now_s: float) -> None:
        """Add to `unsent` until the window is full. `queue_s` is the wait behind what the neighbour feeds."""
        s, window_cells = self._streams, window_bytes / CELL_BYTES / self._density
        self.hungry = False
        tables = self._theirs, s.have, s.asked, s.bulky, s.ask_s, s.feeders
        start = int(self._turn * len(s.all))
        last_rank = LISTS if s.full else BACKLOG
        count, self.wanted_s = scans.find_wanted(*tables, self._robot, now_s, queue_s, start, self._wanted)
        unfinished = count == MAX_ASKS
        for code in self._wanted[:count]:
            number, rank = divmod(code, RANKS)
            # What is urgent has a larger window, as the rest may be stuck in the smaller.
            most_cells = window_cells * (1 if rank == BACKLOG else 2)
            if self._pending_cells > most_cells - ASK_CELLS / 2 or rank > last_rank:
                unfinished = True
                break
            while self._pending_cells < most_cells and self._claim(s.all[number], rank):
                self.progress_s = min(self.progress_s, now_s)
            unfinished |= s.asked[number] < self._theirs[number]
            if rank == BACKLOG:
                # A short backlog is finished first. A long one takes turns.
                nearly_done = 0 < self._theirs[number] - s.asked[number] < AHEAD_CELLS // 8
                self._turn = (number + 1.5 - nearly_done) / len(s.all) % 1
        if unfinished:
            self.wanted_s = min(self.wanted_s, now_s + _RETRY_S)

    def write(self) -> tuple[list[Ask], bytes]:
        """The next unsent asks, and their wire form."""
        asks, self.unsent = self.unsent[:MAX_ASKS], self.unsent[MAX_ASKS:]
        numbers: list[int] = []
        for stream, start, stop, is_backlog in asks:
            their_number = self._their_numbers[stream.number // LANES] * LANES + stream.lane
            numbers += their_number, start, 2 * (stop - start) + is_backlog
        return asks, varints.write(numbers)

    def abandon(self) -> bool:
        """Stop waiting for this neighbour. Returns whether someone else should be asked instead."""
        pending, self._pending, streams = self._pending, {}, self._streams
        for stream, ranges in pending.items():
            number = stream.number
            streams.asked[number] = max(min(streams.asked[number], min(ranges)[0]), streams.have[number])
        self.round += bool(pending)
        self.unsent, self._pending_cells, self.progress_s = [], 0, math.inf
        return bool(pending)

    def _claim(self, stream: Stream, rank: int) -> bool:
        """Ask for the next range of a stream that this neighbour has and nobody is being asked for."""
        streams, number, early = self._streams, stream.number, stream.early or {}
        start, offered = streams.asked[number], self._theirs[number]
        for run in sorted(early):
            if run > start:
                offered = min(offered, run)
                break
            start = max(start, early[run].stop)
        streams.asked[number] = start
        if start >= offered or (start - streams.have[number]) * self._density > AHEAD_CELLS:
            return False
        most = offered if stream.lane == ROUTE_LANE else int(ASK_CELLS / self._density)
        stop = streams.asked[number] = offered if offered - start < 1.5 * most else start + most
        self._pending.setdefault(stream, []).append((start, stop))
        self._pending_cells += _cost(stream, [(start, stop)])
        self.unsent.append((stream, start, stop, rank == BACKLOG))
        return True


def _cost(stream: Stream, ranges: list[tuple[int, int]]) -> int:
    """In cells. Only the last list of neighbours is live, however long its stream."""
    return 2 * len(ranges) if stream.lane == ROUTE_LANE else sum(stop - start for start, stop in ranges)
