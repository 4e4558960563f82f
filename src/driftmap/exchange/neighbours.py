"""A robot's open sessions, and which of them count as links."""

from driftmap.exchange.links.channel import Channel
from driftmap.exchange.links.greeter import Terms
from driftmap.exchange.peer import Peer
from driftmap.exchange.shared import Shared
from driftmap.exchange.wire import Seal

CLOSE_AFTER_S = 30.0  # Of silence, beyond what its handshake took.


class Neighbours:
    """Keeps `peers`, which is also `shared.peers`."""

    def __init__(
        self, robot: int, life: int, fleet_key: bytes, shared: Shared, peers: dict[int, Peer]
    ) -> None:
        self._peers = peers
        self._robot, self._life, self._fleet_key, self._shared = robot, life, fleet_key, shared
        self.terms: dict[int, Terms] = {}
        self._close_after_s: dict[int, float] = {}
        self.by_handle: dict[int, Peer] = {}
        self.up: list[Peer] = []  # As of the last `review`.

    def open(self, terms: Terms, now_s: float, handshake_s: float) -> Peer:
        shared = self._shared
        if terms.peer in self._peers:
            self._close(terms.peer, now_s)
        ours, theirs = (self._robot, self._life, terms.ours), (terms.peer, terms.life, terms.theirs)
        outward, inward = Seal(self._fleet_key, *ours, *theirs), Seal(self._fleet_key, *theirs, *ours)
        channel: Channel = Channel(outward, inward, terms.theirs & 0xFFFF, shared.one_channel, now_s)
        channel.note_handshake(handshake_s)
        peer = self._peers[terms.peer] = self.by_handle[terms.ours & 0xFFFF] = Peer(
            terms.peer, channel, shared
        )
        self.terms[terms.peer], self._close_after_s[terms.peer] = terms, CLOSE_AFTER_S + 2 * handshake_s
        return peer

    def _close(self, robot: int, now_s: float) -> None:
        self._peers[robot].close(now_s)
        del self._peers[robot], self.by_handle[self.terms.pop(robot).ours & 0xFFFF]

    def review(self, now_s: float) -> None:
        shared, up, sessions = self._shared, [], len(self._peers)
        # When a link that matters falls silent, the spare ones may have too.
        is_watchful = not shared.one_channel and any(p.stalled and p.in_spine for p in self.up)
        for peer in list(self._peers.values()):
            if now_s > peer.channel.waiting_since_s + self._close_after_s[peer.robot] or peer.inflow.is_stuck:
                self._close(peer.robot, now_s)
            elif peer.is_up(now_s):
                up.append(peer)
                peer.review(is_watchful, now_s)
        shared.naps.note_followers(
            max((p.supply.followed for p in up), default=0) / len(shared.streams.sources)
        )
        # What only a departed neighbour offered is not lacking. Its offer may come after it has gone.
        if up != self.up or len(up) < sessions or shared.ledger.is_offer_withdrawn:
            self.up, shared.ledger.offered, shared.ledger.is_offer_withdrawn = up, {}, False
            for peer in up:
                peer.sum_fetch.recount()
            shared.streams.recount_best([peer.theirs for peer in up])
