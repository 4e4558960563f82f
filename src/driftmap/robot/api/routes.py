"""The table of HTTP calls. The server and the OpenAPI description are both built from it."""

from collections.abc import Awaitable, Callable
from typing import Any, NamedTuple

from aiohttp import web

from driftmap.model import answers, drawing
from driftmap.model.measurements import Measurement
from driftmap.robot.api import parameters
from driftmap.robot.api.calls import Calls


class Route(NamedTuple):
    """A call, with the types of its JSON; an `answer` of None is plain text."""

    method: str
    path: str
    call: Callable[[Calls, web.Request, Any], Awaitable[web.StreamResponse]]
    parameters: type[parameters.Parameters]
    answer: object
    body: object = None


_NONE = parameters.Parameters
ROUTES = (
    Route(
        "POST",
        "/v1/measurements",
        Calls.post_measurements,
        parameters.PostParameters,
        answers.Acknowledgement,
        list[Measurement],
    ),
    Route(
        "GET", "/v1/measurements", Calls.measurements, parameters.MeasurementsParameters, list[Measurement]
    ),
    Route("GET", "/v1/map", Calls.map, parameters.MapParameters, answers.MapJson),
    Route("GET", "/v1/pose", Calls.pose, _NONE, answers.PoseJson),
    Route("GET", "/v1/robots", Calls.robots, _NONE, answers.RobotsJson),
    Route("GET", "/v1/poses", Calls.poses, parameters.PosesParameters, answers.PosesJson),
    Route("GET", "/v1/snapshot", Calls.snapshot, _NONE, answers.SnapshotJson),
    Route("GET", "/v1/nearby", Calls.nearby, parameters.NearbyParameters, answers.NearbyJson),
    Route("GET", "/v1/joint", Calls.joint, parameters.JointParameters, answers.JointJson),
    Route("GET", "/v1/relative", Calls.relative, parameters.RelativeParameters, answers.RelativeJson),
    Route("GET", "/v1/tunnels", Calls.tunnels, _NONE, drawing.TunnelsJson),
    Route("POST", "/v1/clearance", Calls.clearance, _NONE, drawing.ClearanceJson, drawing.RouteJson),
    Route("GET", "/v1/status", Calls.status, _NONE, answers.Status),
    Route("GET", "/v1/pulse", Calls.pulse, parameters.PulseParameters, answers.Pulse),
    Route("GET", "/metrics", Calls.metrics, _NONE, None),
)
