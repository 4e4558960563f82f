"""What all of a robot's peers have in common."""

import random
from collections.abc import Iterable
from dataclasses import dataclass, field
from typing import TYPE_CHECKING

from driftmap.exchange.flooding.feeders import Feeders
from driftmap.exchange.flooding.runs import MAX_CELLS
from driftmap.exchange.flooding.scans import LANES
from driftmap.exchange.flooding.streams import Stream, Streams
from driftmap.exchange.routing.listing import Lists
from driftmap.exchange.routing.post import Post
from driftmap.exchange.summing.ledger import Follower, Ledger
from driftmap.exchange.tempo import RELAY_SHARE, Naps

if TYPE_CHECKING:
    from driftmap.exchange.peer import Peer

KEEN_S = 2.0  # A neighbour that asked this recently is taken to be waiting for offers.
LEAST_OFFER_GAP_NEIGHBOURS = 3


@dataclass(slots=True)
class Shared:
    streams: Streams
    post: Post
    feeders: Feeders
    chance: random.Random
    peers: dict[int, "Peer"]
    naps: Naps
    lists: Lists
    ledger: Ledger = field(init=False)
    now_s: float = 0.0

    @property
    def relay_sources(self) -> float:
        return RELAY_SHARE * len(self.streams.sources)

    @property
    def offer_gap_s(self) -> float:
        return self.naps.tempo.offer_gap_per_neighbour_s * max(len(self.peers), LEAST_OFFER_GAP_NEIGHBOURS)

    def is_pressed(self, peer: "Peer", now_s: float) -> bool:
        """Whether a neighbour is so keen on offers that a lost one must be noticed soon."""
        return self.naps.tempo.hurried and now_s < peer.asked_s + KEEN_S

    def tree(self, origin: int) -> tuple[Iterable[Follower], bool]:
        """The neighbours that follow a robot, and whether they can all be expected to have feeders for it."""
        if (source := self.lists.source_of(origin)) is None:
            return (), False
        number = self.streams.number_of(source)
        followers = [self.peers[f.robot].sum_supply for f in self.streams.all[number * LANES].followers]
        if number == 0:  # The robot's own.
            return followers, bool(followers)
        return followers, self.feeders.is_fed(number, self.now_s)

    def urge(self) -> None:
        for peer in self.peers.values():
            peer.urge()

    def spread(self, stream: Stream, had: int | None, now_s: float) -> None:
        """A stream has grown: from `had` cells if it was fed or published, or (None) as it was asked for."""
        for follower in stream.followers:
            follower.feed(stream, MAX_CELLS if had is None else had)
        source = stream.number // LANES
        if not self.feeders.is_fed(source, now_s):
            self.urge()
        elif had is None:
            feeder = self.streams.feeders[source]  # It need not send this too.
            for peer in self.peers.values():
                if peer.robot == feeder or now_s < peer.asked_s + KEEN_S:
                    peer.urge()
