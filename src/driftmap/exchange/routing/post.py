"""Passing letters on, hop by hop.

Retransmission and rerouting make copies of a letter, which would multiply over many hops, so a robot drops
one that it has just passed on. A letter that comes back having gone two or more hops further is no copy: it
has turned back at a broken link, or is circling while routes disagree. It goes on, resting now and then.

Routes can disagree for long only where a robot on the circle has lost a link that it still lists. So a robot
that sees a letter stray lists its links anew, however minor their change had seemed.
"""

import math
from collections import deque
from collections.abc import Mapping, Sequence
from typing import Protocol

from driftmap.exchange.routing.routes import Routes
from driftmap.exchange.wire import Parcel, encode
from driftmap.model.messages import SPARE_CHANNEL, Letter

MAX_WAITING = 4096
MAX_QUEUED_BYTES = 128_000  # For one neighbour.
MAX_UNREAD = 65_536
WAIT_S = 15.0  # For a route.
MEMORY_S = 10.0  # A letter is remembered for between one and two of these,
MEMORY_LETTERS = 20_000  # or of these.
STAMPS = 128  # How often one letter can be sent while it is still remembered.
MAX_HOPS = 400
NEAR_HOPS = 3  # A letter that goes no further costs little, so it waits for no company.
_HOP_S = 0.2  # The queueing that is worth one more hop to avoid.
NEW, REPEAT, SPARE = range(3)  # The ranks of letters.

Posted = tuple[Parcel, int | None]  # With the neighbour that it came from.


class LetterQueue:
    """The letters that are waiting for one neighbour.

    A letter is mostly sent again because its answer depends on sums or records that have yet to come. So
    repeats must leave those most of the link.
    """

    def __init__(self) -> None:
        self.bytes = 0
        self._queues: tuple[deque[tuple[Posted, int]], ...] = deque(), deque(), deque()  # By rank.
        self._queued: set[tuple[int, int, int, bytes]] = set()

    def put(self, posted: Posted) -> bool:
        """Senders repeat what is slow to be answered. A repeat of one that is still here is dropped."""
        if (gist := _gist(posted[0])) in self._queued:
            return True
        if self.bytes > MAX_QUEUED_BYTES // (2 if _rank(posted[0]) == SPARE else 1):
            return False
        self._queues[_rank(posted[0])].append((posted, size := len(encode(posted[0]))))
        self.bytes += size
        self._queued.add(gist)
        return True

    def put_back(self, letters: Sequence[Posted]) -> None:
        for posted in reversed(letters):
            self._queues[_rank(posted[0])].appendleft((posted, size := len(encode(posted[0]))))
            self.bytes += size

    def take(self, room_bytes: float, spare_bytes: int = 0, down_to: int = SPARE) -> list[Posted]:
        """The first that fit. Only the very first may use the room that is to be left spare."""
        taken: list[Posted] = []
        for queue in self._queues[: 1 + down_to]:
            while queue and queue[0][1] <= room_bytes - (spare_bytes if taken else 0):
                posted, size = queue.popleft()
                self._queued.discard(_gist(posted[0]))
                taken.append(posted)
                room_bytes -= size
                self.bytes -= size
        return taken


def _rank(parcel: Parcel) -> int:
    return SPARE if parcel.channel == SPARE_CHANNEL else REPEAT if parcel.stamp else NEW


def _gist(parcel: Parcel) -> tuple[int, int, int, bytes]:
    return parcel.sender, parcel.recipient, parcel.channel, parcel.body


class Outlet(Protocol):
    """A neighbour, as the post sees it."""

    stalled: bool

    def letter_delay_s(self, now_s: float) -> float: ...

    def enqueue(self, posted: Posted, is_near: bool) -> bool: ...


class Post:
    """Chooses each letter's next hop, and holds those that have none yet."""

    def __init__(self, robot: int, routes: Routes, outlets: Mapping[int, Outlet]) -> None:
        self._robot, self._routes, self._outlets = robot, routes, outlets
        self.unread: list[Letter] = []
        self.waiting: deque[tuple[Posted, float]] = deque()
        self.passed = self.relayed = self.dropped = 0
        self.has_strays = False  # Letters that have come back to it, or that it can only send back.
        self._seen: dict[int, int] = {}  # How many hops each letter had come, by its hash.
        self._seen_before: dict[int, int] = {}
        self._forget_s = -math.inf

    def send(self, letter: Letter, now_s: float) -> None:
        for stamp in range(STAMPS):
            parcel = Parcel(letter.sender, letter.recipient, stamp, 0, letter.body, letter.channel)
            if self.take(parcel, None, now_s):
                return

    def take(self, parcel: Parcel, came_from: int | None, now_s: float) -> bool:
        """Deliver or route a letter, unless it is a copy."""
        if now_s >= self._forget_s or len(self._seen) >= MEMORY_LETTERS:
            self._seen_before = self._seen if now_s < self._forget_s + MEMORY_S else {}
            self._seen, self._forget_s = {}, now_s + MEMORY_S
        key = hash((parcel.sender, parcel.recipient, parcel.stamp, parcel.body, parcel.channel))
        hops_then = self._seen.get(key, self._seen_before.get(key))
        arrived = parcel.recipient == self._robot
        if hops_then is not None and (arrived or parcel.hops < hops_then + 2):
            return False
        self._seen[key] = parcel.hops
        parcel.hops += 1
        if arrived and len(self.unread) < MAX_UNREAD:
            self.unread.append(Letter(parcel.sender, parcel.recipient, parcel.body, parcel.channel))
        elif arrived or parcel.hops > MAX_HOPS:
            self.dropped += 1
        else:
            self.passed += 1
            self.relayed += came_from is not None
            self.has_strays |= hops_then is not None
            self.route((parcel, came_from), now_s, at_once=hops_then is None or parcel.hops % 4 != 0)
        return True

    def route(self, posted: Posted, now_s: float, at_once: bool = True) -> None:
        if at_once and (peer := self._next_hop(posted, now_s, may_turn=False)) is not None:
            self._enqueue(peer, posted)
        elif len(self.waiting) < MAX_WAITING:
            self.waiting.append((posted, now_s))
        else:
            self.dropped += 1

    def retry(self, now_s: float) -> None:
        """Try the waiting letters again, after routes or links may have changed."""
        waiting, self.waiting = self.waiting, deque()
        for posted, since_s in waiting:
            if (peer := self._next_hop(posted, now_s, may_turn=True)) is not None:
                self.has_strays |= peer == posted[1]
                self._enqueue(peer, posted)
            elif since_s == -math.inf:  # Sent before the robot was first told the time.
                self.waiting.append((posted, now_s))
            elif now_s - since_s < WAIT_S:
                self.waiting.append((posted, since_s))
            else:
                self.dropped += 1

    def _enqueue(self, peer: int, posted: Posted) -> None:
        is_near = posted[0].hops + self._routes.distance(posted[0].recipient) - 1 <= NEAR_HOPS
        self.dropped += not self._outlets[peer].enqueue(posted, is_near)

    def _next_hop(self, posted: Posted, now_s: float, may_turn: bool) -> int | None:
        parcel, came_from = posted
        chosen, least_s = None, math.inf
        for peer, extra_cost, nearer in self._routes.choices(parcel.recipient):
            outlet = self._outlets.get(peer)
            if outlet is None or outlet.stalled or (peer == came_from and not (may_turn and nearer)):
                continue
            # A sideways step can lead round in a circle, so it takes a long queue to justify one.
            delay_s = (extra_cost if nearer else extra_cost + 5) * _HOP_S + outlet.letter_delay_s(now_s)
            if delay_s < least_s:
                chosen, least_s = peer, delay_s
        return chosen
