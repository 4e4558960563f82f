"""Telling one neighbour what this robot holds, and sending it what it follows or asks for."""

from bisect import bisect_right
from collections import deque
from collections.abc import Callable, Iterable, Sequence
from itertools import accumulate

import msgspec

from driftmap.exchange import varints
from driftmap.exchange.flooding import scans
from driftmap.exchange.flooding.fetch import Unnamed
from driftmap.exchange.flooding.runs import CELL_BYTES
from driftmap.exchange.flooding.scans import (
    BACKLOG,
    FRESH,
    FRESH_CELLS,
    LANES,
    LISTS,
    RANKS,
    RECENT_CELLS,
    RECORD_LANE,
    Ints,
)
from driftmap.exchange.flooding.streams import Stream, Streams
from driftmap.exchange.wire import Follows
from driftmap.radio.link import MAX_PAYLOAD_BYTES

MAX_QUEUED_ASKS = 1024
UNASKED = -1
_REMEMBERED_ASKS = 256
_LEAST_RUN_BYTES = 48  # Less room than this isn't worth a run's overhead.
_DATAGRAM_CELLS = 64
_NUMBER_BYTES = 3
_LIST_CELLS = 2  # A list of links is about this long, however many holes come before it.
_scratch = bytearray(MAX_PAYLOAD_BYTES)


class Order(msgspec.Struct, gc=False):
    """A range to send."""

    stream: Stream
    start: int
    stop: int
    rank: int
    round: int  # Of the neighbour's asks, or UNASKED.


class Supply:
    """The tables hold what the neighbour has said that it holds, has been told of, and has been sent."""

    def __init__(
        self, robot: int, streams: Streams, tables: tuple[Ints, Ints, Ints], wake: Callable[[], None]
    ) -> None:
        self._streams, (self._theirs, self._told, self._sent), self._wake = streams, tables, wake
        self.robot = robot
        self.open = True  # Not while the link is stalled.
        self.urged = True  # The neighbour needs the next offers soon.
        self.followed = 0  # Sources.
        self.orders = 0
        self.fed_cells = 0  # In the orders that were not asked for.
        self.round = 0
        self._queues: list[deque[Order]] = [deque() for _ in range(RANKS)]
        self._feeding: dict[Stream, Order] = {}  # Unasked orders that can still be made longer.
        self._taken: dict[tuple[int, int], None] = {}
        self._named = 0
        self._offered_growths, self._next_offer = -1, 0
        self._follows = Follows(0, b"")

    @property
    def owes_names(self) -> bool:
        return self._named < len(self._streams.sources)

    @property
    def may_have_news(self) -> bool:
        return self._offered_growths != self._streams.growths

    @property
    def is_offering(self) -> bool:
        """Whether the offers have not all fitted in one datagram."""
        return self._next_offer > 0

    @property
    def list_bytes(self) -> int:
        """Roughly, of the lists of links that are waiting."""
        return _LEAST_RUN_BYTES + len(self._queues[LISTS]) * _LIST_CELLS * CELL_BYTES

    @property
    def only_backlog(self) -> bool:
        return self.orders == len(self._queues[BACKLOG])

    @property
    def is_busy(self) -> bool:
        """Whether there is a datagram's worth to send, or anything that was asked for or lost."""
        return self.fed_cells >= _DATAGRAM_CELLS or self.orders > len(self._feeding)

    @property
    def waiting_bytes(self) -> int:
        """Roughly. What was asked for counts as a datagram."""
        is_asked = self.orders > len(self._feeding)
        return MAX_PAYLOAD_BYTES if is_asked else _LEAST_RUN_BYTES + self.fed_cells * CELL_BYTES

    def note_held(self, number: int, cells: int) -> None:
        """The neighbour sent these itself, so it needs no offer of them."""
        if self._told[number] < cells:
            self._told[number] = cells

    def note_sent(self, stream: Stream, start: int) -> None:
        """The stream has been sent from there on, to all in range."""
        if max(self._sent[stream.number], self._theirs[stream.number]) >= start:
            self._sent[stream.number] = self._streams.have[stream.number]

    def take_asks(self, asks: bytes, round_: int) -> None:
        if round_ > self.round:
            self.round = round_
            self._taken.clear()
            self._cancel(lambda order: order.round != UNASKED)
        if round_ < self.round:
            return
        numbers, have = varints.read(asks), self._streams.have
        for number, start, code in zip(numbers[::3], numbers[1::3], numbers[2::3], strict=False):
            cells, is_backlog = divmod(code, 2)
            known = number < len(have) and start < have[number] and cells
            # Asks come again when only their acknowledgement was lost.
            if known and (number, start) not in self._taken and self.orders < MAX_QUEUED_ASKS + len(have):
                self._taken[number, start] = None
                if len(self._taken) > _REMEMBERED_ASKS:
                    del self._taken[next(iter(self._taken))]
                stream, stop = self._streams.all[number], min(start + cells, have[number])
                if (fed := self._feeding.get(stream)) and fed.start <= start and stop <= fed.stop:
                    continue  # It will go anyway.
                rank = _rank(stream, is_backlog)
                self._queues[rank].append(Order(stream, start, stop, rank, round_))
                self.orders += 1
                self._sent[number] = max(self._sent[number], stop)

    def take_follows(self, follows: Follows, sources: Ints) -> set[int]:
        """`sources` turns the neighbour's numbers into this robot's. Returns the owners newly followed."""
        owners: set[int] = set()
        if follows.serial <= self._follows.serial:
            return owners
        wanted = int.from_bytes(follows.bits, "little")
        changed = _set_bits(wanted ^ int.from_bytes(self._follows.bits, "little"))
        if any(source >= len(sources) or sources[source] < 0 for source in changed):
            raise Unnamed
        self._follows, self.followed = follows, wanted.bit_count()
        for source in changed:
            streams = self._streams.all[sources[source] * LANES : (sources[source] + 1) * LANES]
            if self in streams[0].followers:
                streams[0].followers.remove(self)
            if wanted >> source & 1:
                streams[0].followers.append(self)
                for stream in streams:
                    self.feed(stream, self._streams.have[stream.number])
                owners.add(streams[0].owner)
        return owners

    def close(self) -> None:
        for stream in self._streams.all[::LANES]:
            if self in stream.followers:
                stream.followers.remove(self)

    def feed(self, stream: Stream, in_step_from: int) -> None:
        """A followed stream has grown. More than a flush goes unasked only if the neighbour had the rest."""
        number = stream.number
        start, have = max(self._sent[number], self._theirs[number]), self._streams.have[number]
        if start >= have or not self.open:
            return
        order = self._feeding.get(stream)
        if order and order.stop != start:
            order = None
        lag = have - (order.start if order else start)
        too_long = lag > (FRESH_CELLS if start < in_step_from else RECENT_CELLS)
        if stream.lane == RECORD_LANE and (too_long or self._streams.bulky[number]):
            self.urged = True
        else:
            if order:
                self.fed_cells -= _cells(order)
                order.stop = have
            else:
                order = self._feeding[stream] = Order(stream, start, have, _rank(stream, 0), UNASKED)
                self._queues[order.rank].append(order)
                self.orders += 1
            self.fed_cells += _cells(order)
            self._sent[number] = self._told[number] = have
        self._wake()

    def write_names(self, room_bytes: int) -> bytes:
        """The number of the first source, and then each one's owner and life."""
        first, ends = self._named, self._streams.name_ends
        self._named = max(bisect_right(ends, ends[first] + room_bytes - _NUMBER_BYTES) - 1, first)
        names = self._streams.names[ends[first] : ends[self._named]]
        return varints.write([first]) + names if names else b""

    def write_offers(self, room_bytes: int, is_all: bool) -> bytes:
        streams, start = self._streams, self._next_offer
        size, self._next_offer = scans.write_offers(
            streams.have,
            streams.bulky,
            streams.unfed,
            is_all,
            self._told,
            self._theirs,
            streams.feeders,
            self.robot,
            start,
            _scratch,
            room_bytes,
        )
        if is_all and not self._next_offer:
            if start:  # The first streams may have grown since their turn.
                self._offered_growths, self.urged = -1, True
            else:
                self._offered_growths, self.urged = streams.growths, False
        return bytes(_scratch[:size])

    def write_offers_of(self, sources: Iterable[int]) -> bytes:
        streams, numbers, before = self._streams, [], 0
        for number in (source * LANES + lane for source in sorted(sources) for lane in range(LANES)):
            if (have := streams.have[number]) > self._told[number]:
                numbers += [number - before, 2 * have + streams.bulky[number]]
                self._told[number], before = have, number
        return varints.write(numbers)

    def write_runs(self, room_bytes: int) -> tuple[bytes, bytes, list[Order]]:
        """The numbers and the bodies of the most urgent runs that fit, and what they cover."""
        numbers: list[bytes] = []
        bodies, sent = [], []
        for queue in self._queues:
            while queue and room_bytes >= _LEAST_RUN_BYTES:
                order = self._pop(queue)
                stream = order.stream
                order.start = max(order.start, self._theirs[stream.number] if order.round == UNASKED else 0)
                if order.start >= order.stop:
                    continue
                run = self._streams.serve(stream, order.start, order.stop, room_bytes)
                if run.stop < order.stop:
                    self._put_first(Order(stream, run.stop, order.stop, order.rank, order.round))
                    order.stop = run.stop
                if run.stop == run.start:
                    room_bytes = 0
                    break
                numbers.append(stream.numbers_of(run))
                bodies.append(run.bodies)
                sent.append(order)
                room_bytes -= len(numbers[-1]) + len(run.bodies)
        return b"".join(numbers), b"".join(bodies), sent

    def recover(self, names: bytes, offers: bytes, orders: Sequence[Order]) -> None:
        """These were lost on the way."""
        if names:
            self._named = min(self._named, varints.read(names[:10])[0])
        for number in accumulate(varints.read(offers)[::2]):
            self._told[number] = 0
        if offers or names:
            self._offered_growths, self.urged = -1, True
        for order in reversed(orders):
            if order.round in (UNASKED, self.round):
                self._put_first(order)
            else:
                self._take_back(order)

    def stall(self) -> None:
        """The neighbour may turn to others. If it comes back, it is offered what it would have been sent."""
        self.open = False
        self._cancel(lambda order: order.round == UNASKED)

    def _pop(self, queue: deque[Order]) -> Order:
        order = queue.popleft()
        self.orders -= 1
        if order.round == UNASKED:
            self.fed_cells -= _cells(order)
            if self._feeding.get(order.stream) is order:
                del self._feeding[order.stream]
        else:
            while queue and (queue[0].stream, queue[0].start, queue[0].round) == (
                order.stream,
                order.stop,
                order.round,
            ):
                order.stop = queue.popleft().stop
                self.orders -= 1
        return order

    def _put_first(self, order: Order) -> None:
        self._queues[order.rank].appendleft(order)
        self.orders += 1
        if order.round == UNASKED:
            self.fed_cells += _cells(order)

    def _cancel(self, cancels: Callable[[Order], bool]) -> None:
        orders = [self._pop(queue) for queue in self._queues for _ in iter(queue.__len__, 0)]
        for order in reversed(orders):
            if cancels(order):
                self._take_back(order)
            else:
                self._put_first(order)

    def _take_back(self, order: Order) -> None:
        number = order.stream.number
        self._sent[number] = min(self._sent[number], order.start)
        if order.round == UNASKED:
            self._told[number], self._offered_growths, self.urged = 0, -1, True


def _rank(stream: Stream, is_backlog: int) -> int:
    return (BACKLOG if is_backlog else FRESH) if stream.lane == RECORD_LANE else LISTS


def _cells(order: Order) -> int:
    return _LIST_CELLS if order.rank == LISTS else order.stop - order.start


def _set_bits(bits: int) -> list[int]:
    places = []
    while bits:
        places.append(bits.bit_length() - 1)
        bits ^= 1 << places[-1]
    return places
