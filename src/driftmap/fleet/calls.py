"""The HTTP client that a fleet's own processes use, towards robots and other machines."""

import importlib.metadata

import aiohttp

from driftmap.system.tokens import authorization

CALL_ERRORS = (aiohttp.ClientError, TimeoutError)
CALL_TIMEOUT_S = 120.0
RELEASE = importlib.metadata.version("driftmap")
RELEASE_HEADER = "Driftmap-Release"  # On every call of a roll, and every answer from a control port.


def open_session(fleet_key: str, timeout_s: float | None = CALL_TIMEOUT_S) -> aiohttp.ClientSession:
    """Call it inside a running event loop."""
    return aiohttp.ClientSession(
        connector=aiohttp.TCPConnector(limit=0),
        headers={**authorization(fleet_key), "Content-Type": "application/json"},
        timeout=aiohttp.ClientTimeout(total=timeout_s),
        skip_auto_headers=["Accept-Encoding"],
        cookie_jar=aiohttp.DummyCookieJar(),
    )
