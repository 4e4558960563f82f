"""Passing letters on, hop by hop.

A robot passes on each stamped letter once, which ends both loops and the copies that retransmission makes. A
letter that has to turn back gets a new stamp, a few times at most, so that it can retrace its path.
"""

import math
from collections import deque
from collections.abc import Mapping
from typing import Protocol

from msgspec.structs import replace

from driftmap.exchange.routes import Routes
from driftmap.exchange.wire import Parcel
from driftmap.model.messages import Letter

MAX_WAITING = 4096
MAX_UNREAD = 65_536
WAIT_S = 15.0  # For a route.
MEMORY_S = 10.0  # A letter is remembered for between one and two of these,
MEMORY_LETTERS = 20_000  # or of these.
TURNS = 8
STAMPS = 16
_LONG_WAIT_S = 3.0
_HOP_S = 0.1  # The queueing that is worth one more hop to avoid.

Posted = tuple[Parcel, int | None]  # With the neighbour that it came from.


class Outlet(Protocol):
    """A neighbour, as the post sees it."""

    stalled: bool

    @property
    def letter_delay_s(self) -> float: ...

    def enqueue(self, posted: Posted) -> bool: ...


class Post:
    def __init__(self, robot: int, routes: Routes, outlets: Mapping[int, Outlet]) -> None:
        self._robot, self._routes, self._outlets = robot, routes, outlets
        self.unread: list[Letter] = []
        self.waiting: deque[tuple[Posted, float]] = deque()
        self.passed = self.dropped = 0
        self._seen: set[int] = set()
        self._seen_before: set[int] = set()
        self._forget_s = -math.inf

    def send(self, letter: Letter, now_s: float) -> None:
        for stamp in range(0, STAMPS * TURNS, TURNS):
            parcel = Parcel(letter.sender, letter.recipient, stamp, letter.body, letter.channel)
            if self.take(parcel, None, now_s):
                return

    def take(self, parcel: Parcel, came_from: int | None, now_s: float) -> bool:
        """Deliver or route a letter, unless it has been here before."""
        key = hash(parcel)
        if key in self._seen or key in self._seen_before:
            return False
        if now_s >= self._forget_s or len(self._seen) >= MEMORY_LETTERS:
            self._seen, self._seen_before, self._forget_s = set(), self._seen, now_s + MEMORY_S
        self._seen.add(key)
        if parcel.recipient != self._robot:
            self.passed += 1
            self.route((parcel, came_from), now_s)
        elif len(self.unread) < MAX_UNREAD:
            self.unread.append(Letter(parcel.sender, parcel.recipient, parcel.body, parcel.channel))
        else:
            self.dropped += 1
        return True

    def route(self, posted: Posted, now_s: float) -> None:
        peer = self._next_hop(posted, may_turn=False)
        if peer is not None:
            self.dropped += not self._outlets[peer].enqueue(posted)
        elif len(self.waiting) < MAX_WAITING:
            self.waiting.append((posted, now_s))
        else:
            self.dropped += 1

    def retry(self, now_s: float) -> None:
        """Try the waiting letters again, after routes or links have changed."""
        waiting, self.waiting = self.waiting, deque()
        for posted, since_s in waiting:
            parcel, came_from = posted
            if since_s == -math.inf:  # Sent before the robot was first told the time.
                since_s = now_s
            peer = self._next_hop(posted, may_turn=parcel.stamp % TURNS < TURNS - 1)
            if peer is None:
                if now_s - since_s < WAIT_S:
                    self.waiting.append((posted, since_s))
                else:
                    self.dropped += 1
                continue
            if (peer == came_from or now_s - since_s > _LONG_WAIT_S) and parcel.stamp % TURNS < TURNS - 1:
                posted = replace(parcel, stamp=parcel.stamp + 1), None
            self.dropped += not self._outlets[peer].enqueue(posted)

    def _next_hop(self, posted: Posted, may_turn: bool) -> int | None:
        parcel, came_from = posted
        chosen, least_s = None, math.inf
        for peer, extra_cost, nearer in self._routes.choices(parcel.recipient):
            outlet = self._outlets.get(peer)
            if outlet is None or outlet.stalled or (peer == came_from and not (may_turn and nearer)):
                continue
            # A sideways step can lead round in a circle, so it takes a long queue to justify one.
            delay_s = (extra_cost if nearer else extra_cost + 5) * _HOP_S + outlet.letter_delay_s
            if delay_s < least_s:
                chosen, least_s = peer, delay_s
        return chosen
