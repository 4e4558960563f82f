"""What all of a robot's peers have in common."""

import math
import random
from collections.abc import Callable, Mapping, Sequence, Set
from dataclasses import dataclass, field
from typing import Protocol

from driftmap.exchange.broadcaster import MOST_BYTES, Broadcaster
from driftmap.exchange.flooding.feeders import Feeders
from driftmap.exchange.flooding.runs import CELL_BYTES, MAX_CELLS
from driftmap.exchange.flooding.scans import LANES, ROUTE_LANE
from driftmap.exchange.flooding.streams import Follower, Stream, Streams
from driftmap.exchange.flooding.supply import Supply
from driftmap.exchange.routing.listing import Lists
from driftmap.exchange.routing.post import Post
from driftmap.exchange.routing.routes import Routes
from driftmap.exchange.routing.vicinity import Vicinity
from driftmap.exchange.summing.heads import Part
from driftmap.exchange.summing.ledger import Ledger
from driftmap.exchange.summing.supply import SumSupply
from driftmap.exchange.summing.transfer import Transfer
from driftmap.exchange.tempo import RELAY_SHARE, Naps

KEEN_S = 2.0  # A neighbour that asked this recently is taken to be waiting for offers.


class Session(Protocol):
    """What the sessions with all other neighbours know of one."""

    robot: int
    asked_s: float
    in_spine: bool
    supply: Supply
    sum_supply: SumSupply

    @property
    def awaits_answer(self) -> bool: ...

    def remind(self, is_soon: bool) -> None: ...

    def reconsider(self) -> None: ...


@dataclass(slots=True)
class Shared:
    streams: Streams
    routes: Routes
    post: Post
    feeders: Feeders
    chance: random.Random
    peers: Mapping[int, Session]
    naps: Naps
    lists: Lists
    vicinity: Vicinity
    one_channel: bool  # Whether neighbours take turns on one channel.
    broadcaster: Broadcaster
    cry: Callable[[bytes, int], bytes]
    ledger: Ledger = field(init=False)
    now_s: float = 0.0
    came_from: int | None = None  # The neighbour whose datagram is being read.

    @property
    def relay_sources(self) -> float:
        """A neighbour that feeds this many is probed when it pauses, unless air is short."""
        return math.inf if self.one_channel else RELAY_SHARE * len(self.streams.sources)

    @property
    def is_sparing(self) -> bool:
        """Whether links outside the spine carry offers only to a neighbour that wants them."""
        return self.one_channel or self.routes.is_large

    def is_pressed(self, peer: Session, now_s: float) -> bool:
        """Whether a neighbour is so keen on offers that a lost one must be noticed soon."""
        return self.naps.tempo.hurried and now_s < peer.asked_s + KEEN_S

    def push(self, fresh: Part | Transfer, follows_gap: bool) -> bool:
        """Send an increment on down its origin's tree. Returns whether that can be relied on.

        If what it follows was not sent on, that is offered too. Or each hop would wait for it in vain.
        """
        if (source := self.lists.source_of(fresh.origin)) is None:
            return False
        number = self.streams.number_of(source)
        followers = self._unserved(self.streams.all[number * LANES].followers)
        is_small = len(fresh.data) <= MOST_BYTES and (isinstance(fresh, Part) or fresh.is_whole)
        if self.one_channel and followers and is_small:
            self.broadcaster.add_part(
                fresh if isinstance(fresh, Part) else fresh.part(0, fresh.size), (f.robot for f in followers)
            )
        elif followers:
            is_near = fresh.origin in self.routes.near
            for follower in followers:
                self.peers[follower.robot].sum_supply.push(fresh, is_near, follows_gap)
        return self.feeders.is_fed(number, self.now_s) if number else bool(followers)  # 0 is its own.

    def hand_on(self, answer: Part) -> None:
        """Followers that are ready for it would only ask, which takes nearly twice as long at each hop."""
        for robot in () if self.one_channel else self._followers_of(answer.origin):
            supply = self.peers[robot].sum_supply
            if robot != self.came_from and supply.is_ready_for(answer):
                supply.push(answer, answer.origin in self.routes.near, False)

    def urge(self, owner: int) -> None:
        """Offer what no tree passes on: at once to those who are likely to ask, and soon to any others."""
        onward = self._followers_of(owner) if self.routes.is_large else self.vicinity.onward(self.came_from)
        keen_s, is_sparing = self.now_s - KEEN_S, self.is_sparing
        for robot, peer in self.peers.items():
            is_soon = peer.in_spine or peer.asked_s > keen_s or robot in onward
            if is_soon or not is_sparing:
                peer.remind(is_soon)

    def _followers_of(self, owner: int) -> list[int]:
        source = self.lists.source_of(owner)
        return (
            [follower.robot for follower in self.streams.of(source, ROUTE_LANE).followers] if source else []
        )

    def spread(self, stream: Stream, had: int | None, now_s: float) -> None:
        """A stream has grown: from `had` cells if it was fed or published, or (None) as it was asked for."""
        source, followers = stream.number // LANES, stream.followers
        is_fed = self.feeders.is_fed(source, now_s) if source else bool(followers)
        if stream.lane == ROUTE_LANE and not (is_fed and source):
            # Trees need lists, and lists are too small to be worth offering.
            onward = (self.peers.get(robot) for robot in self.vicinity.onward(self.came_from))
            followers = [*followers, *(peer.supply for peer in onward if peer)]
        self._feed(stream, followers, had)
        self.streams.unfed[stream.number] = had is None or not is_fed
        if not is_fed:
            if stream.lane != ROUTE_LANE:
                self.urge(stream.owner)
        elif had is None:
            feeder = self.streams.feeders[source]  # It need not send this too.
            for peer in self.peers.values():
                if peer.robot == feeder or now_s < peer.asked_s + KEEN_S:
                    peer.remind(True)

    def _unserved(self, followers: Sequence[Follower]) -> Sequence[Follower]:
        """Those that have not just overheard the same."""
        if not self.one_channel:
            return followers
        hearers = self.hearers()
        return [follower for follower in followers if follower.robot not in hearers]

    def hearers(self) -> Set[int]:
        """The neighbours that hold the datagram that is being read, if it was sent to all."""
        return set() if self.came_from is None else {self.came_from, *self.vicinity.hearers(self.came_from)}

    def _feed(self, stream: Stream, followers: Sequence[Follower], had: int | None) -> None:
        followers = self._unserved(followers)
        if self.one_channel and followers:
            start = 0 if stream.lane == ROUTE_LANE else had
            growth_bytes = CELL_BYTES * (self.streams.have[stream.number] - (had or 0))
            if start is not None and (stream.lane == ROUTE_LANE or growth_bytes <= MOST_BYTES):
                self.broadcaster.add_growth(stream, start, (follower.robot for follower in followers))
                for follower in followers:
                    follower.note_sent(stream, start)
                return
        for follower in followers:
            follower.feed(stream, MAX_CELLS if had is None else had)
