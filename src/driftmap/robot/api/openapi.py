"""The OpenAPI 3.1 description of a robot's HTTP API."""

from functools import cache
from typing import Any

import msgspec

from driftmap.model.answers import ErrorJson
from driftmap.robot.api.routes import ROUTES, Route

OPENAPI_PATH = "/v1/openapi.json"
_REFUSALS = (
    "401: no fleet key. 403: a foreign Origin or Host. 404: not in the belief. 409: a gap, or a used seq. "
    "413: too large. 422: malformed. 429: too busy. 503: restarting. 504: owner out of reach. 507: disk full."
)


@cache
def openapi_json() -> bytes:
    kinds = [ErrorJson, *(kind for route in ROUTES for kind in (route.answer, route.body) if kind)]
    schemas, components = msgspec.json.schema_components(kinds, ref_template="#/components/schemas/{name}")
    content = {kind: {"application/json": {"schema": s}} for kind, s in zip(kinds, schemas, strict=True)}
    paths: dict[str, dict[str, object]] = {}
    for route in ROUTES:
        paths.setdefault(route.path, {})[route.method.lower()] = _operation(route, content)
    return msgspec.json.encode(
        {
            "openapi": "3.1.0",
            "info": {"title": "A driftmap robot", "version": "1"},
            "paths": paths,
            "security": [{}, {"fleet_key": []}],
            "components": {
                "schemas": components,
                "securitySchemes": {"fleet_key": {"type": "http", "scheme": "bearer"}},
            },
        }
    )


def _operation(route: Route, content: dict[Any, Any]) -> dict[str, object]:
    (fields,) = msgspec.json.schema_components([route.parameters])[1].values()
    operation: dict[str, object] = {
        "operationId": route.call.__name__,
        "summary": route.call.__doc__,
        "parameters": [
            {"name": name, "in": "query", "required": name in fields["required"], "schema": schema}
            for name, schema in fields["properties"].items()
        ],
        "responses": {
            "200": {"description": "The answer.", "content": content.get(route.answer, {"text/plain": {}})},
            "default": {"description": _REFUSALS, "content": content[ErrorJson]},
        },
    }
    if route.body:
        operation["requestBody"] = {"required": True, "content": content[route.body]}
    return operation
