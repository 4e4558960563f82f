"""What a running robot does for each HTTP call. A call's docstring is its description in OpenAPI."""

import asyncio
import socket
from collections import Counter
from collections.abc import Mapping
from contextlib import suppress

import msgspec
from aiohttp import web

from driftmap.model.answers import Acknowledgement, Status
from driftmap.robot.admission import MAX_BODY_BYTES
from driftmap.robot.api.metrics import metrics_text
from driftmap.robot.api.parameters import (
    JointParameters,
    MapParameters,
    MeasurementsParameters,
    NearbyParameters,
    Parameters,
    PosesParameters,
    RelativeParameters,
)
from driftmap.robot.errors import Refusal
from driftmap.robot.front import Front
from driftmap.robot.queries import Query, SnapshotQuery
from driftmap.robot.remote_poses import RemotePoses
from driftmap.robot.settings import Address
from driftmap.robot.udp import Radio
from driftmap.robot.worker import Worker
from driftmap.system.clock import Clock

MAX_UPLOADING_BYTES = 2 * MAX_BODY_BYTES  # Over all the bodies that are being received.
UPLOAD_PATIENCE_S = 60.0
PAGE_MEASUREMENTS = 2000
CHUNK_BYTES = 2**18  # What the socket does not take at once is copied, so a large answer goes in parts.


def json_response(body: bytes) -> web.Response:
    return web.Response(body=body, content_type="application/json")


class Calls:
    """A started robot's parts, joined up. Everything here runs on the event loop."""

    def __init__(
        self,
        front: Front,
        worker: Worker,
        udp: socket.socket,
        peers: Mapping[int, Address] | None,
        clock: Clock,
    ) -> None:
        self._front, self._worker, self._clock = front, worker, clock
        self.radio = Radio(front, udp, peers, clock, self._after_poll, worker.abort)
        self._remote = RemotePoses(front, worker, clock, self.radio.pump)
        self._uploading_bytes = 0
        self.responses: Counter[tuple[str, int]] = Counter()  # By path and status.

    @property
    def measuring(self) -> bool:
        return self._front.exchange.measuring

    def _after_poll(self) -> None:
        while self._front.other_letters:
            self._remote.read(self._front.other_letters.popleft())
        self._worker.nudge()

    async def post_measurements(self, request: web.Request, _: Parameters) -> web.StreamResponse:
        """Store a batch of measurements, all or none. A repeat changes nothing."""
        return json_response(self.store(await self._body(request)))

    def store(self, body: bytes) -> bytes:
        acknowledged = self._front.post(body, self._clock.wall_s)
        self._worker.nudge()
        return msgspec.json.encode(Acknowledgement(acknowledged))

    async def _body(self, request: web.Request) -> bytes:
        body = bytearray()
        try:
            while max(len(body), request.content_length or 0) <= MAX_BODY_BYTES:
                if request.content.at_eof():
                    return bytes(body)
                chunk = request.content.read_nowait() or await asyncio.wait_for(
                    request.content.readany(), UPLOAD_PATIENCE_S
                )
                body += chunk
                self._uploading_bytes += len(chunk)
                if self._uploading_bytes > MAX_UPLOADING_BYTES and not request.content.at_eof():
                    raise Refusal(429, "too many large bodies are arriving at once", self._front.acknowledged)
        except (web.RequestPayloadError, ConnectionError, TimeoutError) as error:
            raise Refusal(400, f"the body did not arrive whole: {error!r}") from None
        finally:
            self._uploading_bytes -= len(body)
        raise Refusal(413, f"a body may take {MAX_BODY_BYTES // 2**20} MiB", self._front.acknowledged)

    async def measurements(self, request: web.Request, given: MeasurementsParameters) -> web.StreamResponse:
        """The stored measurements, exactly as they were posted."""
        log = self._front.log
        last = min(given.from_ + given.limit - 1, self._front.acknowledged)
        if last - given.from_ < PAGE_MEASUREMENTS:
            return json_response(msgspec.json.encode(log.texts(given.from_, last)))
        response = web.StreamResponse(headers={"Content-Type": "application/json"})
        try:
            await response.prepare(request)
            for first in range(given.from_, last + 1, PAGE_MEASUREMENTS):
                page = msgspec.json.encode(log.texts(first, min(first + PAGE_MEASUREMENTS - 1, last)))
                await response.write(page[:-1] if first == given.from_ else b"," + page[1:-1])
                await asyncio.sleep(0)  # Acknowledgements go on between pages.
            await response.write(b"]")
        except ConnectionError:  # The caller has left.
            pass
        return response

    async def map(self, request: web.Request, given: MapParameters) -> web.StreamResponse:
        """Every landmark in the robot's evidence, whoever saw it."""
        return await self._answer(request, given.query())

    async def poses(self, request: web.Request, given: PosesParameters) -> web.StreamResponse:
        """The robot's own poses, or another robot's as that one believes them."""
        if given.robot is None or given.robot == self._front.robot:
            return await self._answer(request, given.query())
        return json_response(
            (await self._remote.fetch(given.robot, given.query())).to_json(self._clock.wall_s)
        )

    async def snapshot(self, request: web.Request, _: Parameters) -> web.StreamResponse:
        """The map, every 20th own pose and the evidence, all from one belief."""
        return await self._answer(request, SnapshotQuery())

    async def nearby(self, request: web.Request, given: NearbyParameters) -> web.StreamResponse:
        """The landmarks around an own pose, each as seen from that pose."""
        return await self._answer(request, given.query(self._front.admitted.newest_pose))

    async def joint(self, request: web.Request, given: JointParameters) -> web.StreamResponse:
        """Landmarks and own poses, with one covariance over all of them."""
        return await self._answer(request, given.query(self._front.admitted.newest_pose))

    async def relative(self, request: web.Request, given: RelativeParameters) -> web.StreamResponse:
        """Where one landmark or own pose is from another, with the covariance of that difference."""
        return await self._answer(request, given.query(self._front.admitted.newest_pose))

    async def _answer(self, request: web.Request, query: Query) -> web.StreamResponse:
        answer = await self._worker.ask(query)
        if len(answer.body) <= CHUNK_BYTES:
            return json_response(answer.to_json(self._clock.wall_s))
        heading, body = answer.parts(self._clock.wall_s)
        response = web.StreamResponse(headers={"Content-Type": "application/json"})
        response.content_length = len(heading) + len(body)
        with suppress(ConnectionError):  # The caller has left.
            await response.prepare(request)
            await response.write(heading)
            for start in range(0, len(body), CHUNK_BYTES):
                await response.write(body[start : start + CHUNK_BYTES])
        return response

    async def status(self, _: web.Request, __: Parameters) -> web.StreamResponse:
        """Whether the belief has settled and why not, with peers and link use. It never waits for a solve."""
        return json_response(msgspec.json.encode(self._status()))

    async def pulse(self, _: web.Request, __: Parameters) -> web.StreamResponse:
        """A status for frequent polling, whose size does not grow with the fleet."""
        return json_response(msgspec.json.encode(self._front.pulse(self._clock.wall_s)))

    async def metrics(self, _: web.Request, __: Parameters) -> web.StreamResponse:
        """The status and some counters, in the Prometheus text format."""
        text = metrics_text(self._status(), self.responses, self._worker.jobs, self._worker.busy_s)
        return web.Response(text=text, headers={"Content-Type": "text/plain; version=0.0.4"})

    def _status(self) -> Status:
        return self._front.status(self._clock.steady_s, self._clock.wall_s)
