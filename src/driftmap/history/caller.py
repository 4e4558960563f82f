"""The checker's HTTP calls to robots. Each is made once, and recorded whatever comes of it."""

import asyncio
import itertools
from collections.abc import Mapping, Sequence
from typing import Any

import aiohttp
import msgspec

from driftmap.audit.promises import read_back
from driftmap.fleet.calls import CALL_ERRORS
from driftmap.history.record import NO_ANSWER, Call, Intent, Look, Occasion, Outline, Post, Read, Recorder
from driftmap.model.answers import Status
from driftmap.model.measurements import Measurement, encode_batch
from driftmap.model.source import Source
from driftmap.system.clock import Clock

ANSWER_WITHIN_S = 30.0
PAGE = 1000
GARBLED = -1  # The status recorded for a 200 whose body is not what the call promises.


class _Reply(msgspec.Struct):
    acknowledged: int | None = None


class Caller:
    def __init__(
        self, urls: Mapping[int, str], session: aiohttp.ClientSession, clock: Clock, recorder: Recorder
    ) -> None:
        self.robots = sorted(urls)
        self._urls, self._session, self._clock, self._recorder = urls, session, clock, recorder

    async def post(self, robot: int, intent: Intent, batch: Sequence[Measurement]) -> Post:
        fields, body = await self._call(robot, "/v1/measurements", encode_batch(batch))
        reply = _decoded(body, _Reply, fields) if fields["status"] in (200, 409) else None
        first, last = (batch[0].seq, batch[-1].seq) if batch else (0, -1)
        post = Post(
            **fields, intent=intent, first=first, last=last, acknowledged=reply and reply.acknowledged
        )
        self._recorder.add(post)
        return post

    async def read_back(self, source: Source, robot: int, first: int, last: int) -> None:
        """Reads `first..last`, which the robot has just said that it holds, until it fails to answer."""
        sent = source.measurements(robot, first)
        for at in range(first, last + 1, PAGE):
            count = min(PAGE, last + 1 - at)
            fields, body = await self._call(robot, f"/v1/measurements?from={at}&limit={count}")
            stored = _decoded(body, list[Measurement], fields) if fields["status"] == 200 else None
            if stored is None:
                self._recorder.add(Call(**fields))
                return
            outcome = read_back(robot, itertools.islice(sent, count), stored, last)
            self._recorder.add(Read(**fields, last=at + count - 1, outcome=outcome))

    async def look(self, robot: int, occasion: Occasion, *, keep: bool = True) -> Look | None:
        """Asks for a snapshot. None if none came."""
        before = await self.status(robot) if occasion in ("shift", "settling", "final") else None
        fields, body = await self._call(robot, "/v1/snapshot")
        outline = _decoded(body, Outline, fields) if fields["status"] == 200 else None
        if outline is None:
            self._recorder.add(Call(**fields))
            return None
        file = self._recorder.keep(robot, body) if keep else ""
        after = await self.status(robot) if before and occasion != "shift" else None
        settled = bool(before and after and after.settled and after.belief_version == before.belief_version)
        look = Look(**fields, occasion=occasion, outline=outline, file=file, settled=settled)
        self._recorder.add(look)
        return look

    async def status(self, robot: int) -> Status | None:
        fields, body = await self._call(robot, "/v1/status")
        status = _decoded(body, Status, fields) if fields["status"] == 200 else None
        if status:
            fields |= {
                "life": status.belief_version.partition(":")[0],
                "failures": status.failures,
            }
        self._recorder.add(Call(**fields))
        return status

    async def get(self, robot: int, path: str) -> bytes | None:
        """The body, if the robot gave one. The record has only the call's status."""
        fields, body = await self._call(robot, path)
        self._recorder.add(Call(**fields))
        return body if fields["status"] == 200 else None

    async def _call(self, robot: int, path: str, data: bytes | None = None) -> tuple[dict[str, Any], bytes]:
        """The fields of a `Call`, and the body."""
        fields: dict[str, Any] = {"robot": robot, "path": path, "asked_s": self._clock.now_s}
        method, url, body = "GET" if data is None else "POST", self._urls[robot] + path, b""
        try:
            async with asyncio.timeout(ANSWER_WITHIN_S), self._session.request(method, url, data=data) as got:
                body = await got.read()
            fields |= {"status": got.status, "retry_after": got.headers.get("Retry-After", "")}
            if got.status != 200:
                fields["error"] = body[:300].decode(errors="replace")
        except CALL_ERRORS as error:
            fields |= {"status": NO_ANSWER, "error": type(error).__name__}
        return fields | {"answered_s": self._clock.now_s}, body


def _decoded(body: bytes, shape: Any, fields: dict[str, Any]) -> Any:
    """None if the body has another shape, which is then noted in the call's fields."""
    try:
        return msgspec.json.decode(body, type=shape)
    except msgspec.DecodeError as error:
        fields |= {"status": GARBLED, "error": str(error)}
        return None
