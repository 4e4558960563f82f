"""Who may call an HTTP server of the fleet."""

import hmac
import ipaddress
from collections.abc import Mapping
from functools import lru_cache

import msgspec
from aiohttp import web
from aiohttp.typedefs import Handler, Middleware

from driftmap.model.answers import ErrorJson
from driftmap.model.errors import InputError
from driftmap.system.tokens import token_of


def is_loopback(host: str) -> bool:
    """Only by the text: a name that merely resolves to this machine may be a web page's own."""
    try:
        return ipaddress.ip_address(host).is_loopback
    except ValueError:
        return host.lower() == "localhost"


@lru_cache(maxsize=16)
def _names_loopback(host_header: str) -> bool:
    name, colon, port = host_header.rpartition(":")
    return is_loopback((name if colon and port.isdigit() else host_header).strip("[]"))


def error_response(status: int, message: str, acknowledged: int | None = None) -> web.Response:
    body = msgspec.json.encode(ErrorJson(message, acknowledged))
    headers = {401: {"WWW-Authenticate": "Bearer"}, 429: {"Retry-After": "1"}, 503: {"Retry-After": "1"}}
    return web.Response(
        status=status, body=body, content_type="application/json", headers=headers.get(status)
    )


class Guard:
    """Keeps out web pages and, for a server that listens on a `host` off loopback, callers without the key.

    A browser names the calling page in `Origin` whenever it posts. A page that points its own name at this
    machine passes that check, but then shows that name in `Host`.
    """

    def __init__(self, host: str, fleet_key: str) -> None:
        self._local, self._secrets = is_loopback(host), (token_of(fleet_key).encode(), fleet_key.encode())
        if not self._local and not fleet_key:
            raise InputError(
                f"listening on {host or 'every address'} needs a fleet key, as it is not loopback"
            )

    def objection(self, headers: Mapping[str, str]) -> tuple[int, str] | None:
        """The status and the reason, if a call with these headers is to be refused."""
        named = headers.get("Host", "localhost")
        if self._local and not _names_loopback(named):
            return 403, "the Host header must name this machine's loopback address"
        if any(name.lower() == "origin" and value != f"http://{named}" for name, value in headers.items()):
            return 403, "calls from a web page of another origin are refused"
        if not self._local:
            scheme, _, token = headers.get("Authorization", "").partition(" ")
            shown = token.encode(errors="replace")
            if scheme.lower() != "bearer" or not any(hmac.compare_digest(shown, x) for x in self._secrets):
                return (
                    401,
                    "send 'Authorization: Bearer TOKEN', which `driftmap token` makes of a fleet key",
                )
        return None


def guard(host: str, fleet_key: str) -> Middleware:
    """A `Guard` in front of an application."""
    objection = Guard(host, fleet_key).objection

    @web.middleware
    async def check(request: web.Request, handler: Handler) -> web.StreamResponse:
        refusal = objection(request.headers)
        return error_response(*refusal) if refusal else await handler(request)

    return check
