"""Another robot's poses, fetched from their owner by letters.

The asker drives: once a second it names a few parts of the answer that it still lacks. The owner computes the
answer once and keeps it for a while, so every part comes from one belief. Both ends hold to the budget.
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

from driftmap.model.measurements import Id
from driftmap.model.messages import Letter
from driftmap.robot.encoding import encoded
from driftmap.robot.errors import Refusal
from driftmap.robot.front import Front
from driftmap.robot.pose_codec import PackedPosesQuery, unpack_poses
from driftmap.robot.queries import Answer, PosesQuery
from driftmap.robot.worker import Worker
from driftmap.system.clock import Clock

POSES_CHANNEL = 1
MAX_REMOTE_POSES = 10_000
PART_BYTES = 960
PARTS_PER_S = 4  # About a third of a 100 kbps link.
MAX_TRANSFERS = 8  # At once, as the asker and as the owner.
RETRY_S = 2.0
PATIENCE_S = 20.0  # With no new part.

_Index = Annotated[int, msgspec.Meta(ge=0, lt=4096)]


class _Ask(msgspec.Struct, array_like=True, tag=0):
    ticket: int
    first: Id
    last: Id
    step: Annotated[int, msgspec.Meta(ge=1, le=2**63 - 1)]
    parts: list[_Index]


class _Part(msgspec.Struct, array_like=True, tag=1):
    ticket: int
    checksum: int  # Of the whole answer: it differs if the owner has had to compute it again.
    index: _Index
    total: _Index
    data: bytes


class _Declined(msgspec.Struct, array_like=True, tag=2):
    ticket: int
    reason: str


_decode = msgspec.msgpack.Decoder(_Ask | _Part | _Declined).decode


@dataclass
class _Transfer:
    """What an asker has so far."""

    heard_s: float
    checksum: int | None = None
    total: int = PARTS_PER_S  # A guess until the first part comes; the owner ignores parts that don't exist.
    parts: dict[int, bytes] = field(default_factory=dict)
    asked_s: dict[int, float] = field(default_factory=dict)
    most_parts: int = 0
    declined: str = ""
    finished: asyncio.Event = field(default_factory=asyncio.Event)

    def take(self, reply: _Part | _Declined, now_s: float) -> None:
        if self.finished.is_set():
            return
        if isinstance(reply, _Declined):
            self.declined = reply.reason
        elif reply.index < reply.total:
            if (reply.checksum, reply.total) != (self.checksum, self.total):
                self.checksum, self.total, self.parts = reply.checksum, reply.total, {}
            self.parts[reply.index] = reply.data
            # Starting over is no progress, or an owner that keeps losing the answer would keep us for ever.
            if len(self.parts) > self.most_parts:
                self.most_parts, self.heard_s = len(self.parts), now_s
        if self.declined or len(self.parts) == self.total:
            self.finished.set()

    def due(self, now_s: float) -> list[int]:
        missing = (index for index in range(self.total) if index not in self.parts)
        return [index for index in missing if now_s >= self.asked_s.get(index, -math.inf) + RETRY_S]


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
        self._transfers: dict[tuple[int, int], _Transfer] = {}  # By owner and ticket.
        self._served: dict[tuple[int, int], asyncio.Task[Answer]] = {}  # By asker and ticket, stalest first.
        self._asking, self._serving = _Budget(), _Budget()

    async def fetch(self, owner: int, query: PosesQuery) -> Answer:
        if len(self._transfers) >= MAX_TRANSFERS:
            raise Refusal(429, f"{MAX_TRANSFERS} queries for other robots' poses are under way already")
        ticket = secrets.randbits(32)
        transfer = self._transfers[owner, ticket] = _Transfer(self._clock.steady_s)
        try:
            while not transfer.finished.is_set():
                self._ask(owner, ticket, query, transfer)
                now_s = self._clock.now_s
                with suppress(TimeoutError):
                    async with asyncio.timeout(self._clock.pace.real_span_s(now_s, now_s + 1.0)):
                        await transfer.finished.wait()
        finally:
            del self._transfers[owner, ticket]
        if transfer.declined:
            raise Refusal(422, f"robot {owner} declined: {transfer.declined}")
        try:
            poses, provenance = unpack_poses(b"".join(transfer.parts[i] for i in range(transfer.total)))
        except ValueError as error:
            raise Refusal(502, f"robot {owner} sent poses that can't be read: {error}") from None
        return Answer(owner, provenance, encoded({"poses": poses}))

    def _ask(self, owner: int, ticket: int, query: PosesQuery, transfer: _Transfer) -> None:
        now_s = self._clock.steady_s
        in_reach = owner in self._front.exchange.reachable
        # Once parts have come, a link that flaps is worth waiting for.
        if not in_reach and not transfer.parts:
            raise Refusal(504, f"robot {owner} is out of reach, and only it holds its poses")
        if now_s > transfer.heard_s + PATIENCE_S:
            raise Refusal(
                504, f"robot {owner} is out of reach: nothing new came from it for {PATIENCE_S:g} s"
            )
        due = transfer.due(now_s)[: max(PARTS_PER_S // len(self._transfers), 1)]
        if in_reach and (due := due[: self._asking.spend(len(due), now_s)]):
            transfer.asked_s.update(dict.fromkeys(due, now_s))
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
        answer = self._served.pop((asker, ask.ticket), None)
        if answer is None:
            count = -(-self._front.admitted.count_poses(ask.first, ask.last) // ask.step)
            if count > MAX_REMOTE_POSES:
                reason = f"{count} poses are more than the {MAX_REMOTE_POSES} that go by radio; raise step"
                self._send(asker, _Declined(ask.ticket, reason))
                return
            answer = asyncio.create_task(
                self._worker.ask(PackedPosesQuery(ask.first, ask.last, ask.step), count)
            )
        elif not answer.done():
            ask = msgspec.structs.replace(ask, parts=[])  # The first ask is still to be answered.
        self._served[asker, ask.ticket] = answer
        if len(self._served) > MAX_TRANSFERS:
            del self._served[next(iter(self._served))]
        if ask.parts:
            answer.add_done_callback(lambda done: self._send_parts(asker, ask, done))

    def _send_parts(self, asker: int, ask: _Ask, answer: "asyncio.Task[Answer]") -> None:
        if answer.cancelled() or answer.exception() is not None:  # Too busy; the next ask starts afresh.
            self._served.pop((asker, ask.ticket), None)
            return
        body = answer.result().body
        total, checksum = math.ceil(len(body) / PART_BYTES), zlib.crc32(body)
        wanted = [index for index in ask.parts if index < total] or [0]
        for index in wanted[: self._serving.spend(len(wanted), self._clock.steady_s)]:
            data = body[index * PART_BYTES : (index + 1) * PART_BYTES]
            self._send(asker, _Part(ask.ticket, checksum, index, total, data))

    def _send(self, peer: int, message: _Ask | _Part | _Declined) -> None:
        letter = Letter(self._front.robot, peer, msgspec.msgpack.encode(message), POSES_CHANNEL)
        self._front.exchange.send(letter)
        asyncio.get_running_loop().call_soon(self._pump)
