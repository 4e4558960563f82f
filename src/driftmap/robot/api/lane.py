"""A short way through HTTP for the call that a robot gets all shift long: a plain post that succeeds.

It answers inside the read callback, with no task or request object. At anything else, a refusal included,
it gives the connection and its unanswered bytes to the full server for good.
"""

import asyncio
import re
from collections.abc import Callable
from typing import cast

from driftmap.robot.api.server import Gate

MAX_LANE_BYTES = 2**18
_START = b"POST /v1/measurements HTTP/1.1\r\n"
# The headers that mean nothing to a post, or are read here. Any other may change how its body is to be read.
_PLAIN_HEADER = re.compile(
    rb"(host|authorization|content-type|user-agent|accept|accept-encoding): ([!-~][ -~]*)"
    rb"|content-length: (\d{1,9})|connection: keep-alive",
    re.IGNORECASE,
)
_REPLY = b"HTTP/1.1 200 OK\r\nContent-Type: application/json\r\nContent-Length: %d\r\n\r\n%b"


def _plain_head(head: bytes) -> tuple[dict[str, str], int] | None:
    """The headers and the body's length; None unless every header is plain and given once."""
    headers, lengths = {}, []
    for line in head[len(_START) :].split(b"\r\n"):
        if not (found := _PLAIN_HEADER.fullmatch(line)):
            return None
        if found[3]:
            lengths.append(int(found[3]))
        elif found[1]:
            if (name := found[1].decode().title()) in headers:
                return None
            headers[name] = found[2].decode()
    return (headers, lengths[0]) if len(lengths) == 1 and "Host" in headers else None


class Lane(asyncio.Protocol):
    """One connection. `full_server` makes the protocol that takes it over."""

    def __init__(self, gate: Gate, full_server: Callable[[], asyncio.Protocol]) -> None:
        self._gate, self._full_server = gate, full_server
        self._unanswered = b""
        self._body_at = self._request_bytes = 0  # Until the head has passed.

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self._transport = cast(asyncio.Transport, transport)

    def data_received(self, data: bytes) -> None:
        self._unanswered += data
        if not self._go_on():
            successor = self._full_server()
            self._transport.set_protocol(successor)
            successor.connection_made(self._transport)
            successor.data_received(self._unanswered)

    def _go_on(self) -> bool:
        """Answers if the request is whole. Returns whether the connection stays in this lane."""
        if not (self._body_at or self._pass_head()) or self._request_bytes > MAX_LANE_BYTES:
            return False
        if len(self._unanswered) < self._request_bytes:
            return True
        # A client that sends ahead of the answers, or doesn't read them, needs flow control.
        if len(self._unanswered) > self._request_bytes or self._transport.get_write_buffer_size():
            return False
        if (reply := self._gate.try_post(self._unanswered[self._body_at :])) is None:
            return False
        self._unanswered, self._body_at = b"", 0
        self._transport.write(_REPLY % (len(reply), reply))
        return True

    def _pass_head(self) -> bool:
        end = self._unanswered.find(b"\r\n\r\n", 0, 4096) if self._unanswered.startswith(_START) else -1
        if end < 0 or not (plain := _plain_head(self._unanswered[:end])) or self._gate.objection(plain[0]):
            return False
        self._body_at, self._request_bytes = end + 4, end + 4 + plain[1]
        return True
