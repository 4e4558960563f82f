"""How eagerly a robot works. Each wake-up and each datagram costs CPU; each nap costs time at every hop.

Most robots pass on little, and can nap for long. The few that carry others' traffic take short naps, and are
preferred for that: as feeders, and for letters.

A robot that is short of cores wakes late, and so reads its posts and its datagrams late. If that passed for a
stop or a dead link, it would make more work for the same cores. So the robot allows for its lateness.
"""

import math
from collections import deque
from typing import NamedTuple

NAPS_S = (0.05, 0.125, 0.25, 0.5, 1.0, 2.0, 4.0, 8.0)  # A datagram names its sender's by its place here.
RELAY_SHARE = 0.1  # A robot that feeds a neighbour this share of the sources is a relay.
LEAST_ECONOMY_S, MOST_ECONOMY_S = 0.75, 2.0  # After the last measurements, by how often they came.
PRESSED_FOR_S = 0.5
RELAYING_FOR_S = 1.0
_RECENT_WAKES = 16
_WAKES_A_POST = 6  # For its head, its body, the disk and the reply, with some to spare.
_MOST_LATE_S = 4.0


class Tempo(NamedTuple):
    """A nap is how long a datagram may wait to be read and answered, while they come often."""

    hurried: bool
    pressed_nap_s: float  # With a backlog to move: a link's queue holds too little to last a long nap.
    relay_nap_s: float
    leaf_nap_s: float
    relay_letters: int  # To pass on this many after one nap makes a robot a relay too, for a while.
    offer_gap_s: float  # Between offers over a link of the spine, if the neighbour is not waiting for any.
    grace_s: float  # How far a feeder may lag behind another neighbour's offer.
    chore_gap_s: float
    route_gap_s: float  # Between searches for routes, unless its own links or its group change.
    beacons_heard_per_s: float
    urged_naps: int = 3  # Of the neighbour, between offers that it may be waiting for.


HURRY = Tempo(
    True, 0.05, 0.05, 0.25, 4, 1.0, 0.6, 0.5, 0.5, 2, urged_naps=1
)  # The measurements have stopped.
ECONOMY = Tempo(False, 0.125, 0.25, 0.5, 12, 5.0, 2.0, 1.0, 3.0, 2)
# On a shared channel every datagram takes air from a dozen robots.
SHARED_HURRY = Tempo(True, 0.5, 0.5, 0.5, 3, 2.0, 1.5, 0.5, 0.5, 2)
SHARED_ECONOMY = Tempo(False, 0.5, 1.0, 1.0, 12, 10.0, 3.0, 1.0, 3.0, 2)


class Naps:
    """A robot's tempo, and when it next works."""

    def __init__(self, tempo: Tempo, phase_s: float) -> None:
        self.tempo, self.nap_s, self._phase_s = tempo, tempo.relay_nap_s, phase_s
        self.napping = False
        self.tick_s = self.economy_until_s = -math.inf
        self.heard_s = -math.inf  # When a datagram last came.
        self._economy_s = LEAST_ECONOMY_S
        self._measured_s = self._worked_s = self._pressed_until_s = self._relaying_until_s = -math.inf
        self._is_relay = True
        self._delays_s = deque([0.0, 0.0], _RECENT_WAKES)
        self._late_s = 0.0
        self.slip_s = 0.0  # Three times its mean delay in waking, which few wakes exceed.
        self.post_delay_s = 0.0  # By how much its lateness may hold up the next measurements.

    def note_delay(self, delay_s: float) -> None:
        """It has woken so long after it meant to. One long delay is a freeze, which is over."""
        self._delays_s.append(min(max(delay_s - NAPS_S[0], 0.0), _MOST_LATE_S))
        self.slip_s += (3 * min(delay_s, 1.0) - self.slip_s) / 8
        self._late_s = sorted(self._delays_s)[-2]
        if not self.tempo.hurried:
            self._expect_measurements()

    def note_measurements(self, now_s: float) -> None:
        if (gap_s := now_s - self._measured_s) < MOST_ECONOMY_S:
            self._economy_s = min(max(1.4 * gap_s, 0.9 * self._economy_s, LEAST_ECONOMY_S), MOST_ECONOMY_S)
        self._measured_s = now_s
        self._expect_measurements()

    def note_pause(self) -> None:
        """None are to be expected, and the gap until the next is no habit of the client's."""
        self._measured_s = self.economy_until_s = -math.inf
        self.post_delay_s = 0.0

    def _expect_measurements(self) -> None:
        self.post_delay_s = _WAKES_A_POST * self._late_s
        self.economy_until_s = self._measured_s + self._economy_s + self.post_delay_s

    def note_followers(self, share: float) -> None:
        """The largest share of the sources that any neighbour follows."""
        self._is_relay = share >= RELAY_SHARE / (1 + self._is_relay)

    def note_ask(self, now_s: float) -> None:
        """A neighbour fetches from this robot, and others will from that one."""
        if self.tempo.hurried:
            self._relaying_until_s = now_s + RELAYING_FOR_S

    def press(self, now_s: float, for_s: float = 0.0) -> None:
        """There is a backlog to move."""
        self._pressed_until_s = max(self._pressed_until_s, now_s + for_s + PRESSED_FOR_S)

    def set_tempo(self, tempo: Tempo, now_s: float) -> None:
        self.tempo, self.tick_s = tempo, now_s

    def rouse(self) -> None:
        """The robot is awake anyway, with something of its own to send."""
        self.tick_s = -math.inf

    def begin(self, now_s: float, letters_relayed: int) -> None:
        """The robot has done all that was due."""
        tempo = self.tempo
        if letters_relayed >= tempo.relay_letters:
            self._relaying_until_s = now_s + RELAYING_FOR_S
        # The engine needs a turn, but only while wakes are still late. Long naps would be slow to forget.
        nap_s = self._choose_nap_s(now_s) + (0 if tempo.hurried else min(self._late_s, self._delays_s[-1]))
        self.nap_s = max(each for each in NAPS_S if each <= nap_s + self._late_s)
        self.napping = self._worked_s < self.heard_s < self._worked_s + nap_s + self._late_s
        self.tick_s = now_s + nap_s if tempo.hurried else min(now_s + nap_s, self.economy_until_s)
        self._worked_s = now_s

    def _choose_nap_s(self, now_s: float) -> float:
        tempo = self.tempo
        if now_s < self._pressed_until_s:
            return tempo.pressed_nap_s
        if not self._is_relay and now_s >= self._relaying_until_s:
            return tempo.leaf_nap_s
        return tempo.relay_nap_s

    def after(self, now_s: float, gap_s: float) -> float:
        """The first multiple of a gap after now, shifted so that neighbours don't tick together."""
        return (math.floor((now_s - self._phase_s) / gap_s + 1e-3) + 1) * gap_s + self._phase_s
