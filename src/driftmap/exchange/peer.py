"""Everything that passes between this robot and one neighbour, and when each datagram goes."""

import math
from array import array
from collections.abc import Sequence

import msgspec

from driftmap.exchange.flooding.fetch import Ask, Fetch
from driftmap.exchange.flooding.inflow import Inflow
from driftmap.exchange.flooding.repair import Repair
from driftmap.exchange.flooding.runs import CELL_BYTES
from driftmap.exchange.flooding.supply import Order, Supply
from driftmap.exchange.links.channel import (
    AT_ONCE,
    IN_PASSING,
    KEEPALIVE_S,
    ROOM_BYTES,
    SOON,
    SPARE_KEEPALIVE_S,
    Channel,
)
from driftmap.exchange.routing.post import LetterQueue, Posted
from driftmap.exchange.routing.toll import Toll
from driftmap.exchange.shared import Shared
from driftmap.exchange.summing.fetch import SumFetch
from driftmap.exchange.summing.offers import Offers
from driftmap.exchange.summing.supply import Sent, SumSupply
from driftmap.exchange.wire import Follows, Frame, Summary, decode_frame, encode
from driftmap.radio.link import HEADER_BYTES

STALL_PATIENCES = 3  # Answers this overdue mean that the link is down, not just lossy.
PROBE_GAP_S = 0.15  # Between probes of a link that has just gone quiet.
SHAKY_AFTER_S = 0.8  # A silence this long marks a link as one to avoid.
FEEDER_PAUSE_S = 0.5  # When a relay that feeds this robot pauses for this long, its link is probed.
RUNS_SHARE_BYTES = ROOM_BYTES // 6  # What letters leave for runs, unless those are only backlog.
URGED_NAPS = 3  # Of the neighbour, between offers that it may be waiting for.
DIFFERING_S = 5.0  # Quiet neighbours whose sums differ for this long offer them all again.
_FEW_FOLLOWED = 3  # Sources. A link that brings no more than these may go unwatched.
_FEW_NEWLY_FOLLOWED = 40
_BARE_BYTES = 32  # A datagram with no load is no longer.
_SMALL_BYTES = 375  # What a datagram of its own is taken to cost.
_SLACK_BYTES = 16  # Frames are measured as they grow; this covers longer headers and the fields in between.


class _Cargo(msgspec.Struct, gc=False):
    """What a datagram carried, in case it is lost."""

    frame: Frame
    asks: list[Ask] | None = None
    orders: Sequence[Order] = ()
    letters: Sequence[Posted] = ()
    offered: Sequence[int] = ()  # Sums.
    sent: list[Sent] = []


class Peer:
    """`due_s` is never later than the time at which `poll` has something to do."""

    def __init__(self, robot: int, channel: Channel, shared: Shared) -> None:
        self.robot, self.channel, self._shared = robot, channel, shared
        streams = shared.streams
        self.theirs, told, sent = self._tables = [array("q", [0]) * len(streams.all) for _ in range(3)]
        streams.tables.update((id(table), table) for table in self._tables)
        self.fetch = Fetch(robot, streams, self.theirs, shared.chance.random())
        self.supply = Supply(robot, streams, (self.theirs, told, sent), self._wake)
        self.inflow = Inflow(shared, self.fetch, self.supply, self.theirs)
        self.repair = Repair(streams)
        self._offers = Offers(shared.ledger)
        self.sum_fetch = SumFetch(shared.ledger, self._offers, shared.chance.getrandbits(32))
        self.sum_supply = SumSupply(shared.ledger, self._offers, self._wake)
        self.introduced = False  # Whether all that the neighbour held at first is known.
        # The last datagram of this robot's first offers: inf until they are written, None once announced.
        self._introduction: float | None = math.inf
        self.due_s = -math.inf
        self.stalled = False  # Answers are overdue: only probes are sent, and letters go another way.
        self.toll = Toll()
        self.asked_s = self.loaded_s = -math.inf
        self.queued_bytes = 0  # What the neighbour has yet to send unasked.
        self._letters = LetterQueue()
        self._following = self._told_following = self._follows_serial = 0
        self._newly_followed: set[int] = set()
        self.in_spine = True
        self._has_near_letter = False
        self._beaconed = self._greets = False
        self._told_round = 0
        self._offered_s = self._small_s = -math.inf  # The second: when a part-filled datagram may next go.
        self._probe_s = self._differing_s = math.inf

    def letter_delay_s(self, now_s: float) -> float:
        """How long a new letter would take, and more if the link has lately had over its share of traffic.

        A few that wait for company cost nothing: it can join them.
        """
        channel = self.channel
        delay_s = channel.their_nap_s / 2 + (self._letters.bytes or _SMALL_BYTES) / channel.bytes_per_s
        overuse_s = channel.rested_s - now_s
        return delay_s + overuse_s if overuse_s > 0 else delay_s

    @property
    def is_fetching(self) -> bool:
        return self.queued_bytes > 0 or min(self.fetch.progress_s, self.sum_fetch.progress_s) < math.inf

    @property
    def is_relay(self) -> bool:
        return self.channel.their_nap_s < self._shared.naps.tempo.leaf_nap_s

    @property
    def backlogged(self) -> bool:
        """Whether the neighbour is owed more than the last poll could send."""
        return not self.stalled and (self._is_busy or self._letters.bytes > ROOM_BYTES)

    @property
    def _is_busy(self) -> bool:
        sums = self.sum_supply
        return self.supply.is_busy or bool(sums.asked) or sums.fresh_bytes > ROOM_BYTES * 0.7

    @property
    def _may_have_news(self) -> bool:
        return self.in_spine and (self.supply.may_have_news or self._offers.may_have_news)

    @property
    def _owes_introduced(self) -> bool:
        return self._introduction is not None and self.channel.knows_fate_of(self._introduction)

    def enqueue(self, posted: Posted, is_near: bool) -> bool:
        if is_near:
            self._small_s, self._has_near_letter = -math.inf, True
        self._wake()
        self.toll.letter_bytes += len(posted[0].body)
        return self._letters.put(posted)

    def status(self, now_s: float) -> dict[str, float]:
        return {
            "robot": self.robot,
            "up": not self.stalled,
            "silent_s": round(now_s - self.channel.answered_s, 3),
            "round_trip_s": round(self.channel.round_trip_s, 3),
            "kbps": round(self.channel.bytes_per_s / 125, 1),
            "bytes_sent": self.channel.bytes_sent,
            "bytes_received": self.channel.bytes_received,
        }

    def hasten(self, now_s: float) -> None:
        """The tempo has quickened: nothing must wait for a time that was set at the old one."""
        self._small_s, self.due_s = now_s, -math.inf

    def take_sign_of_life(self) -> None:
        """A beacon from a neighbour that had gone quiet: probe it now."""
        if self.stalled:
            self._beaconed, self.due_s = True, -math.inf

    def urge(self) -> None:
        """The neighbour may be waiting for offers."""
        if not self.supply.urged:
            self.supply.urged = True
            self._wake()

    def review(self, is_watchful: bool, now_s: float) -> None:
        """A chore, so that datagrams that nobody is waiting for share a wake-up."""
        channel = self.channel
        matters = (
            (is_watchful and not self._shared.airtime.is_shared)
            or self.in_spine
            or self._following.bit_count() > _FEW_FOLLOWED
        )
        channel.keepalive_s = KEEPALIVE_S if matters else SPARE_KEEPALIVE_S
        if channel.waiting_since_s == math.inf and now_s >= channel.answered_s + channel.keepalive_s:
            self._greets, self.due_s = True, -math.inf
        elif channel.ack_due_s < now_s + self._shared.naps.tempo.chore_gap_s:
            channel.ack_due_s = self.due_s = now_s
        sources = max(self._following.bit_count(), self.supply.followed)
        self.toll.review(sources, self.channel.bytes_sent, self.channel.bytes_per_s, now_s)
        if now_s >= self._offered_s + self._shared.naps.tempo.offer_gap_s and self._may_have_news:
            self.urge()

    def reconsider(self) -> None:
        """What was asked of another neighbour must be asked for again."""
        self.fetch.wanted_s = -math.inf
        self._wake()

    def follow(self, source: int, following: bool) -> None:
        self._following = self._following & ~(1 << source) | following << source
        if following:
            self._newly_followed.add(source)
        self._wake()

    def take(self, body: bytes, now_s: float) -> None:
        """Act on a datagram that the channel has opened."""
        self.due_s = -math.inf
        if self.stalled and self.channel.answered_s == now_s:
            self.stalled, self.supply.open, self.supply.urged = False, True, True
            self.sum_supply.open, self.fetch.wanted_s, self.sum_fetch.wanted_s = True, now_s, now_s
            self._shared.post.retry(now_s)
        if not body:
            return
        frame = decode_frame(body)
        for parcel in frame.parcels:
            self._shared.post.take(parcel, self.robot, now_s)
        self.inflow.take(frame, now_s)
        if frame.sum_offers:
            self.sum_fetch.take_offers(frame.sum_offers, now_s, self._shared.naps.tempo.grace_s)
        if frame.parts:
            self.sum_fetch.take_parts(frame.parts, now_s, self._shared.naps.tempo.grace_s)
        if frame.sum_asks:
            self.sum_supply.take_asks(frame.sum_asks)
            self.asked_s = now_s
        if frame.queued and self.sum_fetch.progress_s < now_s:  # The answers are behind fresh increments.
            self.sum_fetch.progress_s = now_s
        self.introduced |= frame.introduced
        is_relayed = self._following.bit_count() >= self._shared.relay_sources
        if (frame.runs or frame.parts) and is_relayed and not self._shared.airtime.is_shared:
            self._probe_s = now_s + FEEDER_PAUSE_S + 2 * self.channel.nap_s
        self.queued_bytes = frame.queued * CELL_BYTES
        if frame.round or frame.asks:
            self.supply.take_asks(frame.asks, frame.round)
            self.asked_s = now_s
        if frame.pace:
            self.channel.bytes_per_s = frame.pace
        for mend in frame.mends:
            self.repair.take(mend)

    def overhear(self, body: bytes, now_s: float) -> None:
        """Act on what the neighbour has sent to all in range."""
        frame = decode_frame(body)
        self.inflow.take(Frame(runs=frame.runs, bodies=frame.bodies), now_s)
        self.sum_fetch.take_parts(frame.parts, now_s, self._shared.naps.tempo.grace_s)
        self._wake()

    def poll(self, now_s: float, out: list[tuple[int | None, bytes]]) -> None:
        channel, fetch = self.channel, self.fetch
        channel.nap_s = self._shared.naps.nap_s
        if now_s >= channel.waiting_since_s or now_s >= channel.timeout_s:
            self._watch_silence(now_s)
        while channel.lost:
            self._recover(channel.lost.pop())
        sum_fetch = self.sum_fetch
        is_idle = min(fetch.wanted_s, fetch.progress_s, sum_fetch.wanted_s, sum_fetch.progress_s) == math.inf
        fetch_s = math.inf if is_idle else self._tend_fetch(now_s)
        while (send_s := self._send_s(now_s)) <= now_s and channel.free_s <= now_s:
            if datagram := self._compose(now_s):
                out += [(self.robot, datagram)] * channel.copies
                if self._shared.airtime.is_shared and len(datagram) > _BARE_BYTES:
                    self._shared.airtime.spend(len(datagram) + HEADER_BYTES, now_s)
        channel.rest()
        stall_s = math.inf if self.stalled else self._stall_s()
        self.due_s = min(max(send_s, channel.free_s), channel.timeout_s, stall_s, fetch_s)

    def _tend_fetch(self, now_s: float) -> float:
        """Returns when to do so again, unless a datagram comes first."""
        channel, fetch, bytes_per_s = self.channel, self.fetch, self.channel.inward_pace.bytes_per_s
        patience_s = 3 * (channel.patience_s + ROOM_BYTES / bytes_per_s) + 6 * channel.their_nap_s
        if now_s >= fetch.progress_s + patience_s:
            self.abandon()
        if now_s >= (sum_fetch := self.sum_fetch).progress_s + patience_s:
            sum_fetch.abandon(now_s)
        if self.stalled:
            return math.inf
        answer_s = channel.round_trip_s + 0.1 + channel.nap_s + channel.their_nap_s
        window_bytes = bytes_per_s * answer_s + 1.5 * ROOM_BYTES
        if now_s >= fetch.wanted_s or fetch.hungry:
            fetch.plan(window_bytes, 2 * self.queued_bytes / bytes_per_s, now_s)
        if now_s >= sum_fetch.wanted_s:
            sum_fetch.plan(window_bytes, now_s)
        return min(
            min(fetch.progress_s, sum_fetch.progress_s) + patience_s, fetch.wanted_s, sum_fetch.wanted_s
        )

    def compare(self, summary: Summary, robot: int, now_s: float) -> None:
        """Look for what offers have missed, while this robot's archive is quiet."""
        if self.repair.compare(summary, leads=robot < self.robot):
            self._differing_s = now_s
            self.urge()
        elif now_s >= self._differing_s + DIFFERING_S:
            self._differing_s = math.inf
            if self.repair.sums_differ:
                self._offers.take_back(self._shared.ledger.sums.rows)
                self.urge()
        if self.repair.outbox:
            self._wake()

    def stall(self, now_s: float) -> None:
        """Hand this neighbour's work to the others."""
        self.stalled, self.queued_bytes = True, 0
        self._shared.feeders.stale |= bool(self._following)
        self.abandon()
        self.channel.give_up()
        while self.channel.lost:
            self._recover(self.channel.lost.pop())
        self.supply.stall()
        self.sum_supply.stall()
        self.sum_fetch.abandon(now_s)
        for posted in self._letters.take(math.inf):
            self._shared.post.route(posted, now_s)

    def close(self, now_s: float) -> None:
        self.stall(now_s)
        self.supply.close()
        self._shared.feeders.drop(self.robot, now_s)
        for table in self._tables:
            del self._shared.streams.tables[id(table)]

    def _wake(self) -> None:
        if not self.stalled:
            self.due_s = -math.inf

    def _watch_silence(self, now_s: float) -> None:
        channel = self.channel
        if now_s >= channel.timeout_s:
            channel.give_up()
        if self.stalled:
            trips_s = 2 * (channel.round_trip_s + channel.nap_s + channel.their_nap_s)
            if now_s > channel.waiting_since_s + SHAKY_AFTER_S + trips_s:
                self.toll.note_silence(now_s)
        elif now_s >= self._stall_s():
            self.stall(now_s)

    def _stall_s(self) -> float:
        """Late enough that a datagram sent again has had its chance."""
        channel = self.channel
        naps_s = channel.nap_s + channel.their_nap_s
        return channel.waiting_since_s + STALL_PATIENCES * channel.patience_s + naps_s

    def abandon(self) -> None:
        """Withdraw all asks, to be made again of whoever is free."""
        if self.fetch.abandon():
            for peer in self._shared.peers.values():
                peer.reconsider()

    def _send_s(self, now_s: float) -> float:
        channel = self.channel
        if self.stalled:
            silent_s = 0 if self._beaconed else now_s - channel.answered_s
            gap_s = max(PROBE_GAP_S + channel.nap_s, channel.round_trip_s / 2, silent_s / 20)
            return min(channel.ack_due_s, channel.sent_s + gap_s)
        if self._greets or channel.is_unanswered:
            return now_s  # What was lost may no longer matter, but whether the link is up does.
        send_s = min(channel.ack_due_s, self._probe_s)
        if self.fetch.unsent or self.fetch.round != self._told_round or self.sum_fetch.unsent:
            return now_s
        return (
            min(send_s, max(self._load_s(now_s), self._shared.airtime.free_s))
            if channel.has_window
            else send_s
        )

    def _load_s(self, now_s: float) -> float:
        """When there is next something to send besides acknowledgements, probes and asks."""
        supply = self.supply
        if self._is_busy or self._letters.bytes > ROOM_BYTES * 0.8:
            return now_s
        if supply.is_offering or self._offers.unsent or self.repair.outbox or self._owes_introduced:
            return now_s
        has_load = supply.orders or self.sum_supply.fresh or self._letters.bytes
        load_s = self._small_s if has_load or self._following != self._told_following else math.inf
        return (
            min(load_s, self._offered_s + URGED_NAPS * self.channel.their_nap_s) if supply.urged else load_s
        )

    def _compose(self, now_s: float) -> bytes | None:
        """None if the only cause was offers, and there turn out to be none."""
        channel, frame, fetch, tempo = self.channel, Frame(), self.fetch, self._shared.naps.tempo
        cargo = _Cargo(frame)
        if (pace := channel.inward_pace).unreported:
            frame.pace, pace.unreported = pace.bytes_per_s, False
        if fetch.unsent or fetch.round != self._told_round:
            cargo.asks, frame.asks = fetch.write()
            frame.round = self._told_round = fetch.round
        if self.sum_fetch.unsent:
            frame.sum_asks = self.sum_fetch.write(_room(frame))
        if not self.stalled and channel.has_window and now_s >= self._shared.airtime.free_s:
            self._fill(frame, cargo, now_s)
            self.loaded_s = now_s
        doubting = self.stalled or now_s >= self._probe_s or now_s > channel.waiting_since_s
        if now_s >= self._probe_s:
            self._probe_s = math.inf
        has_load = cargo.orders or cargo.letters or cargo.sent
        if has_load or frame.follows or cargo.asks is not None or frame.sum_asks:
            urgency = AT_ONCE if tempo.hurried or self._is_busy or self._has_near_letter else SOON
            self._has_near_letter = False
        elif frame.offers or frame.sum_offers or frame.names or frame.mends or frame.introduced:
            is_pressed = self._shared.is_pressed(self, now_s) or self._introduction is not None
            urgency = AT_ONCE if is_pressed or frame.names else IN_PASSING
        elif doubting or self._greets or channel.is_unanswered or channel.may_greet(now_s):
            urgency = IN_PASSING
        elif now_s >= channel.ack_due_s or frame.pace:
            return channel.seal(encode(frame) if frame.pace else b"", None, IN_PASSING, now_s)
        else:
            return None
        self._beaconed, self._greets, frame.queued = False, False, self._queued_cells
        if has_load:  # More often than the neighbour reads would gain little.
            self._small_s = now_s + (0.9 if self.is_relay or tempo.hurried else 1.9) * channel.their_nap_s
        # One loss must not look like a link going down.
        return channel.seal(encode(frame), cargo, AT_ONCE if doubting else urgency, now_s, not self._is_busy)

    @property
    def _queued_cells(self) -> int:
        return self.supply.fed_cells + self.sum_supply.fresh_bytes // CELL_BYTES

    def _fill(self, frame: Frame, cargo: _Cargo, now_s: float) -> None:
        """Offers go first, as they are small and start the next hop."""
        supply, letters = self.supply, self._letters
        if self._owes_introduced:
            frame.introduced, self._introduction = True, None
        if supply.owes_names:
            frame.names = supply.write_names(_room(frame) - min(letters.bytes, ROOM_BYTES // 2))
        named = not supply.owes_names
        if named:
            self._write_offers(frame, cargo, now_s)
        sums = self.sum_supply
        if letters.bytes:
            only_backlog = supply.only_backlog and not sums.fresh and not sums.asked
            cargo.letters = letters.take(_room(frame), 0 if only_backlog else RUNS_SHARE_BYTES)
            frame.parcels = [parcel for parcel, _ in cargo.letters]
        if supply.orders and named:
            share = 4 if (sums.fresh or sums.asked) and not supply.is_urgent else 1
            frame.runs, frame.bodies, cargo.orders = supply.write_runs(_room(frame) // share)
        if sums.fresh or sums.asked:
            sums.write(_room(frame), frame.parts, cargo.sent)
        if letters.bytes:
            cargo.letters = [*cargo.letters, *letters.take(_room(frame))]
            frame.parcels = [parcel for parcel, _ in cargo.letters]
        if self.repair.outbox:
            frame.mends = self.repair.write(_room(frame))

    def _write_offers(self, frame: Frame, cargo: _Cargo, now_s: float) -> None:
        """Follows go with up-to-date offers, so that the feeder knows where to begin."""
        supply, follows = self.supply, self._following != self._told_following
        in_passing = (
            now_s >= self._offered_s + self._shared.naps.tempo.offer_gap_s / 2 and self._may_have_news
        )
        for_follows = len(self._newly_followed) > _FEW_NEWLY_FOLLOWED or _room(frame) < ROOM_BYTES * 0.8
        if (
            supply.urged
            or supply.is_offering
            or self._offers.unsent
            or in_passing
            or (follows and for_follows)
        ):
            share = 2 if supply.orders or self._letters.bytes else 1
            frame.sum_offers, cargo.offered = self._offers.write(_room(frame) // share)
            frame.offers, self._offered_s = supply.write_offers(_room(frame) // share), now_s
            if self._introduction == math.inf and not supply.is_offering and not self._offers.unsent:
                self._introduction = self.channel.number + bool(
                    frame.names or frame.offers or frame.sum_offers
                )
        elif self._newly_followed:
            frame.offers = supply.write_offers_of(self._newly_followed)
        self._newly_followed.clear()
        if follows and not supply.is_offering:
            bits = self._following.to_bytes(-(-self._following.bit_length() // 8), "little")
            if len(bits) <= _room(frame):
                self._follows_serial += 1
                frame.follows, self._told_following = Follows(self._follows_serial, bits), self._following

    def _recover(self, cargo: _Cargo) -> None:
        frame, supply = cargo.frame, self.supply
        supply.recover(frame.names, frame.offers, cargo.orders)
        self._offers.take_back(cargo.offered)
        self.sum_supply.recover(cargo.sent)
        self.sum_fetch.recover(frame.sum_asks)
        if frame.introduced:
            self._introduction = 0
        elif self._introduction is not None and (frame.names or frame.offers or frame.sum_offers):
            self._introduction = math.inf
        if frame.follows and frame.follows.serial == self._follows_serial:
            self._told_following = -1
        if frame.mends:
            self.repair.outbox.extendleft(reversed(frame.mends))
        if cargo.asks is not None and frame.round == self.fetch.round:
            have = self._shared.streams.have
            self.fetch.unsent += [ask for ask in cargo.asks if ask[2] > have[ask[0].number]]
            self._told_round = 0  # So that a round that only cancels is told again too.
        self._letters.put_back(cargo.letters)


def _room(frame: Frame) -> int:
    return ROOM_BYTES - _SLACK_BYTES - len(encode(frame))
