"""The HTTP server in front of a robot. It is up before the robot is, and answers 503 until then."""

from collections.abc import Callable

from aiohttp import web

from driftmap.robot.api.calls import Calls, json_response
from driftmap.robot.api.guard import Guard, error_response
from driftmap.robot.api.openapi import OPENAPI_PATH, openapi_json
from driftmap.robot.api.parameters import parse
from driftmap.robot.api.routes import ROUTES
from driftmap.robot.errors import DamagedLogError, Refusal

_ROUTE_OF = {(route.method, route.path): route for route in ROUTES}


class Gate:
    """Passes each request through the guard to its call, and turns every refusal into JSON."""

    def __init__(self, guard: Guard, stop: Callable[[BaseException], None]) -> None:
        self.calls: Calls | None = None  # Set once the robot has started.
        self.objection, self._stop = guard.objection, stop

    def try_post(self, body: bytes) -> bytes | None:
        """The answer to a post that has passed the guard. None: nothing changed, and `handle` can say why."""
        if (calls := self.calls) is None:
            return None
        try:
            reply = calls.store(body)
        except Refusal:
            return None
        except DamagedLogError as error:
            self._stop(error)
            return None
        calls.responses["/v1/measurements", 200] += 1
        return reply

    async def handle(self, request: web.Request) -> web.StreamResponse:
        if objection := self.objection(request.headers):
            return error_response(*objection)
        if (calls := self.calls) is None:
            return error_response(503, "the robot is starting from its disk")
        route = _ROUTE_OF.get((request.method, request.path))
        if route is None:
            return _unrouted(request)
        try:
            response = await route.call(calls, request, parse(route.parameters, request.query.items()))
        except Refusal as refusal:
            response = error_response(refusal.status, str(refusal), refusal.acknowledged)
        except DamagedLogError as error:
            self._stop(error)
            response = error_response(500, str(error))
        calls.responses[route.path, response.status] += 1
        return response

    def application(self) -> web.Application:
        application = web.Application()
        application.router.add_route("*", "/{path:.*}", self.handle)
        return application


def _unrouted(request: web.Request) -> web.Response:
    if (request.method, request.path) == ("GET", OPENAPI_PATH):
        return json_response(openapi_json())
    methods = ", ".join(route.method for route in ROUTES if route.path == request.path)
    if not methods:
        return error_response(404, f"no such call; {OPENAPI_PATH} lists them")
    response = error_response(405, f"{request.path} takes {methods}")
    response.headers["Allow"] = methods
    return response
