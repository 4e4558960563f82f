"""A model of radio links, with no sockets or clocks: datagrams go in, and come out later or never.

Each direction of a link sends one datagram at a time at its rate, behind a short queue. Times are seconds on
the caller's clock, which must not go back.
"""

import heapq
import math
import random
from collections import deque
from collections.abc import Iterable
from dataclasses import dataclass

from driftmap.model.source import LinkEvent

MAX_DATAGRAM_BYTES = 1200
HEADER_BYTES = 28  # IPv4 and UDP.
MAX_PAYLOAD_BYTES = MAX_DATAGRAM_BYTES - HEADER_BYTES
QUEUE_BYTES = 8 * MAX_DATAGRAM_BYTES
MAX_HOLD_S = 0.3  # A reordered or duplicated datagram is held up to this long: three full ones can pass it.
REMEMBERED_PER_SENDER = 32

_PERFECT = LinkEvent(0.0, 0, 0, True)

Delivery = tuple[int, int, bytes]  # Sender, recipient, datagram.


@dataclass(slots=True)
class Traffic:
    """What one direction of a link has carried. Bytes include headers, and datagrams lost on the air."""

    bytes: int = 0
    datagrams: int = 0
    lost: int = 0  # On the air, or when the link dropped.
    overflowed: int = 0  # Refused by a full queue; not in `bytes` or `datagrams`.


class _Direction:
    __slots__ = ("busy_until_s", "outages", "recipient", "sender", "state", "traffic")

    def __init__(self, sender: int, recipient: int) -> None:
        self.sender, self.recipient = sender, recipient
        self.state = _PERFECT
        self.busy_until_s = -math.inf
        self.outages = 0  # A datagram arrives only if this has not changed since it was sent.
        self.traffic = Traffic()


class Links:
    """The outgoing links of `senders` (by default all of `robots`).

    With `all_linked` every pair starts linked; otherwise links start down. With `shared_channel` a robot and
    its neighbours among `senders` take turns on the air, and one transmission reaches all who are in range.
    """

    def __init__(
        self,
        robots: Iterable[int],
        *,
        all_linked: bool,
        senders: Iterable[int] | None = None,
        seed: int = 0,
        shared_channel: bool = False,
    ) -> None:
        self._robots = set(robots)
        self._shared_channel = shared_channel
        self._random = random.Random(seed)
        own = sorted(self._robots if senders is None else senders)
        self._directions: dict[tuple[int, int], _Direction] = {}
        self._in_range: dict[int, dict[int, _Direction]] = {}
        self._channel_busy_until_s: dict[int, float] = {}
        self._air_s: dict[int, float] = {}
        self._isolated: set[int] = set()
        self._cuts: set[tuple[int, int]] = set()
        self._on_air: list[tuple[float, int, _Direction, int, bytes]] = []
        self._tickets = 0
        self._oldest: dict[int, list[Delivery]] = {}
        self._newest: dict[int, deque[Delivery]] = {}
        self._offered: dict[int, int] = {}
        for sender in own:
            self.enrol(sender, True)
            others = sorted(self._robots - {sender}) if all_linked else ()
            self._in_range[sender] = {other: self._direction(sender, other) for other in others}

    def enrol(self, robot: int, is_sender: bool) -> None:
        """One more robot, whose links are all down."""
        self._robots.add(robot)
        if is_sender:
            self._in_range[robot], self._oldest[robot], self._offered[robot] = {}, [], 0
            self._channel_busy_until_s[robot], self._air_s[robot] = -math.inf, 0.0
            self._newest[robot] = deque(maxlen=REMEMBERED_PER_SENDER)

    def apply(self, event: LinkEvent, now_s: float) -> None:
        """Set a link's state from now on. The event's own time is not read: replays run at any speed."""
        for sender, recipient in ((event.a, event.b), (event.b, event.a)):
            if sender not in self._in_range or sender == recipient:
                continue
            direction = self._direction(sender, recipient)
            if event.up and event.kbps > 0:
                direction.state = event
                self._in_range[sender][recipient] = direction
            elif self._in_range[sender].pop(recipient, None):
                self._interrupt(direction, now_s)

    def isolate(self, robot: int, now_s: float) -> None:
        """Cut all of a robot's links until `heal`, whatever the events say."""
        self._isolated.add(robot)
        for sender, in_range in self._in_range.items():
            for direction in in_range.values() if sender == robot else filter(None, [in_range.get(robot)]):
                self._interrupt(direction, now_s)

    def cut(self, sender: int, recipient: int, now_s: float) -> None:
        """Cut one direction of a link until either end is healed."""
        self._cuts.add((sender, recipient))
        if direction := self._directions.get((sender, recipient)):
            self._interrupt(direction, now_s)

    def heal(self, robot: int | None = None) -> None:
        """Undo a robot's isolation and one-way cuts, or everyone's."""
        self._isolated = set() if robot is None else self._isolated - {robot}
        self._cuts = set() if robot is None else {cut for cut in self._cuts if robot not in cut}

    def send(self, sender: int, recipient: int | None, datagram: bytes, now_s: float) -> None:
        """Offer a datagram for one neighbour, or for all in range. Oversized ones vanish, as do unheard."""
        in_range = self._in_range.get(sender)
        if not in_range or len(datagram) > MAX_PAYLOAD_BYTES:
            return
        if recipient is None:
            directions = list(in_range.values())
        elif recipient in in_range:
            directions = [in_range[recipient]]
        else:
            return
        if self._isolated or self._cuts:
            directions = [d for d in directions if not self._blocked(sender, d.recipient)]
        if not directions:
            return
        self._remember(self._random.choice(directions) if recipient is None else directions[0], datagram)
        if self._shared_channel:
            if on_air := [direction for direction in directions if not direction.state.wired]:
                self._send_on_shared_channel(on_air, datagram, now_s)
            directions = [direction for direction in directions if direction.state.wired]
        for direction in directions:
            done_s = _sent_by(direction.busy_until_s, direction.state.kbps, datagram, now_s)
            if done_s is not None:
                direction.busy_until_s = done_s
            self._launch(direction, datagram, done_s)

    @property
    def wake_s(self) -> float:
        """When the next datagram is due."""
        return self._on_air[0][0] if self._on_air else math.inf

    def deliver(self, now_s: float) -> list[Delivery]:
        """The datagrams that have arrived by now, in order of arrival."""
        return [arrival[:3] for arrival in self.deliver_timed(now_s)]

    def deliver_timed(self, now_s: float) -> list[tuple[int, int, bytes, float]]:
        """The same, each with the time at which it arrived."""
        on_air, arrived = self._on_air, []
        while on_air and on_air[0][0] <= now_s:
            due_s, _, direction, outages, datagram = heapq.heappop(on_air)
            if outages == direction.outages:
                arrived.append((direction.sender, direction.recipient, datagram, due_s))
            else:
                direction.traffic.lost += 1
        return arrived

    def replay(self, recipients: Iterable[int] | None = None) -> list[Delivery]:
        """Old datagrams, shuffled, for the caller to deliver again whatever the links' state.

        They are each sender's newest few and an even sample of all that it ever sent.
        """
        wanted = set(self._robots if recipients is None else recipients)
        old = [d for s in self._oldest for d in (*self._oldest[s], *self._newest[s]) if d[1] in wanted]
        self._random.shuffle(old)
        return old

    def neighbours(self, sender: int) -> list[int]:
        """Who can hear this sender now."""
        return [r for r in self._in_range.get(sender, ()) if not self._blocked(sender, r)]

    def traffic(self) -> dict[tuple[int, int], Traffic]:
        """Running counts by (sender, recipient), for the directions that have been used."""
        return {pair: d.traffic for pair, d in self._directions.items() if d.traffic.datagrams}

    def air_s(self) -> dict[int, float]:
        """By robot, on a shared channel: how long it, or a neighbour among the senders, has been sending."""
        return dict(self._air_s) if self._shared_channel else {}

    def _direction(self, sender: int, recipient: int) -> _Direction:
        if (sender, recipient) not in self._directions:
            self._directions[sender, recipient] = _Direction(sender, recipient)
        return self._directions[sender, recipient]

    def _blocked(self, sender: int, recipient: int) -> bool:
        return sender in self._isolated or recipient in self._isolated or (sender, recipient) in self._cuts

    def _interrupt(self, direction: _Direction, now_s: float) -> None:
        """Lose what is queued or on the air. Bytes that never left are taken off the count."""
        unsent_s = max(direction.busy_until_s - now_s, 0.0)
        direction.traffic.bytes -= int(unsent_s * direction.state.kbps * 125)
        direction.busy_until_s = -math.inf
        direction.outages += 1

    def _send_on_shared_channel(self, directions: list[_Direction], datagram: bytes, now_s: float) -> None:
        sender, busy_until_s = directions[0].sender, self._channel_busy_until_s
        done_s = _sent_by(busy_until_s[sender], min(d.state.kbps for d in directions), datagram, now_s)
        if done_s is not None:
            took_s = done_s - max(busy_until_s[sender], now_s)
            hearers = (x for x in self.neighbours(sender) if not self._in_range[sender][x].state.wired)
            for robot in (sender, *hearers):
                if robot in busy_until_s:
                    busy_until_s[robot] = max(busy_until_s[robot], done_s)
                    self._air_s[robot] += took_s
        for direction in directions:
            self._launch(direction, datagram, done_s)

    def _launch(self, direction: _Direction, datagram: bytes, done_s: float | None) -> None:
        traffic, state, draw = direction.traffic, direction.state, self._random.random
        if done_s is None:
            traffic.overflowed += 1
            return
        traffic.bytes += len(datagram) + HEADER_BYTES
        traffic.datagrams += 1
        if state.loss and draw() < state.loss:
            traffic.lost += 1
            return
        due_s = done_s + state.delay
        if state.duplicate and draw() < state.duplicate:
            self._schedule(direction, datagram, due_s + draw() * MAX_HOLD_S)
        if state.reorder and draw() < state.reorder:
            due_s += draw() * MAX_HOLD_S
        self._schedule(direction, datagram, due_s)

    def _schedule(self, direction: _Direction, datagram: bytes, due_s: float) -> None:
        self._tickets += 1
        heapq.heappush(self._on_air, (due_s, self._tickets, direction, direction.outages, datagram))

    def _remember(self, direction: _Direction, datagram: bytes) -> None:
        sender = direction.sender
        delivery, oldest = (sender, direction.recipient, datagram), self._oldest[sender]
        self._newest[sender].append(delivery)
        self._offered[sender] += 1
        if len(oldest) < REMEMBERED_PER_SENDER:
            oldest.append(delivery)
        elif (slot := int(self._random.random() * self._offered[sender])) < REMEMBERED_PER_SENDER:
            oldest[slot] = delivery  # Reservoir sampling.


def _sent_by(busy_until_s: float, kbps: float, datagram: bytes, now_s: float) -> float | None:
    """When the datagram's last byte leaves, or None if the queue has no room for it."""
    bytes_per_s = kbps * 125
    done_s = max(busy_until_s, now_s) + (len(datagram) + HEADER_BYTES) / bytes_per_s
    return done_s if (done_s - now_s) * bytes_per_s <= QUEUE_BYTES + 0.5 else None
