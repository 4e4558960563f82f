"""Everything that passes between this robot and one neighbour, and when each datagram goes."""

import math
import random
from collections import deque
from dataclasses import dataclass

from driftmap.exchange.channel import KEEPALIVE_S, ROOM_BYTES, Channel
from driftmap.exchange.fetch import Ask, Fetch
from driftmap.exchange.post import Post, Posted
from driftmap.exchange.repair import Repair
from driftmap.exchange.streams import Stream, Streams
from driftmap.exchange.supply import Supply
from driftmap.exchange.tempo import HURRY, Tempo
from driftmap.exchange.wire import Frame, Summary, encode

MAX_LETTER_QUEUE_BYTES = 128_000
STALL_PATIENCES = 3
PROBE_GAP_S = 0.15  # Between probes of a link that has just gone quiet.
SHAKY_AFTER_S = 0.8  # A silence this long marks a link as one to avoid,
SHAKY_FOR_S = 60.0  # for this long.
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
    frame: Frame
    supply_round: int
    asks: list[Ask] | None = None
    offers: list[Stream] | None = None
    runs: list[Ask] | None = None
    letters: list[Posted] | None = None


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
        self._letters: deque[Posted] = deque()
        self._letter_bytes = 0
        self._told_round = 0
        self._news_s = self._letters_s = -math.inf  # When either is next worth a datagram by itself.
        self._letters_went_alone = False

    @property
    def letter_delay_s(self) -> float:
        """How long a new letter would queue. A few that wait for company cost nothing: it can join them."""
        if not self._letter_bytes:
            return 0.03
        return (self._letter_bytes * (1.5 if self.supply.queue else 1)) / self.channel.bytes_per_s

    def enqueue(self, posted: Posted) -> bool:
        if self._letter_bytes > MAX_LETTER_QUEUE_BYTES:
            return False
        self._letters.append(posted)
        self._letter_bytes += _rough_bytes(posted)
        self._wake_by(self._letters_due_s())
        return True

    def notice(self, stream: Stream) -> None:
        offered = self.fetch.offered.get(stream, 0)
        if offered < stream.have:
            if self._news_s < self.due_s and not self.stalled:
                self.due_s = self._news_s
            self.supply.news[stream] = None
        elif offered > stream.have and (offered > stream.asked or stream.abandoned):
            self.fetch.want(stream)
            self._wake_by(-math.inf)

    def take(self, frame: Frame | None, now_s: float) -> None:
        """Act on a datagram that the channel has opened."""
        self.due_s = -math.inf
        if self.stalled and self.channel.answered_s == now_s:
            self.stalled = False
            self._shared.post.retry(now_s)
        if frame is None:
            return
        if frame.names:
            self.fetch.take_names(frame.names)
        if frame.offers:
            self.fetch.take_offers(frame.offers)
        if frame.asks or frame.round:
            self.supply.take_asks(frame.asks, frame.round)
        if frame.pace:
            self.channel.bytes_per_s = frame.pace
        for parcel in frame.parcels:
            self._shared.post.take(parcel, self.robot, now_s)
        for run in frame.runs:
            stream = self.fetch.take_run(run, now_s)
            if self._shared.streams.take_in(stream, run):
                self._shared.spread(stream)
        for mend in frame.mends:
            self.repair.take(mend)

    def poll(self, now_s: float, out: list[tuple[int | None, bytes]]) -> None:
        channel, fetch = self.channel, self.fetch
        if now_s >= channel.waiting_since_s or now_s >= channel.timeout_s:
            self._watch_silence(now_s)
        while channel.lost:
            self._recover(channel.lost.pop())
        inward_bytes_per_s = channel.inward_pace.bytes_per_s
        fetch_patience_s = 3 * (channel.patience_s + ROOM_BYTES / inward_bytes_per_s)
        if now_s >= fetch.progress_s + fetch_patience_s:
            self._abandon()
        if fetch.queued and not self.stalled and not self._shared.streams.archives[0].full:
            fetch.plan(inward_bytes_per_s * (channel.round_trip_s + 0.1) + 1.5 * ROOM_BYTES, now_s)
        while (send_s := self._send_s(now_s)) <= now_s and channel.free_s <= now_s:
            out.append((self.robot, self._compose(now_s)))
        channel.rest()
        stall_s = math.inf if self.stalled else channel.waiting_since_s + STALL_PATIENCES * channel.patience_s
        send_s = max(send_s, channel.free_s)
        self.due_s = min(send_s, channel.timeout_s, stall_s, fetch.progress_s + fetch_patience_s)

    def compare(self, summary: Summary, robot: int) -> None:
        """Look for skipped records, while this robot's archive is quiet."""
        self.repair.compare(summary, leads=robot < self.robot)
        if self.repair.outbox:
            self._wake_by(-math.inf)

    def stall(self, now_s: float) -> None:
        """Hand this neighbour's work to the others."""
        self.stalled = True
        self._abandon()
        self.channel.give_up()
        while self.channel.lost:
            self._recover(self.channel.lost.pop())
        letters, self._letters, self._letter_bytes = self._letters, deque(), 0
        for posted in letters:
            self._shared.post.route(posted, now_s)

    def _wake_by(self, time_s: float) -> None:
        if time_s < self.due_s and not self.stalled:
            self.due_s = time_s

    def _watch_silence(self, now_s: float) -> None:
        channel = self.channel
        if now_s >= channel.timeout_s:
            channel.give_up()
        if self.stalled:
            if now_s > channel.waiting_since_s + SHAKY_AFTER_S + 2 * channel.round_trip_s:
                self.shaky_until_s = now_s + SHAKY_FOR_S
        elif now_s >= channel.waiting_since_s + STALL_PATIENCES * channel.patience_s:
            self.stall(now_s)

    def _abandon(self) -> None:
        for stream in self.fetch.abandon():
            self._shared.spread(stream)

    def _letters_due_s(self) -> float:
        return self.channel.sent_s if self._letter_bytes > ROOM_BYTES * 0.8 else self._letters_s

    def _send_s(self, now_s: float) -> float:
        channel = self.channel
        if self.stalled:
            gap_s = max(PROBE_GAP_S, channel.round_trip_s / 2, (now_s - channel.answered_s) / 20)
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
            if self._letters:
                send_s = min(send_s, self._letters_due_s())
            if self._news_s < send_s and self.supply.has_news():
                send_s = self._news_s
        return send_s

    def _compose(self, now_s: float) -> bytes:
        channel, frame = self.channel, Frame()
        cargo = _Cargo(frame, self.supply.round)
        tempo, phase = self._shared.tempo, self._shared.phase
        self._news_s = tempo.on_tick(now_s + tempo.news_gap_per_neighbour_s * len(self._shared.peers), phase)
        self._letters_s = tempo.on_tick(now_s + tempo.letter_gap_s, phase)
        if (pace := channel.inward_pace).unreported:
            frame.pace, pace.unreported = pace.bytes_per_s, False
        if self.fetch.unsent or self.fetch.round != self._told_round:
            cargo.asks, frame.asks = self.fetch.write()
            frame.round = self._told_round = self.fetch.round
        if not self.stalled and channel.has_window:
            self._fill(frame, cargo)
        body = encode(frame)
        if (
            cargo.asks is not None
            or cargo.offers
            or cargo.runs
            or cargo.letters
            or frame.names
            or frame.mends
        ):
            return channel.seal(body, cargo, self._shared.tempo.hurried or bool(self.supply.queue), now_s)
        unanswered = channel.waiting_since_s < math.inf and channel.timeout_s == math.inf
        probing = self.stalled or unanswered or now_s >= channel.answered_s + KEEPALIVE_S
        return channel.seal(body if frame.pace else b"", cargo if probing else None, self.stalled, now_s)

    def _fill(self, frame: Frame, cargo: _Cargo) -> None:
        """News goes first, as it is small and starts the next hop. Letters leave records a third."""
        supply = self.supply
        if supply.news or supply.unsent_names:
            share = 0.5 if supply.queue or self._letters else 1
            cargo.offers = supply.write_offers(frame, int(_room(frame) * share))
        if self._letters:
            cargo.letters = []
            self._write_letters(frame, cargo.letters, ROOM_BYTES // 3 if supply.queue else 0)
        # In a hurry, a few letters go ahead in a short datagram, which crosses the hop that much sooner.
        few = bool(cargo.letters) and not self._letters
        self._letters_went_alone = few and self._shared.tempo.hurried and not self._letters_went_alone
        if supply.queue and not self._letters_went_alone:
            cargo.runs = supply.write_runs(frame, _room(frame))
            if self._letters and cargo.letters is not None:
                self._write_letters(frame, cargo.letters, 0)
        if self.repair.outbox:
            frame.mends = self.repair.write(_room(frame) - _ARRAY_SLACK_BYTES)

    def _write_letters(self, frame: Frame, sent: list[Posted], spare_bytes: int) -> None:
        room_bytes = _room(frame)
        while self._letters:
            room_bytes -= len(encode(self._letters[0][0]))
            if room_bytes < (spare_bytes if sent else 0):
                break
            sent.append(self._letters.popleft())
            frame.parcels.append(sent[-1][0])
            self._letter_bytes -= _rough_bytes(sent[-1])

    def _recover(self, cargo: _Cargo) -> None:
        supply = self.supply
        supply.unsent_names += cargo.frame.names
        self.repair.outbox.extendleft(reversed(cargo.frame.mends))
        supply.news.update(dict.fromkeys(cargo.offers or ()))
        if cargo.runs and cargo.supply_round == supply.round:
            supply.queue.extendleft(reversed(cargo.runs))
        if cargo.asks is not None and cargo.frame.round == self.fetch.round:
            self.fetch.unsent += [ask for ask in cargo.asks if ask[2] > ask[0].have]
            self._told_round = -1 if self.fetch.round else 0
        if cargo.letters:
            self._letters.extendleft(reversed(cargo.letters))
            self._letter_bytes += sum(map(_rough_bytes, cargo.letters))


def _room(frame: Frame) -> int:
    return ROOM_BYTES - _ARRAY_SLACK_BYTES - len(encode(frame))


def _rough_bytes(posted: Posted) -> int:
    return len(posted[0].body) + 10
