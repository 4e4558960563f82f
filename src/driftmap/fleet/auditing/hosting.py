"""A machine's part in an audit that another machine leads: it lends its desks and its saved answers.

Requests are data of a few fixed forms. Nothing that is sent here is run.
"""

import asyncio
import contextlib
import socket
from collections.abc import Iterator
from itertools import islice

import msgspec
from aiohttp import web

from driftmap.audit.report import exit_code
from driftmap.audit.streamed.desk import Desk
from driftmap.audit.streamed.desks import LocalDesks, Parcel
from driftmap.fleet.errors import FleetError
from driftmap.fleet.folders.shifts import earlier_seqs
from driftmap.fleet.local.machine import Assignment
from driftmap.fleet.needs import desk_count
from driftmap.fleet.progress import Progress
from driftmap.model.measurements import Measurement
from driftmap.robot.api.guard import error_response, guard
from driftmap.robot.errors import DamagedLogError
from driftmap.robot.sqlite_disk import read_log

STILL_HERE = b"\0"  # Sent ahead of a slow reply, so that silence means a lost machine.
_BEAT_S = 1.0
_BATCH = 1000
_LARGEST_REQUEST = 1 << 32
_LEAST_WAIT_S = 300.0  # The leading machine may be slower than this one to stop its robots.


def began_elsewhere(job: Assignment, robot: int) -> bool:
    """Whether its log has earlier shifts, which only another machine holds."""
    return earlier_seqs(job.source, robot) > 0 and not job.layout.is_on(robot, job.index)


def local_desks(job: Assignment, leading: bool) -> LocalDesks:
    def shelf(robot: int, number: int) -> bytes:
        return job.folder.sample(robot, number).read_bytes()

    def log(robot: int) -> Iterator[Measurement]:
        return iter(()) if began_elsewhere(job, robot) else job.source.measurements(robot)

    def stored(robot: int) -> Iterator[Measurement]:
        with contextlib.suppress(DamagedLogError):  # The rest then counts as lost.
            yield from read_log((job.folder.earlier_disk if job.folder.is_shelf else job.folder.disk)(robot))

    return LocalDesks(Desk(log, job.source.truth, shelf, stored), desk_count(job, leading))


class Host:
    """Make it before any thread or event loop."""

    def __init__(self, job: Assignment, desks: LocalDesks, progress: Progress) -> None:
        self._job, self._desks, self._progress = job, desks, progress
        self._attended, self._over = asyncio.Event(), asyncio.Event()
        self._exit_code = exit_code(held=True, checked=False)
        desks.start()

    async def serve(self) -> int:
        """Returns the leading machine's exit code, once it hangs up. Raises `FleetError` if none calls."""
        job, wait_s = self._job, max(self._job.plan.patience_s, _LEAST_WAIT_S)
        app = web.Application(middlewares=[guard("", job.fleet_key)], client_max_size=_LARGEST_REQUEST)
        app.add_routes(
            [
                web.get(f"/v1/audit/{job.plan.fleet_fingerprint}", self._attend),
                web.post("/v1/audit/exit-code/{code:[013]}", self._conclude),
                web.post("/v1/audit/requests", self._exchange),
                web.get(r"/v1/samples/{robot:\d{1,19}}/{number:\d{1,9}}", self._sample),
                web.get(r"/v1/earlier-logs/{robot:\d{1,19}}", self._earlier_log),
            ]
        )
        runner = web.AppRunner(app, access_log=None, shutdown_timeout=0.2)
        await runner.setup()
        try:
            await web.TCPSite(runner, job.listen_address, job.layout.control_port).start()
            self._progress.show("waiting for the machine that leads the audit")
            await asyncio.wait_for(self._attended.wait(), wait_s)
            self._progress.show("auditing this machine's robots")
            await self._over.wait()
        except TimeoutError:
            raise FleetError(f"no machine began the audit in {wait_s:.0f} s; see `driftmap audit`") from None
        finally:
            await runner.cleanup()
        return self._exit_code

    async def _conclude(self, request: web.Request) -> web.Response:
        self._exit_code = int(request.match_info["code"])
        return web.Response()

    async def _attend(self, request: web.Request) -> web.StreamResponse:
        """The audit lasts as long as this call does."""
        response, connection = web.StreamResponse(), request.get_extra_info("socket")
        if hasattr(socket, "TCP_USER_TIMEOUT"):  # A machine that loses power closes nothing.
            patience_ms = min(int(self._job.plan.patience_s * 1e3), 2**31 - 1)
            connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_USER_TIMEOUT, patience_ms)
        await response.prepare(request)
        self._attended.set()
        with contextlib.suppress(ConnectionError):
            while True:
                await response.write(STILL_HERE)
                await asyncio.sleep(_BEAT_S / 4)
        self._over.set()
        return response

    async def _exchange(self, request: web.Request) -> web.StreamResponse:
        try:
            parcels = msgspec.msgpack.decode(await request.read(), type=list[Parcel])
        except msgspec.DecodeError as error:
            return error_response(422, f"not a list of audit requests: {error}")
        work = asyncio.ensure_future(asyncio.to_thread(self._desks.exchange, parcels))
        response = web.StreamResponse()
        with contextlib.suppress(ConnectionError):
            await response.prepare(request)
            while not (await asyncio.wait([work], timeout=_BEAT_S))[0]:
                await response.write(STILL_HERE)
            await response.write_eof(msgspec.msgpack.encode(work.result()))
        return response

    async def _earlier_log(self, request: web.Request) -> web.StreamResponse:
        """A line for each batch."""
        robot, source, response = int(request.match_info["robot"]), self._job.source, web.StreamResponse()
        log = islice(source.measurements(robot), earlier_seqs(source, robot))
        with contextlib.suppress(ConnectionError, DamagedLogError):
            await response.prepare(request)
            while batch := list(islice(log, _BATCH)):
                await response.write(msgspec.json.encode(batch) + b"\n")
                await asyncio.sleep(0)
        return response

    async def _sample(self, request: web.Request) -> web.FileResponse:
        robot, number = int(request.match_info["robot"]), int(request.match_info["number"])
        return web.FileResponse(self._job.folder.sample(robot, number))
