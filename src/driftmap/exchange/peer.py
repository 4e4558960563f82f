"""Everything that passes between this robot and one neighbour, and when each datagram goes."""

import math
import random
from dataclasses import dataclass

from driftmap.exchange.channel import AT_ONCE, IN_PASSING, KEEPALIVE_S, ROOM_BYTES, SOON, Channel
from driftmap.exchange.fetch import Ask, Fetch
from driftmap.exchange.post import LetterQueue, Post, Posted
from driftmap.exchange.repair import Repair
from driftmap.exchange.streams import Stream, Streams
from driftmap.exchange.supply import Supply
from driftmap.exchange.tempo import HURRY, Tempo
from driftmap.exchange.wire import Frame, Summary, decode_frame, encode

STALL_PATIENCES = 3  # Answers this overdue mean that the link is down, not just lossy.
PROBE_GAP_S = 0.15  # Between probes of a link that has just gone quiet.
SHAKY_AFTER_S = 0.8  # A silence this long marks a link as one to avoid,
SHAKY_FOR_S = 60.0  # for this long.
KEEN_UPTAKE = 0.1  # At this uptake news goes twice as often as at none; at three times it, ten times.
_ARRAY_SLACK_BYTES = 16  # Frames are measured as they grow; this covers their arrays' longer headers.


@dataclass
class Shared:
    """What all of a robot's peers have in common."""

    streams: Streams
    post: Post
    chance: random.Random
    peers: dict[int, "Peer"]
    phase: float
    tempo: Tempo = HURRY

    def spread(self, stream: Stream) -> None:
        """A stream has grown, or part of it must be asked for again."""
        for peer in self.peers.values():
            peer.notice(stream)


@dataclass(slots=True)
class _Cargo:
    """What a datagram carried, in case it is lost."""

    frame: Frame
    supply_round: int
    asks: list[Ask] | None = None
    offers: list[Stream] | None = None
    runs: list[Ask] | None = None
    letters: list[Posted] | None = None

    @property
    def matters(self) -> bool:
        carried = self.offers or self.runs or self.letters or self.frame.names or self.frame.mends
        return self.asks is not None or bool(carried)


class Peer:
    """`due_s` is never later than the time at which `poll` has something to do."""

    def __init__(self, robot: int, channel: Channel, shared: Shared) -> None:
        self.robot, self.channel, self._shared = robot, channel, shared
        self.fetch = Fetch(shared.streams, shared.chance)
        self.supply = Supply(shared.streams, self.fetch.offered)
        self.repair = Repair(shared.streams)
        self.due_s = -math.inf
        self.stalled = False  # Answers are overdue: only probes are sent, and letters go another way.
        self.shaky_until_s = -math.inf
        self._letters = LetterQueue()
        self._beaconed = False
        self._told_round = 0
        self._news_s = self._letters_s = -math.inf  # When either is next worth a datagram by itself.
        self._letters_went_alone = False

    @property
    def letter_delay_s(self) -> float:
        """How long a new letter would queue. A few that wait for company cost nothing: it can join them."""
        if not self._letters.bytes:
            return 0.03
        return (self._letters.bytes * (1.5 if self.supply.queue else 1)) / self.channel.bytes_per_s

    @property
    def backlogged(self) -> bool:
        """Whether the neighbour is owed more than the last poll could send."""
        return not self.stalled and (bool(self.supply.queue) or self._letters.bytes > ROOM_BYTES)

    def enqueue(self, posted: Posted) -> bool:
        taken = self._letters.put(posted)
        self._wake_by(self._letters_due_s())
        return taken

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
        """The tempo has quickened: news must not wait for a time that was set at the old one."""
        self._news_s, self._letters_s, self.due_s = min(self._news_s, now_s), now_s, -math.inf

    def take_sign_of_life(self) -> None:
        """A beacon from a neighbour that had gone quiet: probe it now."""
        if self.stalled:
            self._beaconed, self.due_s = True, -math.inf

    def notice(self, stream: Stream) -> None:
        offered = self.fetch.offered.get(stream, 0)
        if offered < stream.have:
            if stream in self.supply.followed and self._feed(stream):
                return
            if self._news_s < self.due_s and not self.stalled:
                self.due_s = self._news_s
            self.supply.news[stream] = None
        elif offered > stream.have and (offered > stream.asked or stream.abandoned):
            self.fetch.want(stream)
            self._wake_by(-math.inf)

    def _feed(self, stream: Stream) -> bool:
        if self._shared.tempo.hurried or self.stalled or not self.supply.feed(stream):
            del self.supply.followed[stream]
            return False
        self.due_s = -math.inf
        return True

    def take(self, body: bytes, now_s: float) -> None:
        """Act on a datagram that the channel has opened."""
        self.due_s = -math.inf
        if self.stalled and self.channel.answered_s == now_s:
            self.stalled = False
            self._shared.post.retry(now_s)
        if not body:
            return
        frame = decode_frame(body)
        if frame.names:
            self.fetch.take_names(frame.names)
        if frame.offers:
            self.fetch.take_offers(frame.offers)
        if frame.asks or frame.round:
            self.supply.take_asks(frame.asks, frame.round)
        if frame.follows:
            self.supply.take_follows(frame.follows)
        if frame.pace:
            self.channel.bytes_per_s = frame.pace
        for parcel in frame.parcels:
            self._shared.post.take(parcel, self.robot, now_s)
        for run in frame.runs:
            stream = self.fetch.take_run(run, now_s)
            if stream and self._shared.streams.take_in(stream, run):
                self._shared.spread(stream)
        for mend in frame.mends:
            self.repair.take(mend)

    def poll(self, now_s: float, out: list[tuple[int | None, bytes]]) -> None:
        channel, fetch = self.channel, self.fetch
        channel.nap_s = self._shared.tempo.nap_s
        if now_s >= channel.waiting_since_s or now_s >= channel.timeout_s:
            self._watch_silence(now_s)
        while channel.lost:
            self._recover(channel.lost.pop())
        inward_bytes_per_s = channel.inward_pace.bytes_per_s
        fetch_patience_s = (
            3 * (channel.patience_s + ROOM_BYTES / inward_bytes_per_s) + 2 * channel.their_nap_s
        )
        if now_s >= fetch.progress_s + fetch_patience_s:
            self._abandon()
        fetch.stop_deferring(now_s if channel.nap_s else math.inf)
        if fetch.queued and not self.stalled and not self._shared.streams.archives[0].full:
            answer_s = channel.round_trip_s + 0.1 + channel.nap_s + channel.their_nap_s
            fetch.plan(inward_bytes_per_s * answer_s + 1.5 * ROOM_BYTES, now_s, bool(channel.nap_s))
        while (send_s := self._send_s(now_s)) <= now_s and channel.free_s <= now_s:
            out.append((self.robot, self._compose(now_s)))
        channel.rest()
        stall_s = math.inf if self.stalled else self._stall_s()
        send_s = max(send_s, channel.free_s)
        fetch_s = min(fetch.progress_s + fetch_patience_s, fetch.deferred_s)
        self.due_s = min(send_s, channel.timeout_s, stall_s, fetch_s)

    def compare(self, summary: Summary, robot: int) -> None:
        """Look for skipped records, while this robot's archive is quiet."""
        self.repair.compare(summary, leads=robot < self.robot)
        if self.repair.outbox:
            self._wake_by(-math.inf)

    def stall(self, now_s: float) -> None:
        """Hand this neighbour's work to the others."""
        self.stalled = True
        self.fetch.following.forget()
        self._abandon()
        self.channel.give_up()
        while self.channel.lost:
            self._recover(self.channel.lost.pop())
        for posted in self._letters.take(math.inf):
            self._shared.post.route(posted, now_s)

    def _wake_by(self, time_s: float) -> None:
        if time_s < self.due_s and not self.stalled:
            self.due_s = time_s

    def _watch_silence(self, now_s: float) -> None:
        channel = self.channel
        if now_s >= channel.timeout_s:
            channel.give_up()
        if self.stalled:
            trips_s = 2 * (channel.round_trip_s + channel.nap_s + channel.their_nap_s)
            if now_s > channel.waiting_since_s + SHAKY_AFTER_S + trips_s:
                self.shaky_until_s = now_s + SHAKY_FOR_S
        elif now_s >= self._stall_s():
            self.stall(now_s)

    def _stall_s(self) -> float:
        """Late enough that a datagram sent again has had its chance."""
        channel = self.channel
        naps_s = channel.nap_s + channel.their_nap_s
        return channel.waiting_since_s + STALL_PATIENCES * channel.patience_s + naps_s

    def _abandon(self) -> None:
        for stream in self.fetch.abandon():
            self._shared.spread(stream)

    def _letters_due_s(self) -> float:
        return self.channel.sent_s if self._letters.bytes > ROOM_BYTES * 0.8 else self._letters_s

    def _send_s(self, now_s: float) -> float:
        channel = self.channel
        if self.stalled:
            silent_s = 0 if self._beaconed else now_s - channel.answered_s
            gap_s = max(PROBE_GAP_S + channel.nap_s, channel.round_trip_s / 2, silent_s / 20)
            return min(channel.ack_due_s, channel.sent_s + gap_s)
        send_s = channel.ack_due_s
        if channel.waiting_since_s == math.inf:
            send_s = min(send_s, channel.answered_s + KEEPALIVE_S)
        elif channel.timeout_s == math.inf:
            return now_s  # What was lost may no longer matter, but whether the link is up does.
        if self.fetch.unsent or self.fetch.round != self._told_round:
            return now_s
        if channel.has_window:
            if self.supply.queue or self.repair.outbox:
                return now_s
            if self._letters.bytes:
                send_s = min(send_s, self._letters_due_s())
            if self._news_s < send_s and self.supply.has_news():
                send_s = self._news_s
        return send_s

    def _compose(self, now_s: float) -> bytes:
        channel, frame, tempo, phase = self.channel, Frame(), self._shared.tempo, self._shared.phase
        cargo = _Cargo(frame, self.supply.round)
        # News goes often to the few who get it first from this robot, and seldom to those who have it anyway.
        news_gap_s = tempo.news_gap_per_neighbour_s * len(self._shared.peers)
        self._news_s = tempo.after(now_s, news_gap_s / (1 + (self.supply.uptake / KEEN_UPTAKE) ** 2), phase)
        self._letters_s = tempo.after(now_s, tempo.letter_gap_s, phase)
        if (pace := channel.inward_pace).unreported:
            frame.pace, pace.unreported = pace.bytes_per_s, False
        if self.fetch.unsent or self.fetch.round != self._told_round:
            cargo.asks, frame.asks = self.fetch.write()
            frame.round = self._told_round = self.fetch.round
        if self.fetch.following.unsent and not self.stalled:
            frame.follows = self.fetch.write_follows(_room(frame))
        if not self.stalled and channel.has_window:
            self._fill(frame, cargo)
        if cargo.matters:
            return channel.seal(encode(frame), cargo, self._urgency(cargo, now_s), now_s)
        unanswered = channel.waiting_since_s < math.inf and channel.timeout_s == math.inf
        probing = self.stalled or unanswered or now_s >= channel.answered_s + KEEPALIVE_S
        self._beaconed = False
        body = encode(frame) if frame.pace or frame.follows else b""
        return channel.seal(body, cargo if probing else None, self._urgency(cargo, now_s), now_s)

    def _urgency(self, cargo: _Cargo, now_s: float) -> int:
        if now_s > self.channel.waiting_since_s:  # One loss must not look like a link going down.
            return AT_ONCE
        if self._shared.tempo.hurried:
            return AT_ONCE if cargo.matters else SOON
        if self.supply.queue:
            return AT_ONCE
        return SOON if cargo.runs or cargo.letters or cargo.asks else IN_PASSING

    def _fill(self, frame: Frame, cargo: _Cargo) -> None:
        """News goes first, as it is small and starts the next hop. Letters leave records a third."""
        supply, letters = self.supply, self._letters
        if supply.news or supply.unsent_names:
            share = 0.5 if supply.queue or letters.bytes else 1
            cargo.offers = supply.write_offers(frame, int(_room(frame) * share))
        self._write_letters(frame, cargo, ROOM_BYTES // 3 if supply.queue else 0)
        # In a hurry, a few letters go ahead in a short datagram, which crosses the hop that much sooner.
        few = bool(cargo.letters) and not letters.bytes
        self._letters_went_alone = few and self._shared.tempo.hurried and not self._letters_went_alone
        if supply.queue and not self._letters_went_alone:
            cargo.runs = supply.write_runs(frame, _room(frame))
            self._write_letters(frame, cargo, 0)
        if self.repair.outbox:
            frame.mends = self.repair.write(_room(frame) - _ARRAY_SLACK_BYTES)

    def _write_letters(self, frame: Frame, cargo: _Cargo, spare_bytes: int) -> None:
        if self._letters.bytes:
            cargo.letters = [*(cargo.letters or ()), *self._letters.take(_room(frame), spare_bytes)]
            frame.parcels = [parcel for parcel, _ in cargo.letters]

    def _recover(self, cargo: _Cargo) -> None:
        supply = self.supply
        supply.unsent_names += cargo.frame.names
        self.repair.outbox.extendleft(reversed(cargo.frame.mends))
        supply.news.update(dict.fromkeys(cargo.offers or ()))
        if cargo.runs and cargo.supply_round == supply.round:
            supply.queue.extendleft(reversed(cargo.runs))
        elif cargo.runs:
            supply.news.update((stream, None) for stream, _, _ in cargo.runs)
        if cargo.asks is not None and cargo.frame.round == self.fetch.round:
            self.fetch.unsent += [ask for ask in cargo.asks if ask[2] > ask[0].have]
            self._told_round = 0  # So that a round that only cancels is told again too.
        if cargo.letters:
            self._letters.put_back(cargo.letters)


def _room(frame: Frame) -> int:
    return ROOM_BYTES - _ARRAY_SLACK_BYTES - len(encode(frame))
