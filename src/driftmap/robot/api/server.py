"""The HTTP server in front of a robot. It is up before the robot is, and answers 503 until then."""

import asyncio
import logging
import socket
from collections.abc import AsyncIterator, Callable
from contextlib import asynccontextmanager

from aiohttp import web
from aiohttp.http import HttpProcessingError

from driftmap.robot.api.calls import Calls, json_response
from driftmap.robot.api.connections import Connections
from driftmap.robot.api.guard import Guard, error_response
from driftmap.robot.api.openapi import OPENAPI_PATH, openapi_json
from driftmap.robot.api.page import asks_for_page, page_response
from driftmap.robot.api.parameters import parse
from driftmap.robot.api.routes import ROUTES
from driftmap.robot.errors import DamagedLogError, Refusal
from driftmap.robot.settings import FEEDER_HEADER

_ROUTE_OF = {(route.method, route.path): route for route in ROUTES}
_ROUTE_OF |= {("HEAD", route.path): route for route in ROUTES if route.method == "GET"}

# A caller's mistakes are told to that caller. Logged too, they could fill the disk.
_CALLERS_FAULTS = HttpProcessingError, web.RequestPayloadError, ConnectionError
_LOG = logging.getLogger(__name__)
_LOG.addFilter(lambda entry: not (entry.exc_info and isinstance(entry.exc_info[1], _CALLERS_FAULTS)))


class Gate:
    """Passes each request through the guard to its call, and turns every refusal into JSON."""

    def __init__(self, guard: Guard, stop: Callable[[BaseException | None], None], owed: int = 0) -> None:
        self.calls: Calls | None = None  # Set once the robot has started.
        self._guard, self._stop, self._connections = guard, stop, Connections()
        self._owed = owed

    async def handle(self, request: web.Request) -> web.StreamResponse:
        objection = self._guard.objection(request.headers)
        if asks_for_page(request) and (not objection or objection[0] == 401):
            return page_response(401 if objection else 200)
        if objection:
            return error_response(*objection)
        with self._connections.attending(request):
            return await self._answer(request)

    async def _answer(self, request: web.Request) -> web.StreamResponse:
        if (calls := self.calls) is None:
            return error_response(503, "the robot is starting from its disk")
        route = _ROUTE_OF.get((request.method, request.path))
        if route is None:
            return _unrouted(request)
        is_refilling = route.call is Calls.post_measurements and calls.acknowledged + 1 < self._owed
        if (
            is_refilling and FEEDER_HEADER not in request.headers
        ):  # Its answer would invite `seq`s that are used.
            return error_response(503, "the robot is being fed its earlier shifts' measurements again")
        try:
            response = await route.call(calls, request, parse(route.parameters, request.query.items()))
        except Refusal as refusal:
            response = error_response(refusal.status, str(refusal), refusal.acknowledged)
        except DamagedLogError as error:
            self._stop(error)
            response = error_response(500, str(error))
        calls.responses[route.path, response.status] += 1
        return response

    @asynccontextmanager
    async def serving(self, listener: socket.socket) -> AsyncIterator[None]:
        """A call whose caller hangs up is cancelled, and its query with it."""
        application = web.Application()
        application.router.add_route("*", "/{path:.*}", self.handle)
        runner = web.AppRunner(
            application, handler_cancellation=True, logger=_LOG, access_log=None, shutdown_timeout=0.1
        )
        await runner.setup()
        assert runner.server is not None
        accepting = asyncio.create_task(self._connections.accept(listener, runner.server))
        accepting.add_done_callback(lambda task: self._stop(None if task.cancelled() else task.exception()))
        try:
            yield
        finally:
            accepting.cancel()
            await runner.cleanup()


def _unrouted(request: web.Request) -> web.Response:
    if request.method in ("GET", "HEAD") and request.path == OPENAPI_PATH:
        if request.query:
            return error_response(422, f"{OPENAPI_PATH} takes no parameters")
        return json_response(openapi_json())
    methods = ", ".join(method for method, path in _ROUTE_OF if path == request.path)
    if not methods:
        return error_response(404, f"no such call; {OPENAPI_PATH} lists them")
    response = error_response(405, f"{request.path} takes {methods}")
    response.headers["Allow"] = methods
    return response
