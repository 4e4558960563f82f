"""Finding neighbours, and opening a session with each.

A session opens only when a robot hears its own fresh serial echoed, so no old datagram can open or disturb
one, and a link that works one way only never gets one. In a crowd a robot beacons less often and talks to a
few of those it hears, so that its costs don't grow with the crowd.
"""

import math
import random
from collections.abc import Callable, Mapping
from typing import Literal, NamedTuple

import msgspec

from driftmap.exchange.tempo import ECONOMY, HURRY, Tempo
from driftmap.exchange.wire import (
    GREETING_BYTE,
    MAC_BYTES,
    Beacon,
    Cry,
    Hello,
    Malformed,
    Seal,
    decode_greeting,
    encode,
)

LEAST_BEACON_GAP_S = 0.5
CROWD = 16  # Up to this many robots in range, all get a session.
SESSIONS_IN_A_CROWD = 8  # Sought by each robot; others seek it too.
MAX_SESSIONS = 48
HELLO_GAP_S = 0.25
SHARED_HELLO_GAP_S, SHARED_HANDSHAKES = 1.5, 2  # On a shared channel, where it starts only so many at once.
HELLO_TRIES = 8
HANDSHAKE_LIFE_S = 20.0  # From when the peer was last heard, so that a slow link has all the time it needs.


class Terms(NamedTuple):
    """What names a session: the peer, its life, and both serials."""

    peer: int
    life: int
    theirs: int
    ours: int


class Sender(NamedTuple):
    """Whose a datagram says that it is. One that is sealed by this fleet, but not fresh, may be old."""

    robot: int
    life: int
    proof: Literal["none", "sealed", "fresh"]


def foreign_sender(datagram: bytes) -> Sender | None:
    """Of a beacon under another key or version of the wire, all of which lay it out alike."""
    try:
        greeting = decode_greeting(datagram[1:-MAC_BYTES])
    except (msgspec.DecodeError, UnicodeDecodeError, RecursionError):
        return None
    return Sender(greeting.sender, greeting.life, "none") if isinstance(greeting, Beacon) else None


def carries_no_news(datagram: bytes) -> bool:
    """Whether one of the robot's own is a mere beacon or hello."""
    return datagram[0] == GREETING_BYTE and not isinstance(decode_greeting(datagram[1:-MAC_BYTES]), Cry)


class _Attempt:
    __slots__ = ("due_s", "heard_s", "serial", "started_s", "theirs", "tries")

    def __init__(self, serial: int, now_s: float) -> None:
        self.serial, self.theirs, self.started_s, self.due_s, self.tries = serial, 0, now_s, now_s, 0
        self.heard_s = now_s


class Greeter:
    """`sessions` is the caller's view of the open ones; `is_far` says who would be a real gain in a crowd."""

    def __init__(
        self,
        robot: int,
        life: int,
        fleet_key: bytes,
        sessions: Mapping[int, Terms],
        is_far: Callable[[int], bool],
        shared_channel: bool,
    ) -> None:
        self._robot, self._life, self._sessions, self._is_far = robot, life, sessions, is_far
        self._seal = Seal(fleet_key)
        self._hello_gap_s = SHARED_HELLO_GAP_S if shared_channel else HELLO_GAP_S
        self._at_once = SHARED_HANDSHAKES if shared_channel else math.inf
        self._random = random.Random(robot << 32 | life)
        self.beacon = self._wrap(Beacon(robot, life))
        self._beacons_sent = 0
        self._beacon_s = self._bridged_s = -math.inf
        self._jitter = 1.0
        self._heard: dict[int, tuple[int, float]] = {}  # By robot: life, and when.
        self._strangers: dict[int, int] = {}  # Heard since the last poll, with no session: their lives.
        self._attempts: dict[tuple[int, int], _Attempt] = {}  # By robot and life.
        self._serial = 0
        self._replies: list[tuple[int | None, bytes]] = []
        self.due_s = -math.inf
        self.handshake_s = 0.0  # How long the last one took: a round trip at least.
        self._tempo = HURRY
        self._eager_until, self._eager_among = 4, CROWD  # Beacons sent, and robots heard.

    def set_tempo(self, tempo: Tempo) -> None:
        """When measurements stop, a link that has just come up must be found at once."""
        self._tempo, self.due_s = tempo, -math.inf
        if tempo.hurried:
            self._eager_until, self._eager_among = self._beacons_sent + 2, MAX_SESSIONS

    @property
    def is_shaking_hands(self) -> bool:
        return any(attempt.tries < HELLO_TRIES for attempt in self._attempts.values())

    def receive(self, datagram: bytes, now_s: float) -> tuple[Sender, Terms | Cry | None]:
        """Take in a greeting. Returns its sender, and the terms of any session that it opens, or its news."""
        if not datagram or datagram[0] != GREETING_BYTE or not self._seal.holds(datagram):
            raise Malformed("not a datagram of this fleet and wire version")
        greeting = decode_greeting(datagram[1:-MAC_BYTES])
        sender = Sender(greeting.sender, greeting.life, "sealed")
        if isinstance(greeting, Cry):
            session = self._sessions.get(greeting.sender)
            return sender, greeting if session and session.life == greeting.life else None
        if isinstance(greeting, Hello):
            if (greeting.recipient, greeting.recipient_life) == (self._robot, self._life):
                return sender, self._take_hello(greeting, now_s)
        elif greeting.sender != self._robot:
            self._take_beacon(greeting, now_s)
        return sender, None

    def poll(self, now_s: float) -> list[tuple[int | None, bytes]]:
        out, self._replies = self._replies, []
        if now_s >= self._next_beacon_s():
            out.append((None, self.beacon))
            self._beacons_sent += 1
            self._beacon_s, self._jitter = now_s, self._random.uniform(0.75, 1.25)
            silence_s = 10 + 3 * len(self._heard) / ECONOMY.beacons_heard_per_s
            self._heard = {r: heard for r, heard in self._heard.items() if now_s - heard[1] < silence_s}
        self._choose(now_s)
        self.due_s = self._next_beacon_s()
        for (peer, life), attempt in list(self._attempts.items()):
            if now_s - attempt.heard_s > HANDSHAKE_LIFE_S:
                del self._attempts[peer, life]
            elif attempt.tries < HELLO_TRIES:
                if attempt.due_s <= now_s:
                    out.append(self._hello(Terms(peer, life, attempt.theirs, attempt.serial), final=False))
                    attempt.tries += 1
                    attempt.due_s = now_s + self._hello_gap_s
                self.due_s = min(self.due_s, attempt.due_s)
        return out

    def cry(self, frame: bytes, to: int | None = None) -> bytes:
        return self._wrap(Cry(self._robot, self._life, frame, to))

    def _next_beacon_s(self) -> float:
        is_eager = self._beacons_sent < self._eager_until and len(self._heard) <= self._eager_among
        gap_s = 0 if is_eager else len(self._heard) / self._tempo.beacons_heard_per_s
        return self._beacon_s + self._jitter * max(gap_s, LEAST_BEACON_GAP_S)

    def _choose(self, now_s: float) -> None:
        """Start a handshake with those just heard, or in a crowd with some of all who have been heard."""
        strangers, self._strangers = self._strangers, {}
        crowded = len(self._heard) > CROWD
        for peer, life in sorted(strangers.items(), key=lambda stranger: not self._is_far(stranger[0])):
            if peer in self._sessions and self._sessions[peer].life == life:
                continue
            if sum(attempt.tries < 2 for attempt in self._attempts.values()) >= self._at_once:
                self._strangers[peer] = life
            elif not crowded or peer in self._sessions:
                self._attempt(peer, life, now_s)
            elif now_s - self._bridged_s > 1 and self._beacons_sent > 1 and self._is_far(peer):
                self._bridged_s = now_s
                self._attempt(peer, life, now_s)
        lacking = SESSIONS_IN_A_CROWD - len(self._sessions)
        if crowded and lacking > 0:
            lacking -= sum(attempt.tries < HELLO_TRIES for attempt in self._attempts.values())
            others = [peer for peer in self._heard if peer not in self._sessions]
            for peer in self._random.sample(others, max(min(lacking, len(others)), 0)):
                self._attempt(peer, self._heard[peer][0], now_s)

    def _attempt(self, peer: int, life: int, now_s: float) -> _Attempt | None:
        attempt = self._attempts.get((peer, life))
        if attempt is None:
            if len(self._attempts) >= 4 * MAX_SESSIONS:
                return None
            if len(self._sessions) >= MAX_SESSIONS and peer not in self._sessions and not self._is_far(peer):
                return None
            handles = {terms.ours & 0xFFFF for terms in self._sessions.values()}
            self._serial += 1
            while self._serial & 0xFFFF in handles:
                self._serial += 1
            attempt = self._attempts[peer, life] = _Attempt(self._serial, now_s)
        elif attempt.tries >= HELLO_TRIES:
            attempt.tries, attempt.due_s = HELLO_TRIES - 2, now_s
        attempt.heard_s = now_s
        return attempt

    def _take_beacon(self, beacon: Beacon, now_s: float) -> None:
        self._heard[beacon.sender] = beacon.life, now_s
        session = self._sessions.get(beacon.sender)
        if session is None or session.life != beacon.life:
            self._strangers[beacon.sender] = beacon.life
            self.due_s = min(self.due_s, now_s + (0.1 if len(self._heard) > CROWD else 0))

    def _take_hello(self, hello: Hello, now_s: float) -> Terms | None:
        terms = Terms(hello.sender, hello.life, hello.serial, hello.echo)
        session = self._sessions.get(hello.sender)
        if not hello.echo:
            repeat = session is not None and session.life == hello.life and session.theirs >= hello.serial
            if not repeat and (attempt := self._attempt(hello.sender, hello.life, now_s)):
                attempt.theirs = max(attempt.theirs, hello.serial)
                attempt.due_s = self.due_s = now_s
            return None
        attempt = self._attempts.get((hello.sender, hello.life))
        opens = attempt is not None and attempt.serial == hello.echo
        if attempt and opens:
            self.handshake_s = now_s - attempt.started_s
            # A handshake begun with another of the peer's lives must not replace this session later.
            self._attempts = {key: a for key, a in self._attempts.items() if key[0] != hello.sender}
        if (opens or terms == session) and not hello.final and len(self._replies) < MAX_SESSIONS:
            self._replies.append(self._hello(terms, final=True))
            self.due_s = now_s
        return terms if opens else None

    def _hello(self, terms: Terms, final: bool) -> tuple[int, bytes]:
        hello = Hello(self._robot, self._life, terms.ours, terms.peer, terms.life, terms.theirs, final)
        return terms.peer, self._wrap(hello)

    def _wrap(self, greeting: Beacon | Hello | Cry) -> bytes:
        return self._seal.close(bytes([GREETING_BYTE]) + encode(greeting))
