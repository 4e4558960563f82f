"""A robot's own page. It is the same for every robot and holds no data: its script calls the API."""

from functools import cache

from aiohttp import web

from driftmap.pages.page import HEADERS, asset, page


def asks_for_page(request: web.Request) -> bool:
    return request.path == "/" and request.method in ("GET", "HEAD")


def page_response(status: int = 200) -> web.Response:
    """With a 401 it asks for the token, which a browser can't send for an address that is typed in."""
    headers = HEADERS | ({"WWW-Authenticate": "Bearer"} if status == 401 else {})
    return web.Response(status=status, text=_html(), content_type="text/html", headers=headers)


@cache
def _html() -> str:
    return page("What this robot has heard", asset("robot.html"), ["places.js", "robot.js"], None)
