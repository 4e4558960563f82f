"""Sending one neighbour the fresh increments that it follows, and the differences that it asks for.

Increments of one sum that meet in a long queue go on as one difference, which is shorter than they are, and
an answer takes in those that are waiting. So the longer they wait, the less the link has to carry, and they
go after the answers. Only the sums of places nearby go first, as robots wait for them to issue more.
"""

from collections import deque
from collections.abc import Callable, Sequence

import msgspec

from driftmap.exchange.storage.sums import UNTHINNED
from driftmap.exchange.summing.heads import MAX_SUMS, MOST_HEAD_BYTES, NO_ORIGIN, Part
from driftmap.exchange.summing.ledger import Ledger
from driftmap.exchange.summing.offers import Offers
from driftmap.exchange.summing.transfer import Transfer
from driftmap.exchange.wire import SumAsk

MAX_FRESH_BYTES = 100_000  # With more waiting, the neighbour does better to ask for differences.
MAX_ORDERS = 256
_JOIN_BYTES = 6000  # Joining decodes a whole sum, which only a queue of this much is worth.
_SHARED_BOUNDARY = UNTHINNED // 2  # Its multiples are not joined over: a robot that lags will ask from them.
_LEAST_CUT_BYTES = 400  # With less room than this, two more heads cost more than a short datagram does.


class Order(msgspec.Struct, gc=False, eq=False):
    """Bytes `offset..end` of a difference. For an ask they are chosen as late as can be."""

    sum: int
    ask: SumAsk | None
    transfer: Transfer | None = None
    offset: int = 0
    end: int = 0


Sent = Part | Order


class SumSupply:
    def __init__(
        self, ledger: Ledger, offers: Offers, wake: Callable[[], None], is_bridge: Callable[[], bool]
    ) -> None:
        self._is_bridge = is_bridge  # Whether no other neighbour hears this one.
        self._ledger, self._offers, self._theirs, self._wake = ledger, offers, offers.theirs, wake
        self.open = True  # Not while the link is stalled.
        self.fresh_bytes = 0
        self.fresh: dict[int, list[Sent]] = {}  # By sum.
        self._first: deque[int] = deque()  # Those sums that go before the answers,
        self._last: deque[int] = deque()  # and the others.
        self._asked: tuple[deque[Order], deque[Order]] = deque(), deque()  # From afar, and from nearby.
        self.asks = 0  # In those two.
        self._parked: list[Order] = []  # They have caught up with a difference that is still arriving.
        self._serials: dict[int, int] = {}  # By sum: of the last ask,
        self._given: dict[int, int] = {}  # the last version that has been sent,
        self._reached: dict[int, int] = {}  # and the one that the ask's answer has come to.

    def push(self, fresh: Part | Transfer, is_near: bool, follows_gap: bool) -> None:
        sum_ = fresh.sum
        if follows_gap and self._offers.told.get(sum_, 0) < fresh.stop - fresh.span:
            self._offers.unsent[sum_] = True
        if fresh.stop > self._theirs.get(sum_, 0) and self.open and self.fresh_bytes < MAX_FRESH_BYTES:
            item = fresh if isinstance(fresh, Part) else Order(sum_, None, fresh, 0, fresh.size)
            self.fresh_bytes += _size(item)
            if sum_ in self.fresh:
                self.fresh[sum_].append(item)
            else:
                self.fresh[sum_] = [item]
                (self._first if is_near else self._last).append(sum_)
            self._wake()

    def is_ready_for(self, part: Part) -> bool:
        """Whether the neighbour holds the version at which that starts, or has been sent it."""
        return (
            max(self._theirs.get(part.sum, 0), self._given.get(part.sum, 0), self.queued(part.sum))
            >= part.stop - part.span
        )

    @property
    def has_near(self) -> bool:
        return bool(self._first or self._asked[1])

    def queued(self, sum_: int) -> int:
        """The version that is last in the queue."""
        return _versions(self.fresh[sum_][-1])[1] if sum_ in self.fresh else 0

    def take_asks(self, asks: Sequence[SumAsk]) -> None:
        """An ask comes again if only its acknowledgement was lost."""
        for ask in asks:
            has_room = self.asks + len(self._parked) < MAX_ORDERS and len(self._serials) < MAX_SUMS
            if ask.serial > self._serials.get(ask.sum, 0) and has_room:
                self._serials[ask.sum] = ask.serial
                if not ask.kept_versions and self._theirs.pop(
                    ask.sum, 0
                ):  # It may have dropped the sum as absorbed.
                    self._ledger.is_offer_withdrawn = True
                self._asked[ask.is_near].append(Order(ask.sum, ask))
                self.asks += 1

    def write(self, room_bytes: int, sent: list[Sent]) -> tuple[bytes, bytes]:
        """The heads and the data of as much as fits."""
        heads, data, told, head_of = [], [], self._offers.told, self._offers.names.head_of
        room_bytes -= MOST_HEAD_BYTES
        while self.fresh or self.asks:
            item = self._pop()
            part: Part | None
            if isinstance(item, Part) and item.stop <= self._theirs.get(item.sum, 0):
                continue
            if isinstance(item, Part) and len(item.data) <= room_bytes:
                part = item
                sent.append(item)
                if told.get(item.sum, 0) < item.stop:
                    told[item.sum] = item.stop
                self._given[item.sum] = item.stop
            elif room_bytes < min(_size(item), _LEAST_CUT_BYTES):
                self._put_first(item)
                break
            elif not (part := self._cut(_order_of(item), room_bytes, sent)):
                continue
            heads.append(head := head_of(part))
            data.append(part.data)
            room_bytes -= len(head) + len(part.data)
        return b"".join(heads), b"".join(data)

    def _cut(self, order: Order, room_bytes: int, sent: list[Sent]) -> Part | None:
        """The next part of an order, whose rest is queued again."""
        ledger, sum_, ask, told = self._ledger, order.sum, order.ask, self._offers.told
        if ask and ask.serial != self._serials.get(sum_):
            return None
        if ask and (not order.transfer or ledger.is_dead(order.transfer)):
            if not (answer := ledger.answer(ask, self._is_bridge())):
                sent.append(Order(sum_, ask))
                self._offers.take_back([sum_])
                return Part(sum_, ledger.sums.held(sum_), NO_ORIGIN, b"", span=0)
            order = Order(sum_, ask, *answer, answer[0].size)
            self._reached[sum_] = 0
            if 0 < self.queued(sum_) <= ledger.sums.held(sum_):
                self._end_turn(sum_)
                self.fresh_bytes -= sum(map(_size, self.fresh.pop(sum_)))
        transfer = order.transfer
        if not transfer or ledger.is_dead(transfer):
            return None
        if not ask and transfer.stop <= self._theirs.get(sum_, 0):
            return None
        end = min(order.end, len(transfer.data), order.offset + room_bytes)
        if end <= order.offset < order.end:
            self._parked.append(order)
            ledger.waiting[self._unpark] = None
            return None
        if end < order.end:
            self._put_first(Order(sum_, ask, transfer, end, order.end))
        elif end == transfer.size:
            told[sum_], self._given[sum_] = max(told.get(sum_, 0), transfer.stop), transfer.stop
            if ask and transfer.stop > self._reached[sum_]:  # Or this is being sent again.
                self._reached[sum_] = transfer.stop
                if more := ledger.following(sum_, transfer.stop, transfer.stop):
                    self._put_first(Order(sum_, ask, more, 0, more.size))
        sent.append(Order(sum_, ask, transfer, order.offset, end))
        part = transfer.part(order.offset, end)
        part.is_answer = ask is not None
        return part

    def recover(self, sent: Sequence[Sent]) -> None:
        """These were lost on the way."""
        for item in reversed(sent):
            self._put_first(item)

    def stall(self) -> None:
        """The neighbour may turn to others. If it comes back, it is offered what it would have been sent.

        Its few asks stay: it may not have noticed, and a link that flaps has no time for it to ask again.
        """
        self.open = False
        self._offers.take_back(list(self.fresh))
        self.fresh, self._first, self._last, self.fresh_bytes = {}, deque(), deque(), 0

    def _unpark(self) -> None:
        parked, self._parked = self._parked, []
        if parked:
            self.recover(parked)
            self._wake()

    def _put_first(self, item: Sent) -> None:
        if isinstance(item, Order) and item.ask:
            self._asked[item.ask.is_near].appendleft(item)
            self.asks += 1
            return
        if item.sum in self.fresh:
            self._end_turn(item.sum)
        self._first.appendleft(item.sum)
        self.fresh.setdefault(item.sum, []).insert(0, item)
        self.fresh_bytes += _size(item)

    def _end_turn(self, sum_: int) -> None:
        (self._first if sum_ in self._first else self._last).remove(sum_)

    def _pop(self) -> Sent:
        if self.asks and not self._first:
            self.asks -= 1
            return (self._asked[1] or self._asked[0]).popleft()
        turns = self._first or self._last
        items = self.fresh[turns[0]]
        item, count = (
            self._joined(items) if len(items) > 2 and self.fresh_bytes > _JOIN_BYTES else (items[0], 1)
        )
        self.fresh_bytes -= sum(map(_size, items[:count])) if count > 1 else _size(item)
        if count < len(items):
            del items[:count]
        else:
            del self.fresh[turns.popleft()]
        return item

    def _joined(self, items: list[Sent]) -> tuple[Sent, int]:
        """As many of the first as leave no gap, as one."""
        sum_, count = items[0].sum, 0
        start = stop = _versions(items[0])[0]
        while count < len(items) and 0 <= (versions := _versions(items[count]))[0] <= stop:
            start, stop, count = min(start, versions[0]), max(stop, versions[1]), count + 1
            if not stop % _SHARED_BOUNDARY:
                break
        is_wanted = count > 1 and stop > self._theirs.get(sum_, 0)
        if is_wanted and (joined := self._ledger.joined(sum_, start, stop)):
            return Order(sum_, None, joined, 0, joined.size), count
        return items[0], 1


def _versions(item: Sent) -> tuple[int, int]:
    """Those at which it starts and stops; -1 for less than a whole difference."""
    if isinstance(item, Part):
        return item.stop - item.span, item.stop
    transfer = item.transfer
    return (transfer.start, transfer.stop) if transfer and _size(item) == transfer.size else (-1, -1)


def _order_of(item: Sent) -> Order:
    return Order(item.sum, None, Transfer.whole(item), 0, len(item.data)) if isinstance(item, Part) else item


def _size(item: Sent) -> int:
    if isinstance(item, Part):
        return len(item.data)
    return item.end - item.offset if item.transfer else _LEAST_CUT_BYTES
