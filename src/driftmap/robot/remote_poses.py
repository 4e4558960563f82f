"""Another robot's poses, fetched from their owner by letters.

The asker drives: once a second it names a few parts of the answer that it still lacks. The owner computes the
answer once and keeps it for a while, so every part comes from one belief. Both ends hold to the budget,
and share it among their transfers in turn.
"""

import asyncio
import math
import secrets
import zlib
from collections.abc import Callable
from contextlib import suppress
from dataclasses import dataclass, field
from typing import Annotated

import msgspec

from driftmap.model.beliefs import Provenance
from driftmap.model.messages import Letter
from driftmap.robot.encoding import encoded
from driftmap.robot.errors import Refusal
from driftmap.robot.front import Front
from driftmap.robot.pose_codec import PackedPosesQuery, unpack_poses
from driftmap.robot.queries import NEWEST, Answer, PosesQuery, heading_fields
from driftmap.robot.worker import Worker, caught_up
from driftmap.system.clock import Clock

POSES_CHANNEL = 1
MAX_REMOTE_POSES = 10_000
PART_BYTES = 930
PARTS_PER_S = 4  # About a third of a 100 kbps link.
MAX_TRANSFERS = 8  # At once, as the asker and as the owner.
RETRY_S = 2.0
PATIENCE_S = 20.0  # From an ask, with no new part.
_ABANDONED_S = 3 * RETRY_S  # With no ask.

_Index = Annotated[int, msgspec.Meta(ge=0, lt=4096)]
_End = Annotated[int, msgspec.Meta(ge=NEWEST, le=2**63 - 1)]


class _Ask(msgspec.Struct, array_like=True, tag=0):
    ticket: int
    first: _End
    last: _End
    step: Annotated[int, msgspec.Meta(ge=1, le=2**63 - 1)]
    parts: list[_Index]


class _Heading(msgspec.Struct, array_like=True):
    """Of the peers only the youngest is given: 400 of them would outweigh a hundred poses."""

    noise_scale: float
    youngest: tuple[int, float, float] | None  # That peer, its time, and the age that the owner gives it.

    @classmethod
    def of(cls, answer: Answer, now_s: float, wall_s: float) -> "_Heading":
        fields = heading_fields(answer.robot, answer.provenance, now_s, wall_s)
        ages_s, taken_s = fields["peer_ages_s"], answer.provenance.peer_taken_s
        peer = min(ages_s, key=ages_s.get, default=None)
        return cls(
            fields["noise_scale"], None if peer is None else (peer, float(taken_s[peer]), ages_s[peer])
        )

    def provenance(self, now_s: float) -> Provenance:
        """Whatever the clocks say, the asker gives no lower age than the owner."""
        if self.youngest is None:
            return Provenance(noise_scale=self.noise_scale)
        peer, taken_s, age_s = self.youngest
        return Provenance({peer: taken_s}, self.noise_scale, peer_heard_s={peer: now_s - age_s})


class _Part(msgspec.Struct, array_like=True, tag=1):
    ticket: int
    checksum: int  # Of the whole answer: it differs if the owner has had to compute it again.
    index: _Index
    total: _Index
    data: bytes
    heading: _Heading | None = None  # In the first.


class _Declined(msgspec.Struct, array_like=True, tag=2):
    ticket: int
    reason: str


class _Busy(msgspec.Struct, array_like=True, tag=3):
    ticket: int


_Reply = _Part | _Declined | _Busy
_decode = msgspec.msgpack.Decoder(_Ask | _Reply).decode


@dataclass
class _Transfer:
    """What an asker has so far."""

    query: PosesQuery
    unanswered_s: float = math.inf  # When it first asked for more than it has.
    checksum: int | None = None
    total: int = PARTS_PER_S  # A guess until the first part comes; the owner ignores parts that don't exist.
    parts: dict[int, bytes] = field(default_factory=dict)
    asked_s: dict[int, float] = field(default_factory=dict)
    provenance: Provenance = field(default_factory=Provenance)
    most_parts: int = 0
    refusal: _Declined | _Busy | None = None
    finished: asyncio.Event = field(default_factory=asyncio.Event)

    def take(self, reply: _Reply, now_s: float) -> None:
        if self.finished.is_set():
            return
        if not isinstance(reply, _Part):
            self.refusal = reply
        elif reply.index < reply.total:
            if (reply.checksum, reply.total) != (self.checksum, self.total):
                self.checksum, self.total, self.parts = reply.checksum, reply.total, {}
            self.parts[reply.index] = reply.data
            self.provenance = reply.heading.provenance(now_s) if reply.heading else self.provenance
            # Starting over is no progress, or an owner that keeps losing the answer would keep us for ever.
            if len(self.parts) > self.most_parts:
                self.most_parts, self.unanswered_s = len(self.parts), math.inf
        if self.refusal or len(self.parts) == self.total:
            self.finished.set()

    def due(self, now_s: float) -> list[int]:
        missing = (index for index in range(self.total) if index not in self.parts)
        return [index for index in missing if now_s >= self.asked_s.get(index, -math.inf) + RETRY_S]


@dataclass
class _Served:
    """What an owner keeps for one transfer."""

    answer: "asyncio.Task[Answer]"
    asked_s: float = -math.inf
    wanted: dict[int, None] = field(default_factory=dict)  # Parts, in the order asked for.
    sent: set[int] = field(default_factory=set)
    is_all_sent: bool = False

    def is_dispensable(self, now_s: float) -> bool:
        return (self.is_all_sent and not self.wanted) or now_s > self.asked_s + _ABANDONED_S


class _Budget:
    """Lets `PARTS_PER_S` parts through a second, and twice that after a rest."""

    def __init__(self) -> None:
        self._spent_until_s = -math.inf

    def spend(self, parts: int, now_s: float) -> int:
        """How many of these parts may go now."""
        start_s = max(self._spent_until_s, now_s - 2.0)
        allowed = min(parts, int((now_s - start_s) * PARTS_PER_S))
        self._spent_until_s = start_s + allowed / PARTS_PER_S
        return allowed


class RemotePoses:
    """Both ends: it fetches peers' poses, and serves this robot's."""

    def __init__(self, front: Front, worker: Worker, clock: Clock, pump: Callable[[], None]) -> None:
        self._front, self._worker, self._clock, self._pump = front, worker, clock, pump
        # Both are by the other robot and the ticket, in the order of their next turns.
        self._transfers: dict[tuple[int, int], _Transfer] = {}
        self._served: dict[tuple[int, int], _Served] = {}
        self._asking, self._serving = _Budget(), _Budget()
        self._timer: asyncio.TimerHandle | None = None  # While parts wait for the budget.

    async def fetch(self, owner: int, query: PosesQuery) -> Answer:
        await caught_up(self._front, self._clock)
        if len(self._transfers) >= MAX_TRANSFERS:
            raise Refusal(429, f"{MAX_TRANSFERS} queries for other robots' poses are under way already")
        ticket = secrets.randbits(32)
        transfer = self._transfers[owner, ticket] = _Transfer(query)
        try:
            while not transfer.finished.is_set():
                self._require_reach(owner, transfer)
                self._ask_in_turn()
                now_s = self._clock.now_s
                with suppress(TimeoutError):
                    async with asyncio.timeout(self._clock.pace.real_span_s(now_s, now_s + 1.0)):
                        await transfer.finished.wait()
        finally:
            del self._transfers[owner, ticket]
        if isinstance(transfer.refusal, _Busy):
            raise Refusal(429, f"robot {owner} is sending its poses for {MAX_TRANSFERS} queries already")
        if transfer.refusal:
            raise Refusal(422, f"robot {owner} declined: {transfer.refusal.reason}")
        try:
            poses = unpack_poses(b"".join(transfer.parts[i] for i in range(transfer.total)))
        except ValueError as error:
            raise Refusal(502, f"robot {owner} sent poses that can't be read: {error}") from None
        return Answer(owner, transfer.provenance, encoded({"poses": poses}))

    def _require_reach(self, owner: int, transfer: _Transfer) -> None:
        now_s = self._clock.steady_s
        if owner not in self._front.exchange.reachable:
            # Once parts have come, a link that flaps is worth waiting for.
            if not transfer.parts:
                raise Refusal(504, f"robot {owner} is out of reach, and only it holds its poses")
            transfer.unanswered_s = min(transfer.unanswered_s, now_s)
        if now_s > transfer.unanswered_s + PATIENCE_S:
            raise Refusal(
                504, f"robot {owner} is out of reach: nothing new came from it for {PATIENCE_S:g} s"
            )

    def _ask_in_turn(self) -> None:
        now_s, share = self._clock.steady_s, max(PARTS_PER_S // len(self._transfers), 1)
        for (owner, ticket), transfer in list(self._transfers.items()):
            due = transfer.due(now_s)[:share] if owner in self._front.exchange.reachable else []
            if due := due[: self._asking.spend(len(due), now_s)]:
                transfer.asked_s.update(dict.fromkeys(due, now_s))
                transfer.unanswered_s, query = min(transfer.unanswered_s, now_s), transfer.query
                self._transfers[owner, ticket] = self._transfers.pop((owner, ticket))
                self._send(owner, _Ask(ticket, query.first, query.last, query.step, due))

    def read(self, letter: Letter) -> None:
        if letter.channel != POSES_CHANNEL:
            return
        try:
            message = _decode(letter.body)
        except (msgspec.DecodeError, UnicodeError):
            return
        if isinstance(message, _Ask):
            self._serve(letter.sender, message)
        elif transfer := self._transfers.get((letter.sender, message.ticket)):
            transfer.take(message, self._clock.steady_s)

    def _serve(self, asker: int, ask: _Ask) -> None:
        now_s = self._clock.steady_s
        if (served := self._served.get((asker, ask.ticket))) is None:
            query = PackedPosesQuery(ask.first, ask.last, ask.step).given(self._front.newest_pose or 0)
            count = -(-self._front.admitted.count_poses(query.first, query.last) // ask.step)
            if count > MAX_REMOTE_POSES:
                reason = f"{count} poses are more than the {MAX_REMOTE_POSES} that go by radio; raise step"
                self._send(asker, _Declined(ask.ticket, reason))
                return
            if len(self._served) >= MAX_TRANSFERS:
                spare = [key for key, each in self._served.items() if each.is_dispensable(now_s)]
                if not spare:
                    self._send(asker, _Busy(ask.ticket))
                    return
                del self._served[min(spare, key=lambda key: self._served[key].asked_s)]
            answer = self._own_poses(query)
            served = self._served[asker, ask.ticket] = _Served(asyncio.create_task(answer))
            served.answer.add_done_callback(lambda _: self._send_in_turn())
        served.asked_s = now_s
        served.wanted.update(dict.fromkeys(ask.parts))
        self._send_in_turn()

    async def _own_poses(self, query: PosesQuery) -> Answer:
        await caught_up(self._front, self._clock)
        return await self._worker.ask(query)

    def _send_in_turn(self) -> None:
        now_s = self._clock.steady_s
        if self._timer is not None:
            self._timer.cancel()
        while key := next(
            (key for key, each in self._served.items() if each.wanted and each.answer.done()), None
        ):
            if (served := self._served[key]).answer.cancelled() or served.answer.exception() is not None:
                del self._served[key]  # Too busy; the next ask starts afresh.
            elif self._serving.spend(1, now_s):
                self._served[key] = self._served.pop(key)
                self._send_part(*key, served)
            else:
                self._timer = self._clock.call_at(now_s + 1 / PARTS_PER_S, self._send_in_turn)
                return

    def _send_part(self, asker: int, ticket: int, served: _Served) -> None:
        body = (answer := served.answer.result()).body
        total = math.ceil(len(body) / PART_BYTES)
        index, *rest = [index for index in served.wanted if index < total] or [0]
        served.sent.add(index)
        served.wanted, served.is_all_sent = dict.fromkeys(rest), len(served.sent) == total
        data = body[index * PART_BYTES : (index + 1) * PART_BYTES]
        heading = None if index else _Heading.of(answer, self._clock.steady_s, self._clock.wall_s)
        self._send(asker, _Part(ticket, zlib.crc32(body), index, total, data, heading))

    def _send(self, peer: int, message: _Ask | _Reply) -> None:
        letter = Letter(self._front.robot, peer, msgspec.msgpack.encode(message), POSES_CHANNEL)
        self._front.exchange.send(letter)
        asyncio.get_running_loop().call_soon(self._pump)
