"""A connection to one robot of this machine, for the calls that are made all shift long.

A general client costs more CPU than the robot spends on the call. This one knows only what a robot sends:
a status line, and a body of a stated length.
"""

import asyncio
import re
from collections.abc import Callable
from typing import cast
from urllib.parse import urlsplit

_HEAD = re.compile(rb"HTTP/1\.1 (\d{3}) .*?\r\ncontent-length: (\d+)\r\n", re.IGNORECASE | re.DOTALL)


class _Wire(asyncio.Protocol):
    def __init__(self) -> None:
        self.status: asyncio.Future[int] = asyncio.Future()
        self.status.cancel()

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self.transport = cast(asyncio.Transport, transport)

    def send(self, request: bytes, take: Callable[[bytes], object]) -> None:
        self.status, self._take = asyncio.Future(), take
        self._head, self._code, self._lacking_bytes = b"", 0, 0
        self.transport.write(request)

    def data_received(self, data: bytes) -> None:
        if self.status.done():
            self.transport.abort()
            return
        if not self._code:
            self._head += data
            head, ended, data = self._head.partition(b"\r\n\r\n")
            if not ended:
                return
            if not (found := _HEAD.match(head + ended)):
                self.transport.abort()
                return
            self._code, self._lacking_bytes = int(found[1]), int(found[2])
        self._take(data)
        self._lacking_bytes -= len(data)
        if self._lacking_bytes <= 0:
            self.status.set_result(self._code)

    def connection_lost(self, error: Exception | None) -> None:
        if not self.status.done():
            self.status.set_exception(error or ConnectionError("the connection was closed"))


class Line:
    """One call at a time. It connects when it has to, and waits for as long as the caller does."""

    def __init__(self, url: str, fleet_key: str) -> None:
        parts = urlsplit(url)
        self._address = parts.hostname or "", parts.port or 80
        self._headers = f"Host: {parts.netloc}\r\nAuthorization: Bearer {fleet_key}\r\n".encode()
        self._wire: _Wire | None = None

    async def call(self, start: bytes, body: bytes, take: Callable[[bytes], object]) -> int:
        """Returns the status, once `take` has had the answer, part by part.

        `start` is the method and the path. Raises `ConnectionError`, or what `take` raised.
        """
        if self._wire is None or self._wire.transport.is_closing():
            try:
                _, self._wire = await asyncio.get_running_loop().create_connection(_Wire, *self._address)
            except OSError as error:
                raise ConnectionError(str(error)) from None
        request = b"%b HTTP/1.1\r\n%bContent-Length: %d\r\n\r\n%b" % (start, self._headers, len(body), body)
        self._wire.send(request, take)
        status = None
        try:
            return (status := await self._wire.status)
        finally:
            if status != 200:
                self.close()

    def close(self) -> None:
        if self._wire is not None:
            self._wire.transport.abort()
            self._wire = None
