"""Sending one neighbour the fresh increments that it follows, and then the differences that it asks for."""

from collections import deque
from collections.abc import Callable, Sequence

import msgspec

from driftmap.exchange.summing.ledger import Ledger
from driftmap.exchange.summing.offers import MAX_SUMS, Offers
from driftmap.exchange.summing.transfer import Transfer
from driftmap.exchange.wire import NO_ORIGIN, Part, SumAsk, encode

MAX_FRESH_BYTES = 60_000  # With more waiting, the neighbour does better to ask for differences.
MAX_ORDERS = 256
_HEAD_BYTES = 48  # The most that a part takes besides its data.
_LEAST_CUT_BYTES = 150  # Less room than this isn't worth another head.


class Order(msgspec.Struct, gc=False, eq=False):
    """Bytes `offset..end` of a difference. For an ask they are chosen as late as can be."""

    sum: int
    ask: SumAsk | None
    transfer: Transfer | None = None
    offset: int = 0
    end: int = 0


Sent = Part | Order


class SumSupply:
    def __init__(self, ledger: Ledger, offers: Offers, wake: Callable[[], None]) -> None:
        self._ledger, self._offers, self._wake = ledger, offers, wake
        self.open = True  # Not while the link is stalled.
        self.fresh_bytes = 0
        self.fresh: deque[Sent] = deque()
        self.asked: deque[Order] = deque()
        self._parked: list[Order] = []  # They have caught up with a difference that is still arriving.
        self._serials: dict[int, int] = {}  # By sum: of the last ask.

    def push(self, fresh: Part | Transfer) -> None:
        if fresh.stop <= self._offers.theirs.get(fresh.sum, 0):
            return
        if self.open and self.fresh_bytes < MAX_FRESH_BYTES:
            self._queue(fresh if isinstance(fresh, Part) else Order(fresh.sum, None, fresh, 0, fresh.size))
            self._wake()

    def take_asks(self, asks: Sequence[SumAsk]) -> None:
        """An ask comes again if only its acknowledgement was lost."""
        for ask in asks:
            has_room = len(self.asked) + len(self._parked) < MAX_ORDERS and len(self._serials) < MAX_SUMS
            if ask.serial > self._serials.get(ask.sum, 0) and has_room:
                self._serials[ask.sum] = ask.serial
                if not ask.rungs:  # It may have dropped the sum as absorbed.
                    self._offers.theirs.pop(ask.sum, None)
                self.asked.append(Order(ask.sum, ask))

    def write(self, room_bytes: int, parts: list[Part], sent: list[Sent]) -> None:
        """Add as much as fits."""
        theirs = self._offers.theirs
        while self.fresh or self.asked:
            item = self._pop()
            if isinstance(item, Part):
                if item.stop <= theirs.get(item.sum, 0):
                    continue
                if (size := len(encode(item))) <= room_bytes:
                    self._offers.note_sent(item.sum, item.stop)
                    parts.append(item)
                    sent.append(item)
                    room_bytes -= size
                    continue
                transfer = Transfer.whole(item)
                item = Order(item.sum, None, transfer, 0, transfer.size)
            if room_bytes < _HEAD_BYTES + min(_size(item), _LEAST_CUT_BYTES):
                self._queue(item, first=True)
                return
            if part := self._cut(item, room_bytes - _HEAD_BYTES, sent):
                parts.append(part)
                room_bytes -= len(encode(part))

    def _cut(self, order: Order, room_bytes: int, sent: list[Sent]) -> Part | None:
        """The next part of an order, whose rest is queued again."""
        ledger, sum_, ask = self._ledger, order.sum, order.ask
        if ask and ask.serial != self._serials.get(sum_):
            return None
        if ask and (not order.transfer or ledger.is_dead(order.transfer)):
            if not (answer := ledger.answer(ask)):
                sent.append(Order(sum_, ask))
                self._offers.take_back([sum_])
                return Part(sum_, ledger.sums.held(sum_), NO_ORIGIN, b"", span=0)
            order = Order(sum_, ask, *answer, answer[0].size)
        transfer = order.transfer
        if not transfer or transfer.stop <= self._offers.theirs.get(sum_, 0) or ledger.is_dead(transfer):
            return None
        end = min(order.end, len(transfer.data), order.offset + room_bytes)
        if end <= order.offset < order.end:
            self._parked.append(order)
            ledger.waiting[self._unpark] = None
            return None
        if end < order.end:
            self._queue(Order(sum_, ask, transfer, end, order.end), first=True)
        elif end == transfer.size:
            self._offers.note_sent(sum_, transfer.stop)
        sent.append(Order(sum_, ask, transfer, order.offset, end))
        return transfer.part(order.offset, end)

    def recover(self, sent: Sequence[Sent]) -> None:
        """These were lost on the way."""
        for item in reversed(sent):
            self._queue(item, first=True)

    def stall(self) -> None:
        """The neighbour may turn to others. If it comes back, it is offered what it would have been sent."""
        self.open = False
        self._offers.take_back([item.sum for item in (*self.fresh, *self.asked, *self._parked)])
        self.fresh, self.asked, self._parked, self.fresh_bytes = deque(), deque(), [], 0

    def _unpark(self) -> None:
        parked, self._parked = self._parked, []
        if parked:
            self.recover(parked)
            self._wake()

    def _queue(self, item: Sent, first: bool = False) -> None:
        if isinstance(item, Order) and item.ask:
            (self.asked.appendleft if first else self.asked.append)(item)
        else:
            (self.fresh.appendleft if first else self.fresh.append)(item)
            self.fresh_bytes += _size(item)

    def _pop(self) -> Sent:
        if not self.fresh:
            return self.asked.popleft()
        item = self.fresh.popleft()
        self.fresh_bytes -= _size(item)
        return item


def _size(item: Sent) -> int:
    if isinstance(item, Part):
        return len(item.data)
    return item.end - item.offset if item.transfer else _LEAST_CUT_BYTES
