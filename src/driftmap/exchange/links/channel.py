"""One session's datagrams: numbering, acknowledgement, pacing, and finding out what was lost.

Nothing is sent again here. Each datagram has a cargo note, which comes back in `lost` if it goes missing, so
that the sender can say what is true by then.
"""

import math
import struct
from collections import deque
from typing import Generic, TypeVar

from driftmap.exchange.links.pace import NOMINAL_BYTES_PER_S, Pace
from driftmap.exchange.tempo import NAPS_S
from driftmap.exchange.wire import MAC_BYTES, SESSION_BYTE, Seal
from driftmap.radio.link import HEADER_BYTES, MAX_DATAGRAM_BYTES, MAX_PAYLOAD_BYTES

# Flags, the recipient's handle for the session, this datagram's number, the highest number received, which
# of the 13 before that were received (under three bits for the sender's nap), and how long ago the highest
# was. Numbers are cut to 16 bits.
_HEADER = struct.Struct("<BHHHHB")
_URGENCY, _PAIRED, _COPIED = 3, 4, 8
_ACK_BITS = 13
_ACK_MASK = (1 << _ACK_BITS) - 1
_NAP_CODES = {nap_s: place << _ACK_BITS for place, nap_s in enumerate(NAPS_S)}
_TICK_S = 0.004
ROOM_BYTES = MAX_PAYLOAD_BYTES - _HEADER.size - MAC_BYTES
CRY_BYTES = 40  # The most that a `Cry` adds to what it carries.

LEAD_S = 0.01  # A datagram is handed over this long before the link is free, so a late timer wastes no air.
NEVER, IN_PASSING, SOON, AT_ONCE = range(4)  # When a datagram is to be acknowledged,
ACK_DELAY_S = (math.inf, 1.5, 0.6, 0.1)  # and how long the answer may therefore wait for company.
KEEPALIVE_S, SPARE_KEEPALIVE_S = 2.5, 10.0  # The second is for a link that nothing depends on.
EASY_LOAD = 0.35  # Of a link, which it may exceed in bursts
_BURST_S = 0.5  # that it can make up for in this long.
_MOST_AHEAD_S = 0.5  # A link's queue holds little more, so a short nap allows for no more slip.
_LEAST_SLACK_S = 0.1  # An acknowledgement may have to wait for a full datagram going the other way.
_SHARED_SLACK_S = 0.8  # Or, on a shared channel, for a full queue of other robots'.
_MOST_OVERTAKING = 5  # Datagrams.
_FIRST_TRIP_S = 2.0
_WINDOW_BYTES = 7 * MAX_DATAGRAM_BYTES
_LARGE_BYTES = MAX_DATAGRAM_BYTES // 2
_PAIR_EVERY = 15  # Large datagrams.
# Where this share is lost, a datagram that has the link to itself goes several times: a retry takes longer.
_HEAVY_LOSS, _COPIES = 0.3, 3
_REMEMBERED = 256  # Datagram numbers, for telling repeats.

Cargo = TypeVar("Cargo")


def handle_of(datagram: bytes) -> int | None:
    """Which session a datagram claims to be for, if it looks like a session's datagram."""
    if len(datagram) < _HEADER.size + MAC_BYTES or datagram[0] & 0xF0 != SESSION_BYTE:
        return None
    return datagram[1] | datagram[2] << 8


def body_of(datagram: bytes) -> bytes:
    return datagram[_HEADER.size : -MAC_BYTES]


def _widen(low: int, near: int) -> int:
    return near + ((low - near + 0x8000) & 0xFFFF) - 0x8000


class Channel(Generic[Cargo]):
    """This robot's end of a session."""

    def __init__(
        self, outward: Seal, inward: Seal, their_handle: int, one_channel: bool, now_s: float
    ) -> None:
        self.may_copy = not one_channel
        self._outward, self._inward, self._their_handle = outward, inward, their_handle
        self.room_bytes = ROOM_BYTES - CRY_BYTES * one_channel
        self.lost: list[Cargo] = []
        self.bytes_sent = self.bytes_received = 0
        self.copies = 1  # How many times the last datagram is to be sent.
        self._expected, self._arrived = 4.0, 4.0  # Of the neighbour's recent datagrams, copies included.
        self.sent_s = -math.inf
        self.keepalive_s = KEEPALIVE_S
        self.answered_s = now_s  # When a datagram of ours was last acknowledged.
        self.waiting_since_s = math.inf  # Since when an acknowledgement has been owed to us.
        self.ack_due_s = math.inf
        # A datagram lost before others shows as a gap in an acknowledgement. Only the last needs a timer.
        self.timeout_s = math.inf
        self.free_s = -math.inf  # When the link can take another datagram.
        self.rested_s = -math.inf  # Ahead of the clock while the link carries more than `EASY_LOAD`.
        self.has_window = True  # Whether more may go unanswered: a guard in case the rate is misjudged.
        self.bytes_per_s = NOMINAL_BYTES_PER_S  # As the peer reports it.
        self.inward_pace = Pace()
        self.nap_s = self.their_nap_s = NAPS_S[0]  # How long each end may sleep through a datagram's arrival.
        self.slip_s = 0.0  # And how much longer this end may take to get a core.
        self.round_trip_s = 0.05  # From a datagram's last byte leaving, less the time that the peer waited.
        self._slack_s = _SHARED_SLACK_S if one_channel else _LEAST_SLACK_S
        # How long an answer may take, beyond the time for which the peer may hold it.
        self.patience_s = 2 * self._slack_s
        self._spread_s, self._least_trip_s = 0.03, math.inf
        self._first_trip_s = _FIRST_TRIP_S  # The longest that is believed before any is known.
        self.is_presumed_slow = False  # By its handshake, until the first answer.
        self._number = self._their_highest = 0
        self._missed: set[int] = set()  # Datagrams that have lately shown as gaps,
        self._overtaken = 0.0  # and the share of such that came after all.
        self.acknowledged = 0  # This datagram, and every earlier one, has arrived or been found lost.
        self._flying: deque[tuple[int, float, int, Cargo]] = deque()  # Number, when owed, bytes, cargo.
        self._flying_bytes = 0
        # When each datagram after `_their_highest` left, and the longest round trip that its answer can show.
        self._left_s: deque[tuple[float, float]] = deque()
        self._busy_until_s = -math.inf
        self._large_sent = self._until_pair = 0
        self._highest, self._highest_s, self._received, self._unacknowledged = 0, now_s, 1, 0

    def note_handshake(self, took_s: float) -> None:
        """A first answer that is as late as the handshake's shows a slow link, and not a paused robot."""
        if took_s > _FIRST_TRIP_S:
            self._first_trip_s, self.is_presumed_slow = took_s, True
            self.patience_s += took_s

    def presume_fast(self) -> None:
        """A handshake may also have been slow because the link came and went, or the neighbour was paused."""
        self.is_presumed_slow, self.patience_s = False, 2 * self._slack_s

    def seal(
        self, body: bytes, cargo: Cargo | None, urgency: int, now_s: float, is_last: bool = True
    ) -> bytes:
        """Make a datagram, with or without more waiting behind it. One without cargo is not acknowledged."""
        self._number += 1
        size = _HEADER.size + len(body) + MAC_BYTES + HEADER_BYTES
        flags = SESSION_BYTE | (_PAIRED if now_s == self.sent_s and size > _LARGE_BYTES else 0)
        left_s, self.copies = max(self._busy_until_s, now_s) + size / self.bytes_per_s, 1
        is_lossy = self._arrived < (1 - _HEAVY_LOSS) * self._expected and self.may_copy
        if is_lossy and is_last and self._busy_until_s <= now_s + LEAD_S:
            flags, self.copies = flags | _COPIED, _COPIES
        self._busy_until_s = left_s + (self.copies - 1) * size / self.bytes_per_s
        self._left_s.append(
            (left_s, self._first_trip_s if self._least_trip_s == math.inf else 2 * self.patience_s)
        )
        rested_s = max(self.rested_s, now_s - _BURST_S) + size / self.bytes_per_s / EASY_LOAD
        self.rested_s = min(rested_s, now_s + _BURST_S)
        self.rest()
        if cargo is not None:
            flags |= urgency
            owed_s = left_s + ACK_DELAY_S[urgency] + self.their_nap_s
            self._flying.append((self._number, owed_s, size, cargo))
            self._flying_bytes += size
            self._check_window()
            self.timeout_s = owed_s + self.patience_s
            self.waiting_since_s = min(self.waiting_since_s, owed_s)
        if size > _LARGE_BYTES:
            # Now and then two large datagrams go back to back, for the peer to time.
            self._large_sent += 1
            self._until_pair -= 1
            if flags & _PAIRED:
                self._until_pair = _PAIR_EVERY if self._large_sent >= 8 and self.has_window else 0
            elif self._until_pair <= 0:
                self.free_s = min(self.free_s, now_s)
        held = min(int((now_s - self._highest_s) / _TICK_S), 255)
        acks = self._highest & 0xFFFF, self._received >> 1 & _ACK_MASK | _NAP_CODES[self.nap_s], held
        self.sent_s, self.ack_due_s, self._unacknowledged = now_s, math.inf, 0
        self.bytes_sent += size * self.copies
        header = _HEADER.pack(flags, self._their_handle, self._number & 0xFFFF, *acks)
        return self._outward.close(header + body, self._number)

    @property
    def number(self) -> int:
        """Of the last datagram sent."""
        return self._number

    @property
    def is_unanswered(self) -> bool:
        """Whether all that was sent has been given up for lost, with nothing heard since."""
        return self.waiting_since_s < math.inf and self.timeout_s == math.inf

    def may_greet(self, now_s: float) -> bool:
        """Whether an acknowledgement that is due had better ask for one too, and so save a keepalive."""
        is_idle = self.waiting_since_s == math.inf and now_s >= self.answered_s + self.keepalive_s * 0.7
        return is_idle and now_s >= self.ack_due_s

    def rest(self) -> None:
        """There is nothing more to send just now, so no pair can be made."""
        ahead_s = self.nap_s + max(LEAD_S, min(self.slip_s, _MOST_AHEAD_S - self.nap_s))
        self.free_s = self._busy_until_s - ahead_s

    def open(self, datagram: bytes, now_s: float) -> bytes | None:
        """The body, or None if the datagram is forged, damaged, from another session, or a repeat."""
        flags, _, low, their_highest, their_received, held = _HEADER.unpack_from(datagram)
        number = _widen(low, self._highest)
        age, size = self._highest - number, len(datagram) + HEADER_BYTES
        if number <= 0 or age >= _REMEMBERED or not self._inward.holds(datagram, number):
            return None
        self._arrived += 1
        if age < 0:  # A long gap is an outage, which copies would not bridge.
            self._expected = 0.95 * self._expected + min(-age, 4) * (_COPIES if flags & _COPIED else 1)
            self._arrived = 0.95 * self._arrived + 0.05
        if age >= 0:
            if self._received >> age & 1:
                return None
            self._received |= 1 << age
        else:
            if flags & _PAIRED and age == -1:
                self.inward_pace.read(size, now_s - self._highest_s)
            self._received = (self._received << -age | 1) & ((1 << _REMEMBERED) - 1)
            self._highest, self._highest_s = number, now_s
        self.bytes_received += size
        self.inward_pace.count(size, now_s)
        self.their_nap_s = NAPS_S[min(their_received >> _ACK_BITS, len(NAPS_S) - 1)]
        if urgency := flags & _URGENCY:
            self._unacknowledged += 1
            pressing = age < -1 or self._unacknowledged >= 4
            self.ack_due_s = min(self.ack_due_s, now_s + (0 if pressing else ACK_DELAY_S[urgency]))
        acknowledged = _widen(their_highest, self._number)
        if self._their_highest <= acknowledged <= self._number:
            self._take_ack(acknowledged, (their_received & _ACK_MASK) << 1 | 1, held, now_s)
        return body_of(datagram)

    def give_up(self) -> None:
        """Count as lost all that has not been acknowledged."""
        self.lost += [cargo for _, _, _, cargo in self._flying]
        self._flying.clear()
        self._flying_bytes, self.timeout_s = 0, math.inf
        self._check_window()

    def _take_ack(self, highest: int, received: int, held: int, now_s: float) -> None:
        flying, is_new = self._flying, highest > self._their_highest
        if self._missed:
            self._review_missed(highest, received)
        if flying and flying[0][0] <= highest:
            self._land(highest, received)
        self.acknowledged = min(highest, flying[0][0] - 1) if flying else highest
        if not is_new:
            return
        if self.is_presumed_slow:
            self.presume_fast()
        for _ in range(highest - self._their_highest):
            left_s, most_s = self._left_s.popleft()
        self._their_highest, self.answered_s = highest, now_s
        self.waiting_since_s = max(flying[0][1], now_s) if flying else math.inf
        if held < 255:
            # A far later answer may have waited for a paused robot. If the link is that slow, more follow.
            sample_s = min(max(now_s - left_s - held * _TICK_S, 0.0), most_s)
            if self._least_trip_s == math.inf:
                self.round_trip_s = max(self.round_trip_s, sample_s)
            self._spread_s += (abs(sample_s - self.round_trip_s) - self._spread_s) / 4
            self.round_trip_s += (sample_s - self.round_trip_s) / 8
            self._least_trip_s = min(sample_s, self._least_trip_s + 0.002)
            self.patience_s = self.round_trip_s + max(4 * self._spread_s, self._slack_s)

    def _land(self, highest: int, received: int) -> None:
        """A gap means a loss, unless on this link most gaps have turned out to be overtaking."""
        flying, overtaken = self._flying, []
        while flying and flying[0][0] <= highest:
            number, _, size, cargo = flight = flying.popleft()
            if not received >> (highest - number) & 1:
                self._missed.add(number)
                if self._overtaken > 0.5 and highest - number <= _MOST_OVERTAKING:
                    overtaken.append(flight)
                    continue
                self.lost.append(cargo)
            self._flying_bytes -= size
        flying.extendleft(reversed(overtaken))
        self._check_window()
        if not flying:
            self.timeout_s = math.inf

    def _review_missed(self, highest: int, received: int) -> None:
        for number in sorted(self._missed):
            if (has_come := received >> (highest - number) & 1) or highest - number > _ACK_BITS:
                self._missed.remove(number)
                self._overtaken += (has_come - self._overtaken) / 4

    def _check_window(self) -> None:
        """A full window means that the rate is misjudged, so it opens again only with room for a pair."""
        trip_s = 1.0 if self._least_trip_s == math.inf else self._least_trip_s
        room_bytes = _WINDOW_BYTES + self.bytes_per_s * trip_s - self._flying_bytes
        self.has_window = room_bytes > (0 if self.has_window else MAX_DATAGRAM_BYTES)
        if not self.has_window:
            self._until_pair = 0
