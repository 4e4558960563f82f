"""Everything that passes between this robot and one neighbour, and when each datagram goes."""

import math
from array import array
from collections.abc import Sequence

from driftmap.exchange.flooding.absent import Digests
from driftmap.exchange.flooding.fetch import Fetch
from driftmap.exchange.flooding.inflow import Inflow
from driftmap.exchange.flooding.repair import Repair
from driftmap.exchange.flooding.runs import CELL_BYTES
from driftmap.exchange.flooding.supply import Supply
from driftmap.exchange.links.channel import (
    AT_ONCE,
    IN_PASSING,
    KEEPALIVE_S,
    ROOM_BYTES,
    SOON,
    SPARE_KEEPALIVE_S,
    Channel,
)
from driftmap.exchange.loader import Cargo, Loader, tells
from driftmap.exchange.routing.link_cost import MATTERS_SOURCES, LinkCost
from driftmap.exchange.routing.post import Posted
from driftmap.exchange.shared import KEEN_S, Shared
from driftmap.exchange.storage.archive import Source
from driftmap.exchange.summing.fetch import SumFetch
from driftmap.exchange.summing.offers import Offers
from driftmap.exchange.summing.supply import SumSupply
from driftmap.exchange.tempo import RELAY_SHARE
from driftmap.exchange.wire import Frame, Summary, decode_frame, deflated, encode

DOWN_AFTER_S = 5.0  # Of silence, before a link leaves the routes. Flapping links are quiet for less.
STALL_PATIENCES = 3  # Answers this overdue mean that the link is down, not just lossy.
PROBE_GAP_S = 0.12  # Between probes of a link that has just gone quiet.
SHAKY_AFTER_S = 0.8  # A silence this long marks a link as one to avoid.
FEEDER_PAUSE_S = 0.5  # When a relay that feeds this robot pauses for this long, its link is probed.
REMINDER_S = 1.0
DIFFERING_S = 5.0  # Quiet neighbours whose sums differ for this long offer them all again.
_FEW_FOLLOWED = 3  # Sources. A link that brings no more than these may go unwatched.
_SMALL_BYTES = 375  # What a datagram of its own is taken to cost.


class Peer:
    """`due_s` is never later than the time at which `poll` has something to do."""

    def __init__(self, robot: int, channel: Channel[Cargo], shared: Shared) -> None:
        self.robot, self.channel, self._shared = robot, channel, shared
        streams = shared.streams
        self.theirs, told, sent = self._tables = [array("q", [0]) * len(streams.all) for _ in range(3)]
        streams.tables.update((id(table), table) for table in self._tables)
        self.fetch = Fetch(robot, streams, self.theirs, shared.chance.random())
        self.supply = Supply(robot, streams, (self.theirs, told, sent), self._wake)
        self._offers = Offers(shared.ledger, lambda: shared.routes.near)
        self.inflow = Inflow(shared, self.fetch, self.supply, self._offers, self.theirs)
        self.repair = Repair(streams)
        self.sum_fetch = SumFetch(shared.ledger, self._offers, shared.chance.getrandbits(32))
        self.sum_supply = SumSupply(
            shared.ledger, self._offers, self._wake, lambda: not shared.vicinity.hearers(robot)
        )
        self._loader = Loader(channel, self.supply, self._offers, self.sum_supply, self.repair)
        self._letters, self.absentees = self._loader.letters, self._loader.absentees
        self.introduced = False  # Whether all that the neighbour held at first is known.
        self.due_s = -math.inf
        self.stalled = False  # Answers are overdue: only probes are sent, and letters go another way.
        self.link_cost = LinkCost()
        self.asked_s, self._heard_s = -math.inf, shared.now_s
        self.queued_bytes = 0  # What the neighbour has yet to send unasked.
        self.in_spine = True
        self._has_near_letter = self._has_sent_news = False
        self._beaconed = self._greets = self._solicits = False
        self._solicited_s = -math.inf
        self._told_round = 0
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
        return self.queued_bytes > 0 or self.awaits_answer

    @property
    def awaits_answer(self) -> bool:
        return self.fetch.progress_s < math.inf or self.sum_fetch.progress_s < math.inf

    @property
    def is_relay(self) -> bool:
        return self.channel.their_nap_s < self._shared.naps.tempo.leaf_nap_s

    def is_backlogged(self, now_s: float) -> bool:
        """Whether the neighbour is owed more than the last poll could send."""
        return self._loader.is_busy() and (not self.stalled or self.is_up(now_s))

    def is_up(self, now_s: float) -> bool:
        channel = self.channel
        return now_s < channel.waiting_since_s + max(DOWN_AFTER_S, (STALL_PATIENCES + 2) * channel.patience_s)

    def enqueue(self, posted: Posted, is_near: bool) -> bool:
        if is_near:
            self._loader.small_s, self._has_near_letter = -math.inf, True
        self._wake()
        self.link_cost.letter_bytes += len(posted[0].body)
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
        self._loader.small_s, self.due_s = now_s, -math.inf

    def take_sign_of_life(self) -> None:
        """A beacon from a neighbour that had gone quiet: probe it now."""
        self._heard_s = self._shared.now_s
        if self.stalled:
            self._beaconed, self.due_s = True, -math.inf

    def urge(self) -> None:
        """Offer all that the neighbour has not been told of."""
        if not self.supply.urged:
            self.supply.urged = True
            self._wake()

    def remind(self, is_soon: bool) -> None:
        """Offer what no tree passes on. If others are likely to, this link may still be the freer one."""
        self._loader.remind(self._shared.now_s + (0 if is_soon else REMINDER_S))
        if not self.stalled and self._loader.reminded_s < self.due_s:
            self.due_s = self._loader.reminded_s

    def review(self, is_watchful: bool, now_s: float) -> None:
        """A chore, so that datagrams that nobody is waiting for share a wake-up."""
        channel = self.channel
        self._loader.urged_naps = self._shared.naps.tempo.urged_naps
        following = self._loader.following.bit_count()
        matters = is_watchful or self.in_spine or following > _FEW_FOLLOWED
        channel.keepalive_s = (KEEPALIVE_S if matters else SPARE_KEEPALIVE_S) * (1 + self._shared.one_channel)
        # A link that flaps looks lossy too, and in the shift a large group has other ways and time to spare.
        is_leisurely = self._shared.routes.is_large and not self._shared.naps.tempo.hurried
        channel.may_copy = not (self._shared.one_channel or is_leisurely)
        silent_s = now_s - min(self._heard_s, channel.answered_s + channel.patience_s)
        if channel.is_presumed_slow and silent_s > DOWN_AFTER_S:
            channel.presume_fast()
            self.due_s = -math.inf
        is_idle = channel.waiting_since_s == math.inf and now_s >= channel.answered_s + channel.keepalive_s
        if is_idle or (channel.is_presumed_slow and now_s >= channel.sent_s + REMINDER_S):
            self._greets, self.due_s = True, -math.inf
        elif channel.ack_due_s < now_s + self._shared.naps.tempo.chore_gap_s:
            channel.ack_due_s = self.due_s = now_s
        sources = max(following, self.supply.followed)
        is_used = sources >= max(MATTERS_SOURCES, RELAY_SHARE * len(self._shared.routes.reachable))
        self.link_cost.review(is_used, self.channel.bytes_sent, self.channel.bytes_per_s, now_s)
        is_due = self.in_spine and now_s >= self._loader.offered_s + self._shared.naps.tempo.offer_gap_s
        if is_due and self._loader.may_have_news():
            self.urge()

    def solicit(self, now_s: float) -> None:
        """Have the neighbour offer its backlog, unless it does so anyway."""
        if not (self.in_spine or self.stalled or self.awaits_answer) and now_s >= self._solicited_s + KEEN_S:
            self._solicited_s, self._solicits, self.due_s = now_s, True, -math.inf

    def reconsider(self) -> None:
        """What was asked of another neighbour must be asked for again."""
        self.fetch.wanted_s = -math.inf
        self._wake()

    def follow(self, source: int, following: bool) -> None:
        self._loader.follow(source, following)
        self._wake()

    def take(self, body: bytes, now_s: float) -> None:
        """Act on a datagram that the channel has opened."""
        self.due_s, self._heard_s = -math.inf, now_s
        if self.stalled and self.channel.answered_s == now_s:
            self.stalled, self.supply.open, self.supply.urged = False, True, True
            self.sum_supply.open, self.fetch.wanted_s, self.sum_fetch.wanted_s = True, now_s, now_s
            self._shared.post.retry(now_s)
        if not body:
            return
        frame = decode_frame(body)
        for parcel in frame.parcels:
            self._shared.post.take(parcel, self.robot, now_s)
        if frame.runs or frame.offers or frame.names or frame.follows:
            self.inflow.take(frame, now_s)
        if frame.sum_offers:
            self.sum_fetch.take_offers(frame.sum_offers, now_s, self._shared.naps.tempo.grace_s)
        if frame.heads:
            parts = self._offers.names.read(frame.heads, frame.parts)
            self.sum_fetch.take_parts(parts, now_s, self._shared.naps.tempo.grace_s)
        if frame.sum_asks:
            self.sum_supply.take_asks(frame.sum_asks)
            self.asked_s = now_s
        if frame.queued:  # Any answers are waiting behind what is fresh.
            for fetch in self.fetch, self.sum_fetch:
                fetch.progress_s = max(fetch.progress_s, now_s)
        self.introduced |= frame.introduced
        if (frame.runs or frame.heads) and self._loader.following.bit_count() >= self._shared.relay_sources:
            self._probe_s = now_s + FEEDER_PAUSE_S + 2 * self.channel.nap_s
        self.queued_bytes = frame.queued * CELL_BYTES
        if frame.round or frame.asks:
            self.supply.take_asks(frame.asks, frame.round)
            self.asked_s = now_s
        if frame.asks or frame.sum_asks:
            self._shared.naps.note_ask(now_s)
        if frame.pace:
            self.channel.bytes_per_s = frame.pace
        for mend in frame.mends:
            self.repair.take(mend, now_s)
        if frame.wants_offers:
            self.asked_s = now_s
            self.remind(True)
        if frame.absent:
            self.absentees.take(frame.absent)

    def overhear(self, body: bytes, now_s: float) -> None:
        """Act on what the neighbour has sent to all in range."""
        frame = decode_frame(body)
        parts = self._offers.names.read(frame.heads, frame.parts)
        self._shared.broadcaster.note_parts(parts, self._shared.hearers())
        self.inflow.take(Frame(runs=frame.runs, bodies=frame.bodies), now_s)
        self.sum_fetch.take_parts(parts, now_s, self._shared.naps.tempo.grace_s)
        self._wake()

    def poll(self, now_s: float, out: list[tuple[int | None, bytes]]) -> None:
        channel, fetch = self.channel, self.fetch
        channel.nap_s, channel.slip_s = self._shared.naps.nap_s, self._shared.naps.slip_s
        if now_s >= channel.waiting_since_s or now_s >= channel.timeout_s:
            self._watch_silence(now_s)
        if channel.lost:
            self._recover_lost()
        sum_fetch = self.sum_fetch
        is_idle = min(fetch.wanted_s, fetch.progress_s, sum_fetch.wanted_s, sum_fetch.progress_s) == math.inf
        fetch_s = math.inf if is_idle else self._tend_fetch(now_s)
        while (send_s := self._send_s(now_s)) <= now_s and channel.free_s <= now_s:
            if datagram := self._compose(now_s):
                out += [(self.robot, datagram)] * channel.copies
                if self._has_sent_news and self._shared.one_channel:
                    out[-1] = None, self._shared.cry(datagram, self.robot)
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
        sum_fetch.strike_off(now_s)
        answer_s = channel.round_trip_s + 0.1 + channel.nap_s + channel.their_nap_s
        window_bytes = bytes_per_s * answer_s + 1.5 * ROOM_BYTES
        if not self._shared.vicinity.hearers(self.robot):  # No other link could take a share of the work.
            window_bytes *= 3
        if self._shared.one_channel:
            window_bytes = max(window_bytes / len(self._shared.peers) ** 2, ROOM_BYTES)
            if any(peer.awaits_answer for peer in self._shared.peers.values()):
                return now_s + self._shared.naps.nap_s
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

    def compare_absent(
        self, sources: Sequence[Source], digests: Digests | None, robot: int, now_s: float
    ) -> None:
        """The same for owners out of reach, at any time. In mid-shift the digests wait for company."""
        tempo = self._shared.naps.tempo
        self.absentees.update(digests, now_s if tempo.hurried else now_s + tempo.offer_gap_s)
        if robot < self.robot:
            self.absentees.narrow_down(sources, now_s)
        if self.repair.outbox or self.absentees.due_s <= now_s:
            self._wake()

    def stall(self, now_s: float) -> None:
        """Hand this neighbour's work to the others."""
        self.stalled, self.queued_bytes = True, 0
        self._shared.feeders.stale |= bool(self._loader.following)
        self.abandon()
        self.channel.give_up()
        self._recover_lost()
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
                self.link_cost.note_silence(now_s)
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
            is_urgent = self._loader.is_busy() and not self._shared.one_channel
            gap_s = max(
                PROBE_GAP_S + (0 if is_urgent else channel.nap_s), channel.round_trip_s / 2, silent_s / 20
            )
            return min(channel.ack_due_s, channel.sent_s + gap_s)
        if self._greets or self._solicits or channel.is_unanswered:
            return now_s  # What was lost may no longer matter, but whether the link is up does.
        if self.fetch.unsent or self.fetch.round != self._told_round or self.sum_fetch.unsent:
            return now_s
        load_s = self._loader.due_s() if channel.has_window else math.inf
        return min(channel.ack_due_s, self._probe_s, load_s)

    def _compose(self, now_s: float) -> bytes | None:
        """None if the only cause was offers, and there turn out to be none."""
        channel, fetch, loader, shared = self.channel, self.fetch, self._loader, self._shared
        cargo, tempo = Cargo(frame := Frame()), shared.naps.tempo
        frame.wants_offers, self._solicits = self._solicits, False
        if (pace := channel.inward_pace).unreported:
            frame.pace, pace.unreported = pace.bytes_per_s, False
        if fetch.unsent or fetch.round != self._told_round:
            cargo.asks, frame.asks = fetch.write()
            frame.round = self._told_round = fetch.round
        if self.sum_fetch.unsent:
            frame.sum_asks = self.sum_fetch.write(loader.room_in(frame))
        if not self.stalled and channel.has_window:
            loader.fill(cargo, tempo.offer_gap_s / 2 if self.in_spine else math.inf, now_s)
        self._has_sent_news = bool(cargo.sent or cargo.orders)
        doubting = self.stalled or now_s >= self._probe_s or now_s > channel.waiting_since_s
        if now_s >= self._probe_s:
            self._probe_s = math.inf
        has_load, is_busy = cargo.sent or cargo.orders or cargo.letters, loader.is_busy()
        if has_load or frame.follows or cargo.asks is not None or frame.sum_asks:
            # What a leaf lacks holds up nobody else, so its loss need not show at once.
            is_awaited = (tempo.hurried or is_busy) if self.is_relay else tempo.hurried and cargo.letters
            urgency = AT_ONCE if is_awaited or self._has_near_letter else SOON
            self._has_near_letter = False
        elif tells(frame) or frame.mends or frame.introduced or frame.absent:
            is_pressed = shared.is_pressed(self, now_s) or loader.is_introducing
            urgency = AT_ONCE if is_pressed or frame.names else IN_PASSING
        elif doubting or self._greets or channel.is_unanswered or channel.may_greet(now_s):
            urgency = IN_PASSING
        elif (has_word := frame.pace or frame.wants_offers) or now_s >= channel.ack_due_s:
            return channel.seal(encode(frame) if has_word else b"", None, IN_PASSING, now_s)
        else:
            return None
        self._beaconed = self._greets = False
        frame.queued = self.supply.fed_cells + self.sum_supply.fresh_bytes // CELL_BYTES
        if has_load:  # More often than the neighbour reads would gain little, and a leaf can wait longer.
            loader.small_s = now_s + (0.9 if tempo.hurried or self.is_relay else 1.9) * channel.their_nap_s
        has_many_records = is_busy and ROOM_BYTES // 2 < len(frame.bodies) < 16 * len(frame.runs)
        body = deflated(encode(frame)) if has_many_records else encode(frame)
        # One loss must not look like a link going down.
        return channel.seal(body, cargo, AT_ONCE if doubting else urgency, now_s, not is_busy)

    def _recover_lost(self) -> None:
        while self.channel.lost:
            cargo = self.channel.lost.pop()
            self._loader.recover(cargo)
            self.sum_fetch.recover(cargo.frame.sum_asks)
            if cargo.asks is not None and cargo.frame.round == self.fetch.round:
                have = self._shared.streams.have
                self.fetch.unsent += [ask for ask in cargo.asks if ask[2] > have[ask[0].number]]
                self._told_round = 0  # So that a round that only cancels is told again too.
