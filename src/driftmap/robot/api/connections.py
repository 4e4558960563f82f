"""What callers may hold of a robot: open files, and memory for answers that they have not read yet.

Over a bad link a caller just falls silent. So when either runs short, the robot takes it back from the caller
that is least likely to miss it, and goes on serving the others.
"""

import asyncio
import resource
import socket
import time
from collections.abc import Callable, Iterable, Iterator
from contextlib import contextmanager, suppress
from dataclasses import dataclass, field
from typing import NoReturn

from aiohttp import web

from driftmap.robot.errors import Refusal

MAX_CONNECTIONS = 1000
OWN_FILES = 64  # Kept for the disk and the radio.
MAX_UNREAD_BYTES = 16 * 2**20  # Besides the largest answer, which may be of any size.
CHUNK_BYTES = 2**16  # What the socket does not take at once is copied, so a large answer goes in parts.
SLOW_S = 1.0  # A reader that takes longer over one part gives way to a new caller.
PATIENCE_S = 60.0  # With a caller that sends no request, or has stopped sending one or reading its answer.


class Connections:
    """Accepts callers, and drops the silent. When there are too many, so goes the longest silent."""

    def __init__(self) -> None:
        files = resource.getrlimit(resource.RLIMIT_NOFILE)[0]
        room = MAX_CONNECTIONS if files == resource.RLIM_INFINITY else max(files - OWN_FILES, files // 2)
        self._limit = min(room, MAX_CONNECTIONS)
        # The longest silent first. Each has a timer, unless a call of its own is under way.
        self._open: dict[asyncio.Transport, asyncio.TimerHandle | None] = {}

    async def accept(self, listener: socket.socket, protocol: Callable[[], asyncio.Protocol]) -> NoReturn:
        loop = asyncio.get_running_loop()
        while True:
            try:
                caller, _ = await loop.sock_accept(listener)
                transport, _ = await loop.connect_accepted_socket(protocol, caller)
            except OSError:  # The caller has left, or the whole machine is out of files.
                await asyncio.sleep(0.05)
                continue
            if len(self._open) >= self._limit:
                for closed in [each for each in self._open if each.is_closing()]:
                    self._forget(closed)
            if len(self._open) >= self._limit:
                self._drop(next(iter(self._open)))
            if transport not in self._open:
                self._await_request(transport)

    @contextmanager
    def attending(self, request: web.Request) -> Iterator[None]:
        if (transport := request.transport) is not None:
            self._forget(transport)
            self._open[transport] = None
        try:
            yield
        finally:
            if transport is not None and transport in self._open:
                self._await_request(transport)

    def _await_request(self, transport: asyncio.Transport) -> None:
        self._open[transport] = asyncio.get_running_loop().call_later(PATIENCE_S, self._drop, transport)

    def _drop(self, transport: asyncio.Transport) -> None:
        self._forget(transport)
        transport.abort()

    def _forget(self, transport: asyncio.Transport) -> None:
        if timer := self._open.pop(transport, None):
            timer.cancel()


@dataclass(eq=False)
class _Unread:
    request: web.Request
    held_bytes: int
    unsent_bytes: int
    read_s: float = field(default_factory=time.monotonic)  # When its caller last took a part.

    def burden(self) -> tuple[float, int]:
        return max(time.monotonic() - self.read_s, SLOW_S), self.unsent_bytes


class Readers:
    """Sends large answers. When memory runs short, the slowest gives way, or else that with most to send."""

    def __init__(self) -> None:
        self._answers: set[_Unread] = set()

    async def send(self, request: web.Request, *parts: bytes | memoryview) -> web.StreamResponse:
        """JSON that is ready. Raises `Refusal` if this is the answer that must give way."""
        size = sum(map(len, parts))
        if size <= CHUNK_BYTES:
            return web.Response(body=b"".join(parts), content_type="application/json")
        return await self.stream(request, parts, size, length=size)

    async def stream(
        self,
        request: web.Request,
        parts: Iterable[bytes | memoryview],
        held_bytes: int,
        length: int | None = None,
    ) -> web.StreamResponse:
        """JSON that is made as it is sent, with about `held_bytes` of it in memory at a time."""
        response = web.StreamResponse(headers={"Content-Type": "application/json"})
        response.content_length = length
        _buffer_one_part(request)
        with self._room(_Unread(request, held_bytes, held_bytes)) as unread, suppress(ConnectionError):
            await response.prepare(request)
            if request.method == "HEAD":
                return response
            try:
                for part in parts:
                    for start in range(0, len(part), CHUNK_BYTES):
                        async with asyncio.timeout(PATIENCE_S):
                            await response.write(bytes(part[start : start + CHUNK_BYTES]))
                        unread.unsent_bytes -= CHUNK_BYTES
                        unread.read_s = time.monotonic()
                    await asyncio.sleep(0)  # Acknowledgements go on between parts.
            except TimeoutError:
                hang_up(request)
        return response

    @contextmanager
    def _room(self, new: _Unread) -> Iterator[_Unread]:
        self._answers.add(new)
        try:
            while sum(sorted(answer.held_bytes for answer in self._answers)[:-1]) > MAX_UNREAD_BYTES:
                longest = max(self._answers, key=_Unread.burden)
                if longest is new:
                    raise Refusal(429, "too many large answers are still being read")
                self._answers.remove(longest)
                hang_up(longest.request)
            yield new
        finally:
            self._answers.discard(new)


def _buffer_one_part(request: web.Request) -> None:
    """Or the kernel takes megabytes at once, and a slow reader seems silent until they have gone."""
    if caller := request.get_extra_info("socket"):
        with suppress(OSError):  # It may have left.
            caller.setsockopt(socket.IPPROTO_TCP, socket.TCP_NOTSENT_LOWAT, CHUNK_BYTES)


def hang_up(request: web.Request) -> None:
    if request.transport is not None:
        request.transport.abort()
