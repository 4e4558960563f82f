"""One session's datagrams: numbering, acknowledgement, pacing, and finding out what was lost.

Nothing is sent again here. Each datagram has a cargo note, which comes back in `lost` if it goes missing, so
that the sender can say what is true by then.
"""

import math
import statistics
import struct
from collections import deque
from typing import Generic, TypeVar

from driftmap.exchange.wire import MAC_BYTES, SESSION_BYTE, Seal
from driftmap.radio.link import HEADER_BYTES, MAX_DATAGRAM_BYTES, MAX_PAYLOAD_BYTES

# Flags, the recipient's handle for the session, this datagram's number, the highest number received, which
# of the 16 before that were received, and how long ago the highest was. Numbers are cut to 16 bits.
_HEADER = struct.Struct("<BHHHHB")
_WANTS_ACK, _HURRIED, _PAIRED = 1, 2, 4
_TICK_S = 0.004
ROOM_BYTES = MAX_PAYLOAD_BYTES - _HEADER.size - MAC_BYTES

NOMINAL_BYTES_PER_S = 12_500
LEAD_S = 0.02  # A datagram is handed over this long before the link is free, so a late timer wastes no air.
ACK_DELAY_S = {True: 0.04, False: 0.4}  # By whether the sender is in a hurry.
KEEPALIVE_S = 2.0
_REMEMBERED = 256  # Datagram numbers, for telling repeats.

Cargo = TypeVar("Cargo")


def handle_of(datagram: bytes) -> int | None:
    """Which session a datagram claims to be for, if it is a session's datagram of this wire version."""
    if len(datagram) < _HEADER.size + MAC_BYTES or datagram[0] & 0xF8 != SESSION_BYTE:
        return None
    return datagram[1] | datagram[2] << 8


def _widen(low: int, near: int) -> int:
    return near + ((low - near + 0x8000) & 0xFFFF) - 0x8000


class Channel(Generic[Cargo]):
    """This robot's end of a session."""

    def __init__(self, outward: Seal, inward: Seal, their_handle: int, now_s: float) -> None:
        self._outward, self._inward, self._their_handle = outward, inward, their_handle
        self.lost: list[Cargo] = []
        self.bytes_sent = self.bytes_received = 0
        self.sent_s = -math.inf
        self.answered_s = now_s  # When a datagram of ours was last acknowledged.
        self.waiting_since_s = math.inf  # Since when an acknowledgement has been owed to us.
        self.ack_due_s = math.inf
        self.bytes_per_s: float = NOMINAL_BYTES_PER_S
        self.round_trip_s = 0.05  # From a datagram's last byte leaving, less the time that the peer waited.
        self.pace_seen = 0  # To report to the peer.
        self._spread_s = 0.03
        self._paces = deque([NOMINAL_BYTES_PER_S] * 2, maxlen=7)
        self._number = self._acknowledged = 0
        self._flying: dict[int, tuple[float, int, Cargo]] = {}  # By number: deadline, bytes, cargo.
        self._flying_bytes = 0
        self._left_s: deque[float] = deque(maxlen=64)  # When each of the last datagrams left.
        self._busy_until_s = -math.inf
        self._full_sent = 0
        self._pairing = False
        self._highest, self._highest_s, self._received, self._unacknowledged = 0, now_s, 1, 0

    @property
    def patience_s(self) -> float:
        """How long an answer may take, beyond the time for which the peer may hold it."""
        return self.round_trip_s + max(4 * self._spread_s, MAX_DATAGRAM_BYTES / self.bytes_per_s)

    @property
    def free_s(self) -> float:
        """When the link can take another datagram."""
        return -math.inf if self._pairing else self._busy_until_s - LEAD_S

    @property
    def has_window(self) -> bool:
        """Whether more may be sent before an answer. It guards the link's queue if the rate is misjudged."""
        return self._flying_bytes < 6 * MAX_DATAGRAM_BYTES + self.bytes_per_s * min(self.round_trip_s, 2.0)

    @property
    def timeout_s(self) -> float:
        for deadline_s, _, _ in self._flying.values():
            return deadline_s
        return math.inf

    def seal(self, body: bytes, cargo: Cargo | None, hurried: bool, now_s: float) -> bytes:
        """Make a datagram. One without cargo is not acknowledged."""
        self._number += 1
        flags = SESSION_BYTE | (_PAIRED if self._pairing and now_s == self.sent_s else 0)
        size = _HEADER.size + len(body) + MAC_BYTES + HEADER_BYTES
        self._busy_until_s = left_s = max(self._busy_until_s, now_s) + size / self.bytes_per_s
        self._left_s.append(left_s)
        if cargo is not None:
            flags |= _WANTS_ACK | (_HURRIED if hurried else 0)
            self._flying[self._number] = left_s + self.patience_s + ACK_DELAY_S[hurried], size, cargo
            self._flying_bytes += size
            self.waiting_since_s = min(self.waiting_since_s, left_s + ACK_DELAY_S[hurried])
        # Now and then two full datagrams go back to back: the gap between their arrivals gives the rate.
        full = size > MAX_DATAGRAM_BYTES * 0.75
        self._full_sent += full
        self._pairing = full and not self._pairing and (self._full_sent < 8 or self._full_sent % 16 == 0)
        held = min(int((now_s - self._highest_s) / _TICK_S), 255)
        acks = self._highest & 0xFFFF, self._received >> 1 & 0xFFFF, held
        self.sent_s, self.ack_due_s, self._unacknowledged = now_s, math.inf, 0
        self.bytes_sent += size
        header = _HEADER.pack(flags, self._their_handle, self._number & 0xFFFF, *acks)
        return self._outward.close(header + body, self._number)

    def rest(self) -> None:
        """There is nothing more to send just now, so no pair can be made."""
        self._pairing = False

    def open(self, datagram: bytes, now_s: float) -> bytes | None:
        """The body, or None if the datagram is forged, damaged, from another session, or a repeat."""
        flags, _, low, their_highest, their_received, held = _HEADER.unpack_from(datagram)
        number = _widen(low, self._highest)
        age = self._highest - number
        if number <= 0 or age >= _REMEMBERED or not self._inward.holds(datagram, number):
            return None
        if age >= 0:
            if self._received >> age & 1:
                return None
            self._received |= 1 << age
        else:
            if flags & _PAIRED and age == -1 and len(datagram) > MAX_DATAGRAM_BYTES / 2:
                self.pace_seen = int((len(datagram) + HEADER_BYTES) / max(now_s - self._highest_s, 1e-4)) + 1
            self._received = (self._received << -age | 1) & ((1 << _REMEMBERED) - 1)
            self._highest, self._highest_s = number, now_s
        self.bytes_received += len(datagram) + HEADER_BYTES
        if flags & _WANTS_ACK:
            self._unacknowledged += 1
            pressing = age < -1 or self._unacknowledged >= 4
            self.ack_due_s = min(
                self.ack_due_s, now_s + (0 if pressing else ACK_DELAY_S[flags & _HURRIED > 0])
            )
        acknowledged = _widen(their_highest, self._number)
        if self._acknowledged < acknowledged <= self._number:
            self._take_ack(acknowledged, their_received << 1 | 1, held, now_s)
        return datagram[_HEADER.size : -MAC_BYTES]

    def expire(self, now_s: float) -> None:
        """Give up on the datagrams whose acknowledgement is overdue."""
        while self._flying and self.timeout_s <= now_s:
            self._land(next(iter(self._flying)), arrived=False)

    def take_pace(self, bytes_per_s: int) -> None:
        """A busy computer blurs these readings, so the nominal rate stands unless they clearly differ."""
        self._paces.append(max(min(bytes_per_s, int(8 * self.bytes_per_s)), 50))
        ratio = statistics.median(self._paces) / NOMINAL_BYTES_PER_S
        self.bytes_per_s = NOMINAL_BYTES_PER_S * (1 if 0.85 < ratio < 1.15 else ratio)

    def _take_ack(self, highest: int, received: int, held: int, now_s: float) -> None:
        self._acknowledged, self.answered_s = highest, now_s
        for number in [n for n in self._flying if n <= highest]:
            self._land(number, arrived=bool(received >> (highest - number) & 1))
        self.waiting_since_s = max(self.timeout_s - self.patience_s, now_s)
        if held < 255 and self._number - highest < len(self._left_s):
            sample_s = max(now_s - self._left_s[highest - self._number - 1] - held * _TICK_S, 0.0)
            self._spread_s += (abs(sample_s - self.round_trip_s) - self._spread_s) / 4
            self.round_trip_s += (sample_s - self.round_trip_s) / 8

    def _land(self, number: int, arrived: bool) -> None:
        _, size, cargo = self._flying.pop(number)
        self._flying_bytes -= size
        if not arrived:
            self.lost.append(cargo)
