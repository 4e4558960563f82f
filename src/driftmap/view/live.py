"""The live page's server. It asks robots only in answer to a browser, so an unwatched fleet pays nothing."""

import contextlib
import secrets
import socket
from collections.abc import AsyncIterator
from functools import cached_property, partial

import aiohttp
import msgspec
from aiohttp import web

from driftmap.fleet.errors import FleetError
from driftmap.fleet.faults import Action, Outcome
from driftmap.fleet.folders.shifts import today
from driftmap.fleet.orders import require_own_user
from driftmap.model.errors import InputError
from driftmap.model.source import stations_of
from driftmap.pages.page import HEADERS, asset, page
from driftmap.robot.api.guard import guard
from driftmap.view.beliefs import Follower, Trails
from driftmap.view.caller import Caller
from driftmap.view.drawing import Drawer
from driftmap.view.overview import Overview
from driftmap.view.sightings import Sightings
from driftmap.view.subject import Subject
from driftmap.world import Shift

HOST = "127.0.0.1"
FOLLOWED = 8  # How many robots' maps are kept, for as many browsers.
_ROBOT, _EDITION = r"{robot:[0-9]{1,19}}", r"{edition:[0-9]{1,15}}"


class LivePage:
    def __init__(self, subject: Subject, session: aiohttp.ClientSession) -> None:
        self._subject, self._session, self._drawer = subject, session, Drawer(subject.source)
        self._open()

    def _open(self) -> None:
        subject = self._subject
        self._caller = Caller(self._session, subject.describe().urls())
        self._overview = Overview(subject, self._caller)
        driven = day.robots if isinstance(day := today(subject.source), Shift) else ()
        unplaced = sorted({*self._overview.robots} - {*driven})
        self._trails = Trails(unplaced, self._overview.accounts, self._caller, self._drawer)
        self._sightings = Sightings(subject, self._caller)
        self._followers: dict[int, Follower] = {}  # The most recently asked for comes last.

    @contextlib.asynccontextmanager
    async def serving(self, secret: bool = False) -> AsyncIterator[str]:
        """Listens on loopback only. If the fleet needs a key, so that faults do, the URL holds a `secret`."""
        root = f"/{secrets.token_urlsafe(16)}/" if secret else "/"
        app = web.Application(middlewares=[guard(HOST, "")], client_max_size=1024)
        app.add_routes(
            [
                web.get(root, self._page),
                web.get(f"{root}fleet", self._fleet),
                web.get(f"{root}paths/{_EDITION}", self._paths),
                web.get(f"{root}robots/{_ROBOT}/belief/{_EDITION}", self._belief),
                web.post(f"{root}robots/{_ROBOT}/faults", partial(self._fault, secret)),
            ]
        )
        runner = web.AppRunner(app, access_log=None, shutdown_timeout=0.2)
        await runner.setup()
        try:
            listener = socket.create_server((HOST, 0))
            await web.SockSite(runner, listener).start()
            yield f"http://{HOST}:{listener.getsockname()[1]}{root}"
        finally:
            await runner.cleanup()
            self._close()

    def _close(self) -> None:
        self._overview.close()
        self._trails.close()
        self._sightings.close()
        for follower in self._followers.values():
            follower.close()

    def _follow_additions(self) -> None:
        """A fleet that has grown is looked at afresh, and a browser then loads the page again."""
        if len(self._subject.describe().urls()) != len(self._overview.robots):
            self._close()
            self._open()
            self.__dict__.pop("_html", None)

    @cached_property
    def _html(self) -> str:
        source = self._subject.source
        data = {
            "name": source.name,
            "duration_s": source.duration_s,
            "robots": list(map(str, self._overview.robots)),
            "stations": list(map(str, stations_of(source))),
            "elsewhere": list(map(str, self._subject.describe().elsewhere)),
            "report": str(self._subject.report or ""),
            "ground": self._drawer.ground(),
        }
        return page(source.name, asset("live.html"), ["roster.js", "live.js"], data)

    async def _page(self, request: web.Request) -> web.Response:
        self._follow_additions()
        return web.Response(text=self._html, content_type="text/html", headers=HEADERS)

    async def _fleet(self, request: web.Request) -> web.Response:
        self._follow_additions()
        return _json(await self._overview.state())

    async def _paths(self, request: web.Request) -> web.Response:
        return _json(await self._trails.since(int(request.match_info["edition"])))

    async def _belief(self, request: web.Request) -> web.Response:
        robot = self._robot_in(request)
        follower = self._followers.pop(robot, None) or Follower(
            robot, self._caller, self._drawer, self._sightings
        )
        self._followers[robot] = follower
        if len(self._followers) > FOLLOWED:
            self._followers.pop(next(iter(self._followers))).close()
        return _json(await follower.belief(int(request.match_info["edition"])))

    async def _fault(self, has_shown_secret: bool, request: web.Request) -> web.Response:
        robot = self._robot_in(request)
        try:
            if not has_shown_secret:
                require_own_user(request)
            do = msgspec.json.decode(await request.read(), type=_Request).do
            return _json(Outcome(done=await self._subject.inject(do, robot)))
        except (InputError, FleetError, msgspec.DecodeError) as error:
            return _json(Outcome(error=str(error)), 503 if isinstance(error, FleetError) else 422)

    def _robot_in(self, request: web.Request) -> int:
        if (robot := int(request.match_info["robot"])) not in self._overview.robots:
            raise web.HTTPNotFound(text=f"the fleet has no robot {robot}")
        return robot


class _Request(msgspec.Struct):
    do: Action


def _json(value: object, status: int = 200) -> web.Response:
    body = msgspec.json.encode(value)
    return web.Response(body=body, status=status, content_type="application/json", headers=HEADERS)
